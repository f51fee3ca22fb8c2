package io.phasegate.internal.format.lossless;

import io.phasegate.core.format.ConverterFunction;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.json.DirectJsonCodec;
import io.phasegate.internal.format.lossless.ClassBytecode.Member;
import java.io.IOException;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * Proves that {@code backward(forward(value))} equals {@code value} unless it throws, by symbolic
 * execution. It accepts only code without a branch that copies record components and constants.
 */
public final class LosslessProof {
  private static final int MAX_CALL_DEPTH = 16;
  private static final int MAX_INSTRUCTION_COUNT = 100_000;
  private static final Object CONSTANT = new Object();

  /** The part of the round trip's argument at {@code path}. */
  private record Input(String path) {}

  /** A record that the converters have constructed. */
  private record Instance(Class<?> type, Map<String, Object> components) {}

  private final ClassLoader loader;
  private final Map<String, ClassBytecode> classesByName = new HashMap<>();
  private int instructionCount;

  private LosslessProof(ClassLoader loader) {
    this.loader = loader;
  }

  /** Returns whether the forward converter of {@code declared} provably loses nothing. */
  public static boolean isProvenLossless(Conversion declared) {
    // Another codec may omit or round a component that the converters copy.
    return declared.source().shape().codec() instanceof DirectJsonCodec
        && declared.target().shape().codec() instanceof DirectJsonCodec
        && declared.forward().merge == null
        && declared.backward().merge == null
        && isLossless(declared.forward().function, declared.backward().function)
        // The samples run the loaded code, which an agent can have made differ from the class file.
        && !declared.samples().isLossy();
  }

  /** Returns false if a converter loses a component, or if that is undecided. */
  static boolean isLossless(Function<?, ?> forward, Function<?, ?> backward) {
    ClassLoader loader = forward.getClass().getClassLoader();
    if (!(forward instanceof ConverterFunction && backward instanceof ConverterFunction)
        || !Objects.equals(loader, backward.getClass().getClassLoader())) {
      return false;
    }
    try {
      LosslessProof proof = new LosslessProof(loader);
      Object converted = proof.runFunction(forward, new Input(""));
      return isCopy(proof.runFunction(backward, converted), "");
    } catch (IOException
        | ReflectiveOperationException
        | RuntimeException
        | LinkageError unsupportedCode) {
      return false;
    }
  }

  private static boolean isCopy(Object value, String path) {
    if (!(value instanceof Instance instance)) {
      return value.equals(new Input(path));
    }
    for (RecordComponent component : instance.type().getRecordComponents()) {
      Object part = instance.components().getOrDefault(component.getName(), CONSTANT);
      if (!isCopy(part, extendPath(path, instance.type(), component.getName()))) {
        return false;
      }
    }
    // A record without components could replace null.
    return !instance.components().isEmpty();
  }

  private static String extendPath(String path, Class<?> owner, String component) {
    return path + "/" + owner.getName() + "#" + component;
  }

  private Object runFunction(Function<?, ?> function, Object argument)
      throws IOException, ReflectiveOperationException {
    Method writeReplace = function.getClass().getDeclaredMethod("writeReplace");
    writeReplace.setAccessible(true);
    SerializedLambda lambda = (SerializedLambda) writeReplace.invoke(function);
    // A hand-written writeReplace could describe another method.
    checkSupported(function.getClass().isHidden() && lambda.getCapturedArgCount() == 0);
    if (lambda.getImplMethodKind() != MethodHandleInfo.REF_invokeStatic) {
      checkSupported(lambda.getImplMethodKind() == MethodHandleInfo.REF_invokeVirtual);
      loadRecordClass(lambda.getImplClass());
    }
    return runMethod(
        new Member(
            lambda.getImplClass(), lambda.getImplMethodName(), lambda.getImplMethodSignature()),
        new HashMap<>(Map.of(0, argument)),
        /* depth= */ 0);
  }

