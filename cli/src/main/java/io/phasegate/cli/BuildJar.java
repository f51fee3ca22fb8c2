package io.phasegate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.TextFormat;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.SqlTable;
import io.phasegate.internal.client.StaticDeclarations;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.ClusterVersionRange;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatCapability;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * An application's jar, loaded into this JVM. Until it is closed, its formats are usable, and its
 * class loader is the context class loader of the opening thread, which new threads inherit.
 * ServiceLoader and Jackson find the application's classes only through that one.
 */
final class BuildJar implements AutoCloseable {
  private static final String FORMATS_ATTRIBUTE = "Phasegate-Formats";
  private static final String LIBRARY_CLASS_FILE = "io/phasegate/client/Phasegate.class";

  private final Path jarFile;
  private final List<Path> libraries;
  private final String classNames;
  private final NestedClassPath nestedClassPath;
  private final URLClassLoader loader;
  private final Thread thread = Thread.currentThread();
  private final @Nullable ClassLoader previousLoader = thread.getContextClassLoader();

  /** {@code classNames} is comma-separated. If it is null, the jar's manifest supplies it. */
  BuildJar(Path jarFile, @Nullable String classNames, List<Path> libraries) throws IOException {
    this.jarFile = jarFile;
    this.libraries = List.copyOf(libraries);
    this.classNames = classNames == null ? readClassNames(jarFile) : classNames;
    List<URL> urls = new ArrayList<>(List.of(jarFile.toUri().toURL()));
    nestedClassPath = new NestedClassPath(jarFile, readAttributes(jarFile));
    urls.addAll(nestedClassPath.getUrls());
    for (Path library : libraries) {
      urls.add(library.toUri().toURL());
    }
    loader = new BuildClassLoader(urls);
    thread.setContextClassLoader(loader);
  }

  private static Attributes readAttributes(Path jarFile) {
    try (JarFile jar = new JarFile(jarFile.toFile())) {
      return Objects.requireNonNullElseGet(jar.getManifest(), Manifest::new).getMainAttributes();
    } catch (IOException e) {
      throw createError(jarFile, "cannot be read: " + e);
    }
  }

  private static String readClassNames(Path jarFile) {
    Attributes attributes = readAttributes(jarFile);
    return Optional.ofNullable(attributes.getValue(FORMATS_ATTRIBUTE))
        .or(() -> Optional.ofNullable(attributes.getValue("Start-Class")))
        .or(() -> Optional.ofNullable(attributes.getValue(Attributes.Name.MAIN_CLASS)))
        .orElseThrow(
            () ->
                createError(
                    jarFile,
                    "has no "
                        + FORMATS_ATTRIBUTE
                        + " attribute; add one, or pass --formats-class"));
  }

  /** Returns the file name with a checksum of the code, since each release may reuse the name. */
  String computeBuildName() throws IOException {
    CRC32C checksum = new CRC32C();
    OutputStream output = new CheckedOutputStream(OutputStream.nullOutputStream(), checksum);
    Set<Path> visitedPaths = new HashSet<>();
    for (Path entry : Stream.concat(Stream.of(jarFile), libraries.stream()).toList()) {
      copyClassPathEntry(entry, output, visitedPaths);
    }
    return "%s@%08x".formatted(jarFile.getFileName(), checksum.getValue());
  }

  /** Copies a directory, or a jar and the entries of its {@code Class-Path} attribute. */
  private static void copyClassPathEntry(Path entry, OutputStream output, Set<Path> visitedPaths)
      throws IOException {
    if (copyFiles(entry, output, visitedPaths) && Files.isRegularFile(entry)) {
      for (Path library : listManifestLibraries(entry.toAbsolutePath().normalize())) {
        copyClassPathEntry(library, output, visitedPaths);
      }
    }
  }

  /** Returns false if {@code path} was visited, or is unreadable, which a class loader ignores. */
  private static boolean copyFiles(Path path, OutputStream output, Set<Path> visitedPaths)
      throws IOException {
    if (!Files.isReadable(path) || !visitedPaths.add(path.toRealPath())) {
      return false;
    }
    if (Files.isRegularFile(path)) {
      Files.copy(path, output);
    } else if (Files.isDirectory(path)) {
      try (Stream<Path> children = Files.list(path)) {
        for (Path child : children.sorted().toList()) {
          copyFiles(child, output, visitedPaths);
        }
      }
    }
    return true;
  }

