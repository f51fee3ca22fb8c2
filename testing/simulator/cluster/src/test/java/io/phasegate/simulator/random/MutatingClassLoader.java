package io.phasegate.simulator.random;

import java.io.IOException;
import java.util.List;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.LoaderClassPath;
import javassist.NotFoundException;

/** Loads a second copy of Phasegate in which some methods are broken. */
final class MutatingClassLoader extends ClassLoader {
  /**
   * Inserts {@code source} at the start of a method.
   *
   * @param className the name below {@code io.phasegate}
   * @param source a Javassist statement, in which {@code $1} is the first parameter
   */
  record MethodPatch(String className, String methodName, String source) {}

  private static final String PACKAGE_PREFIX = "io.phasegate.";

  private final ClassPool pool = new ClassPool();

  /** Throws if the class or method of a patch does not exist, or its source does not compile. */
  MutatingClassLoader(List<MethodPatch> patches) throws NotFoundException, CannotCompileException {
    super(MutatingClassLoader.class.getClassLoader());
    pool.appendClassPath(new LoaderClassPath(getParent()));
    for (MethodPatch patch : patches) {
      // The condition keeps the original body reachable, as the bytecode verifier requires.
      pool.getMethod(PACKAGE_PREFIX + patch.className(), patch.methodName())
          .insertBefore("if (Boolean.TRUE.booleanValue()) {" + patch.source() + "}");
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    // Generated messages refer to no other class of Phasegate, so their compiled code is shared.
    if (!name.startsWith(PACKAGE_PREFIX) || name.contains(".protocol.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try {
      byte[] bytecode = pool.get(name).toBytecode();
      return defineClass(name, bytecode, 0, bytecode.length);
    } catch (NotFoundException | CannotCompileException | IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