  /** Each value takes one element of the stack, because no supported opcode depends on its size. */
  private Object runMethod(Member method, Map<Integer, Object> locals, int depth)
      throws IOException, ReflectiveOperationException {
    checkSupported(depth < MAX_CALL_DEPTH);
    if (!classesByName.containsKey(method.owner())) {
      classesByName.put(method.owner(), ClassBytecode.readClass(loader, method.owner()));
    }
    ClassBytecode owner = Objects.requireNonNull(classesByName.get(method.owner()));
    ByteBuffer code = owner.getCode(method);
    Deque<Object> stack = new ArrayDeque<>();
    while (true) {
      checkSupported(++instructionCount < MAX_INSTRUCTION_COUNT);
      int opcode = Byte.toUnsignedInt(code.get());
      if (opcode >= 1 && opcode <= 20) { // aconst_null to ldc2_w
        code.position(code.position() + (opcode < 16 ? 0 : opcode == 16 || opcode == 18 ? 1 : 2));
        stack.push(CONSTANT);
      } else if (opcode >= 21 && opcode <= 45) { // iload to aload_3
        int index = opcode <= 25 ? Byte.toUnsignedInt(code.get()) : (opcode - 26) % 4;
        stack.push(Objects.requireNonNull(locals.get(index)));
      } else if (opcode >= 54 && opcode <= 78) { // istore to astore_3
        locals.put(opcode <= 58 ? Byte.toUnsignedInt(code.get()) : (opcode - 59) % 4, stack.pop());
      } else if (opcode == 89) { // dup
        stack.push(stack.element());
      } else if (opcode >= 172 && opcode <= 177) { // ireturn to return
        return opcode == 177 ? CONSTANT : stack.pop();
      } else if (opcode == 180) { // getfield
        stack.push(readComponent(stack.pop(), owner.getMember(code.getChar())));
      } else if (opcode == 181) { // putfield
        Object value = stack.pop();
        ((Instance) stack.pop()).components().put(owner.getMember(code.getChar()).name(), value);
      } else if (opcode >= 182 && opcode <= 184) { // invokevirtual, invokespecial, invokestatic
        invokeMethod(owner.getMember(code.getChar()), opcode == 184, stack, depth);
      } else {
        checkSupported(opcode == 187); // new
        stack.push(
            new Instance(loadRecordClass(owner.getClassName(code.getChar())), new HashMap<>()));
      }
    }
  }

  private Object readComponent(Object record, Member field)
      throws IOException, ClassNotFoundException {
    return record instanceof Input input
        ? new Input(extendPath(input.path(), loadRecordClass(field.owner()), field.name()))
        : Objects.requireNonNull(((Instance) record).components().get(field.name()));
  }

  private void invokeMethod(Member method, boolean isStatic, Deque<Object> stack, int depth)
      throws IOException, ReflectiveOperationException {
    if (method.owner().equals("java/lang/Record") && method.name().equals("<init>")) {
      stack.pop();
      return;
    }
    MethodType type = MethodType.fromMethodDescriptorString(method.descriptor(), loader);
    List<Class<?>> parameterTypes = new ArrayList<>(type.parameterList());
    if (!isStatic) {
      // A record is final, so the call has one target.
      parameterTypes.add(0, loadRecordClass(method.owner()));
    }
    int index = parameterTypes.stream().mapToInt(LosslessProof::getSlotCount).sum();
    Map<Integer, Object> locals = new HashMap<>();
    for (int parameter = parameterTypes.size() - 1; parameter >= 0; parameter--) {
      index -= getSlotCount(parameterTypes.get(parameter));
      locals.put(index, stack.pop());
    }
    Object result = runMethod(method, locals, depth + 1);
    if (type.returnType() != void.class) {
      stack.push(result);
    }
  }

  private static int getSlotCount(Class<?> type) {
    return type == long.class || type == double.class ? 2 : 1;
  }

  private Class<?> loadRecordClass(String internalName) throws IOException, ClassNotFoundException {
    Class<?> type = Class.forName(internalName.replace('/', '.'), /* initialize= */ false, loader);
    checkSupported(type.isRecord());
    return type;
  }

  private static void checkSupported(boolean supported) throws IOException {
    if (!supported) {
      throw new IOException("the converter does more than copy record components");
    }
  }
}