  /** Omits a directory that contains {@code file}, such as ".", since it holds unrelated files. */
  private static List<Path> listManifestLibraries(Path file) throws IOException {
    String classPath;
    try (JarFile jar = new JarFile(file.toFile())) {
      classPath =
          Objects.requireNonNullElseGet(jar.getManifest(), Manifest::new)
              .getMainAttributes()
              .getValue(Attributes.Name.CLASS_PATH);
    } catch (ZipException e) {
      // A class loader ignores a file that is no jar.
      return List.of();
    }
    List<Path> paths = new ArrayList<>();
    for (String entry : Objects.requireNonNullElse(classPath, "").split("\\s+", -1)) {
      try {
        URI uri = file.toUri().resolve(entry);
        if ("file".equals(uri.getScheme()) && !file.startsWith(Path.of(uri))) {
          paths.add(Path.of(uri));
        }
      } catch (IllegalArgumentException e) {
        // An entry such as "${lib}", which a build has not expanded, names no file.
      }
    }
    return paths;
  }

  /** Initializes the classes, and returns the formats in their static fields by name. */
  Map<String, Format<?>> loadFormats() {
    Map<String, Format<?>> formats = new TreeMap<>();
    for (String className : classNames.split(",", -1)) {
      readDeclarations(className.strip()).stream()
          .filter(Format.class::isInstance)
          .<Format<?>>map(Format.class::cast)
          .forEach(format -> formats.merge(format.getName(), format, this::mergeDefinitions));
    }
    return formats;
  }

  /**
   * Returns the range of the Phasegate library among the application's own jars, or that of this
   * command if they have none. Throws NOT_ADMITTED for a library that states no range.
   */
  ClusterVersionRange readClusterVersions() throws IOException {
    URL resource = loader.findResource(ClusterVersions.RESOURCE_NAME);
    if (resource == null) {
      if (loader.findResource(LIBRARY_CLASS_FILE) != null) {
        throw new PhasegateException(
            ErrorCode.NOT_ADMITTED,
            "jar=%s has a Phasegate library without resource=%s, such as release 0.3.0, which cannot connect; build it with the cluster's release"
                .formatted(jarFile, ClusterVersions.RESOURCE_NAME));
      }
      return ClusterVersions.SUPPORTED;
    }
    URLConnection connection = resource.openConnection();
    connection.setUseCaches(false);
    try (InputStream input = connection.getInputStream()) {
      return TextFormat.parse(new String(input.readAllBytes(), UTF_8), ClusterVersionRange.class);
    }
  }

  /** Like {@link #loadFormats}, for the SQL tables. */
  Map<String, FormatCapability> loadSqlTables() {
    Map<String, FormatCapability> tables = new TreeMap<>();
    for (String className : classNames.split(",", -1)) {
      for (Object declaration : readDeclarations(className.strip())) {
        if (declaration instanceof SqlTable table
            && !tables
                .computeIfAbsent(table.getName(), name -> table.getCapability())
                .equals(table.getCapability())) {
          throw createError(jarFile, "has two definitions of table=" + table.getName());
        }
      }
    }
    return tables;
  }

  /** Guessing which definition the application registers could pass an undeployable build. */
  private Format<?> mergeDefinitions(Format<?> first, Format<?> second) {
    if (!first.getCapability().equals(second.getCapability())) {
      throw createError(
          jarFile,
          "has two definitions of one format in class=%s: %s and %s"
              .formatted(classNames, first, second));
    }
    return first;
  }

  private List<Object> readDeclarations(String className) {
    List<Object> formats;
    try {
      formats = StaticDeclarations.listDeclarations(Class.forName(className, true, loader));
    } catch (ReflectiveOperationException | LinkageError e) {
      throw createError(
          jarFile,
          "fails to load class=" + className + ": " + Objects.requireNonNullElse(e.getCause(), e));
    }
    if (formats.isEmpty()) {
      throw createError(jarFile, "has no Format in the static fields of class=" + className);
    }
    return formats;
  }

  private static PhasegateException createError(Path jarFile, String problem) {
    return new PhasegateException(ErrorCode.INVALID_ARGUMENT, "jar=" + jarFile + " " + problem);
  }

  @Override
  public void close() throws IOException {
    thread.setContextClassLoader(previousLoader);
    loader.close();
    nestedClassPath.close();
  }
}
