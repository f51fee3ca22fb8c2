package io.phasegate.internal.format.lossless;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The constant pool and the method bodies of one class file. */
final class ClassBytecode {
  /** A field or a method that an instruction refers to. */
  record Member(String owner, String name, String descriptor) {}

  private static final int ACC_SYNCHRONIZED = 0x20;

  private final String[] texts;
  private final int[] firstIndexes;
  private final int[] secondIndexes;
  private final Map<String, byte[]> codeBySignature = new HashMap<>();

  static ClassBytecode readClass(ClassLoader loader, String internalName) throws IOException {
    try (InputStream resource = loader.getResourceAsStream(internalName + ".class")) {
      if (resource == null) {
        throw new IOException("class=" + internalName + " has no class file");
      }
      return new ClassBytecode(new DataInputStream(resource));
    }
  }

  private ClassBytecode(DataInputStream input) throws IOException {
    input.skipNBytes(8);
    int constantCount = input.readUnsignedShort();
    texts = new String[constantCount];
    firstIndexes = new int[constantCount];
    secondIndexes = new int[constantCount];
    for (int index = 1; index < constantCount; index++) {
      int tag = input.readUnsignedByte();
      switch (tag) {
        case 1 -> texts[index] = input.readUTF();
        case 5, 6 -> {
          // A long or a double takes two indexes.
          input.skipNBytes(8);
          index++;
        }
        case 7, 8, 16, 19, 20 -> firstIndexes[index] = input.readUnsignedShort();
        case 3, 4, 9, 10, 11, 12, 17, 18 -> {
          firstIndexes[index] = input.readUnsignedShort();
          secondIndexes[index] = input.readUnsignedShort();
        }
        case 15 -> input.skipNBytes(3);
        default -> throw new IOException("constantTag=" + tag + " is unknown");
      }
    }
    input.skipNBytes(6);
    input.skipNBytes(2L * input.readUnsignedShort());
    // The fields precede the methods, and have the same layout.
    readMembers(input);
    readMembers(input);
  }

  /** Omits synchronized methods, and those with an exception handler. */
  private void readMembers(DataInputStream input) throws IOException {
    for (int memberCount = input.readUnsignedShort(); memberCount > 0; memberCount--) {
      int accessFlags = input.readUnsignedShort();
      String signature = texts[input.readUnsignedShort()] + texts[input.readUnsignedShort()];
      for (int attributeCount = input.readUnsignedShort(); attributeCount > 0; attributeCount--) {
        String name = texts[input.readUnsignedShort()];
        ByteBuffer attribute = ByteBuffer.wrap(input.readNBytes(input.readInt()));
        if (name.equals("Code") && (accessFlags & ACC_SYNCHRONIZED) == 0) {
          int codeEnd = 8 + attribute.getInt(4);
          if (attribute.getShort(codeEnd) == 0) {
            codeBySignature.put(signature, Arrays.copyOfRange(attribute.array(), 8, codeEnd));
          }
        }
      }
    }
  }

  ByteBuffer getCode(Member method) throws IOException {
    byte[] code = codeBySignature.get(method.name() + method.descriptor());
    if (code == null) {
      throw new IOException("method=" + method + " has no supported body");
    }
    return ByteBuffer.wrap(code);
  }

  String getClassName(int constantIndex) {
    return texts[firstIndexes[constantIndex]];
  }

  Member getMember(int constantIndex) {
    int nameAndType = secondIndexes[constantIndex];
    return new Member(
        getClassName(firstIndexes[constantIndex]),
        texts[firstIndexes[nameAndType]],
        texts[secondIndexes[nameAndType]]);
  }
}
