package io.phasegate.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.rpc.RpcMethod;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The classes and sources of one build of Phasegate. */
public record PhasegateBuild(ClassLoader classLoader, Path checkout) {
  public static final PhasegateBuild CURRENT =
      new PhasegateBuild(PhasegateBuild.class.getClassLoader(), Path.of("../.."));

  private static final List<String> PRODUCT_DIRECTORIES =
      List.of("adapters", "api", "client", "internal", "server", "spi");

  /** Compiles the previous build if necessary. Its classes share only the JDK with the caller. */
  public static PhasegateBuild loadPrevious() throws IOException, InterruptedException {
    Process process = new ProcessBuilder("./build-previous").redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.waitFor()).as(output).isZero();
    List<URL> urls = new ArrayList<>();
    for (String entry : output.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new PhasegateBuild(
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()),
        CURRENT.checkout().resolve("target/previous-build"));
  }

  /** Returns the IDs of the constants of type {@code RpcMethod}. */
  public Set<Object> listMethodIds() throws IOException, ReflectiveOperationException {
    Set<Object> ids = new HashSet<>();
    Class<?> methodType = classLoader.loadClass(RpcMethod.class.getName());
    for (Map.Entry<String, String> source : readSources(".java").entrySet()) {
      if (source.getValue().contains("static final RpcMethod<")) {
        String className = source.getKey().replaceAll(".*/java/|\\.java$", "").replace('/', '.');
        for (Field field : classLoader.loadClass(className).getDeclaredFields()) {
          if (field.getType() == methodType && Modifier.isStatic(field.getModifiers())) {
            field.setAccessible(true);
            ids.add(methodType.getMethod("id").invoke(field.get(null)));
          }
        }
      }
    }
    return ids;
  }

  /** Returns the text of the product's main source files that end with {@code suffix}, by path. */
  public Map<String, String> readSources(String suffix) throws IOException {
    Map<String, String> sources = new TreeMap<>();
    for (String directory : PRODUCT_DIRECTORIES) {
      try (Stream<Path> files = Files.walk(checkout.resolve(directory))) {
        for (Path file : files.toList()) {
          String path = checkout.relativize(file).toString();
          if (path.contains("/src/main/") && path.endsWith(suffix)) {
            sources.put(path, Files.readString(file));
          }
        }
      }
    }
    return sources;
  }
}
