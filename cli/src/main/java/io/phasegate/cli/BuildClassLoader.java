package io.phasegate.cli;

import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads an application's jars. Kotlin's runtime comes from them if they have it: the command's own
 * copy may be another release, and cannot see their {@code kotlin-reflect}. Every other library of
 * the command takes precedence, because formats pass its types to Phasegate.
 */
final class BuildClassLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  BuildClassLoader(List<URL> urls) {
    super(urls.toArray(URL[]::new), BuildClassLoader.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (findOwnKotlinResource(name.replace('.', '/') + ".class") == null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL own = findOwnKotlinResource(name);
    return own == null ? super.getResource(name) : own;
  }

  private @Nullable URL findOwnKotlinResource(String name) {
    return name.startsWith("kotlin/") ? findResource(name) : null;
  }
}
