package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A replicated list of values. A command appends a value, and its result is the new size. */
final class ValueList implements HeapStateMachine.State<Integer> {
  final List<Long> values = new ArrayList<>();

  /** Encodes {@code value} in a command of {@code commandBytes} bytes. */
  static ByteString encodeCommand(long value, int commandBytes) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(commandBytes).putLong(value).array());
  }

  @Override
  public Integer applyCommand(long index, ByteString command) {
    values.add(command.asReadOnlyByteBuffer().getLong());
    return values.size();
  }

  @Override
  public ByteString serializeState() {
    ByteBuffer buffer = ByteBuffer.allocate(values.size() * Long.BYTES);
    values.forEach(buffer::putLong);
    return ByteString.copyFrom(buffer.flip());
  }

  @Override
  public void restoreState(ByteString serializedState) {
    values.clear();
    ByteBuffer buffer = serializedState.asReadOnlyByteBuffer();
    while (buffer.hasRemaining()) {
      values.add(buffer.getLong());
    }
  }
}
