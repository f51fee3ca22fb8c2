package io.phasegate.cli;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** The classes and libraries inside a Spring Boot jar. It is empty for any other jar. */
final class NestedClassPath implements AutoCloseable {
  private final List<URL> urls = new ArrayList<>();
  private final List<Path> extractedFiles = new ArrayList<>();

  /** Extracts the libraries, because a class loader cannot read a jar inside a jar. */
  NestedClassPath(Path jarFile, Attributes attributes) throws IOException {
    String classDirectory = attributes.getValue("Spring-Boot-Classes");
    String libraryDirectory = attributes.getValue("Spring-Boot-Lib");
    if (classDirectory == null || libraryDirectory == null) {
      return;
    }
    urls.add(URI.create("jar:" + jarFile.toUri() + "!/" + classDirectory).toURL());
    try (JarFile jar = new JarFile(jarFile.toFile())) {
      for (JarEntry entry : Collections.list(jar.entries())) {
        if (entry.getName().startsWith(libraryDirectory) && entry.getName().endsWith(".jar")) {
          Path file = Files.createTempFile("phasegate-library-", ".jar");
          extractedFiles.add(file);
          // A signal ends a command without a call of close.
          file.toFile().deleteOnExit();
          Files.write(file, jar.getInputStream(entry).readAllBytes());
          urls.add(file.toUri().toURL());
        }
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  List<URL> getUrls() {
    return urls;
  }

  @Override
  public void close() throws IOException {
    for (Path file : extractedFiles) {
      Files.deleteIfExists(file);
    }
  }
}
