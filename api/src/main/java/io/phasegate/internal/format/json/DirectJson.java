package io.phasegate.internal.format.json;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the values of one type as exactly the bytes that Jackson's defaults produce. It
 * is not a general JSON parser: it reads only that form. Thread-safe.
 */
public sealed interface DirectJson {
  Object readValue(JsonBuffer input) throws IOException, ReflectiveOperationException;

  void writeValue(Object value, JsonBuffer output) throws IOException, ReflectiveOperationException;

  /** Returns what reading the written form of {@code value} would, without writing it. */
  Object copyValue(Object value) throws ReflectiveOperationException;

  /** The supported JDK types. */
  enum Scalar implements DirectJson {
    STRING,
    LONG,
    INTEGER,
    BOOLEAN;

    private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
    private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};
    private static final byte[] NULL = {'n', 'u', 'l', 'l'};

    @Override
    public Object readValue(JsonBuffer input) throws IOException {
      if (this == STRING) {
        return input.readString();
      }
      if (this == BOOLEAN) {
        boolean value = input.skipBytes(TRUE);
        JsonBuffer.checkMatch(value || input.skipBytes(FALSE));
        return value;
      }
      long value = input.readLong();
      if (this == LONG) {
        return value;
      }
      JsonBuffer.checkMatch(value == (int) value);
      return (int) value;
    }

    @Override
    public void writeValue(Object value, JsonBuffer output) throws IOException {
      if (this == STRING) {
        output.writeString((String) value);
      } else if (this == BOOLEAN) {
        output.writeBytes((Boolean) value ? TRUE : FALSE);
      } else {
        output.writeLong(this == LONG ? (long) value : (int) value);
      }
    }

    @Override
    public Object copyValue(Object value) {
      // The casts refuse an element of another type than its list declares.
      return switch (this) {
        case STRING -> String.class.cast(value);
        case LONG -> Long.class.cast(value);
        case INTEGER -> Integer.class.cast(value);
        case BOOLEAN -> Boolean.class.cast(value);
      };
    }
  }

  /** An enum, written as the name of its constant. */
  record EnumType(Map<String, ?> constantsByName) implements DirectJson {
    @Override
    public Object readValue(JsonBuffer input) throws IOException {
      Object constant = constantsByName.get(input.readString());
      if (constant == null) {
        throw new JsonBuffer.MismatchException();
      }
      return constant;
    }

    @Override
    public void writeValue(Object value, JsonBuffer output) throws IOException {
      output.writeString(((Enum<?>) value).name());
    }

    @Override
    public Object copyValue(Object value) {
      return Objects.requireNonNull(constantsByName.get(((Enum<?>) value).name()));
    }
  }

  /** A {@link List}. */
  record ListType(DirectJson element) implements DirectJson {
    @Override
    public Object readValue(JsonBuffer input) throws IOException, ReflectiveOperationException {
      JsonBuffer.checkMatch(input.skipByte('['));
      // A constructor can modify a list in place.
      input.isVerbatim = false;
      List<@Nullable Object> values = new ArrayList<>();
      while (!input.skipByte(']')) {
        JsonBuffer.checkMatch(values.isEmpty() || input.skipByte(','));
        values.add(readNullable(element, input));
      }
      return values;
    }

    @Override
    public void writeValue(Object value, JsonBuffer output)
        throws IOException, ReflectiveOperationException {
      output.writeByte('[');
      for (Iterator<?> values = ((List<?>) value).iterator(); values.hasNext(); ) {
        writeNullable(element, values.next(), output);
        if (values.hasNext()) {
          output.writeByte(',');
        }
      }
      output.writeByte(']');
    }

    @Override
    public Object copyValue(Object value) throws ReflectiveOperationException {
      List<@Nullable Object> values = new ArrayList<>((List<?>) value);
      for (int index = 0; index < values.size(); index++) {
        values.set(index, copyNullable(element, values.get(index)));
      }
      return values;
    }
  }

  /** A component of a record. {@code prefix} is the preceding brace or comma, name and colon. */
  @SuppressWarnings("ArrayRecordComponent") // The array is never modified or compared.
  record Component(byte[] prefix, Method accessor, DirectJson type) {}

  /** A record with at least one component. Its constructor refuses null for a primitive. */
  record RecordType(Constructor<?> constructor, List<Component> components) implements DirectJson {
    @Override
    public Object readValue(JsonBuffer input) throws IOException, ReflectiveOperationException {
      @Nullable Object[] arguments = new Object[components.size()];
      for (int index = 0; index < arguments.length; index++) {
        Component component = components.get(index);
        JsonBuffer.checkMatch(input.skipBytes(component.prefix()));
        arguments[index] = readNullable(component.type(), input);
      }
      JsonBuffer.checkMatch(input.skipByte('}'));
      Object value = constructor.newInstance(arguments);
      for (int index = 0; input.isVerbatim && index < arguments.length; index++) {
        Component component = components.get(index);
        Object kept = component.accessor().invoke(value);
        // A nested record's `equals` may ignore a component.
        input.isVerbatim =
            component.type() instanceof Scalar
                ? Objects.equals(kept, arguments[index])
                : kept == arguments[index];
      }
      return value;
    }

    @Override
    public void writeValue(Object value, JsonBuffer output)
        throws IOException, ReflectiveOperationException {
      for (Component component : components) {
        output.writeBytes(component.prefix());
        writeNullable(component.type(), component.accessor().invoke(value), output);
      }
      output.writeByte('}');
    }

    @Override
    public Object copyValue(Object value) throws ReflectiveOperationException {
      @Nullable Object[] arguments = new Object[components.size()];
      for (int index = 0; index < arguments.length; index++) {
        Component component = components.get(index);
        arguments[index] = copyNullable(component.type(), component.accessor().invoke(value));
      }
      return constructor.newInstance(arguments);
    }
  }

  private static @Nullable Object copyNullable(DirectJson type, @Nullable Object value)
      throws ReflectiveOperationException {
    return value == null ? null : type.copyValue(value);
  }

  private static @Nullable Object readNullable(DirectJson type, JsonBuffer input)
      throws IOException, ReflectiveOperationException {
    return input.skipBytes(Scalar.NULL) ? null : type.readValue(input);
  }

  private static void writeNullable(DirectJson type, @Nullable Object value, JsonBuffer output)
      throws IOException, ReflectiveOperationException {
    if (value == null) {
      output.writeBytes(Scalar.NULL);
    } else {
      type.writeValue(value, output);
    }
  }
}
