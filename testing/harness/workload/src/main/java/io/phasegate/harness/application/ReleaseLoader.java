package io.phasegate.harness.application;

import io.phasegate.core.format.Format;
import io.phasegate.harness.spec.ApplicationSpec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.Release;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.stream.Stream;

/** Loads the datasets of a workload jar. */
public final class ReleaseLoader {
  private ReleaseLoader() {}

  /** Instantiates the jar's {@link Release}. Its class loader stays open. */
  public static Release loadRelease(Path jar, ClassLoader parent) throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new IOException("releaseJar=" + jar + " is not a file");
    }
    ClassLoader loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, parent);
    return ServiceLoader.load(Release.class, loader)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "releaseJar=" + jar + " has no META-INF/services/" + Release.class.getName()));
  }

  /** Returns the formats that a process registers for {@code dataset}. */
  public static Stream<Format<?>> streamFormats(Dataset<?> dataset) {
    if (dataset instanceof Dataset.Messages<?> messages) {
      return Stream.of(messages.format(), messages.effect().format());
    }
    if (dataset instanceof Dataset.DerivedEntries<?, ?> derived) {
      return Stream.of(derived.format(), derived.source().format());
    }
    return Stream.of(dataset.format());
  }

  /** Returns the datasets that {@code spec} names, in the release's order. */
  static List<Dataset<?>> loadDatasets(ApplicationSpec spec) throws IOException {
    List<Dataset<?>> datasets =
        loadRelease(spec.releaseJar(), ReleaseLoader.class.getClassLoader())
            .createDatasets(spec.releaseParameters());
    List<String> names = datasets.stream().map(Dataset::name).toList();
    Set<String> selectedNames = spec.data().recordCounts().keySet();
    if (!names.containsAll(selectedNames)) {
      throw new IllegalArgumentException(
          "releaseJar="
              + spec.releaseJar()
              + " has datasets="
              + names
              + ", not all of "
              + selectedNames);
    }
    return datasets.stream().filter(dataset -> selectedNames.contains(dataset.name())).toList();
  }
}
