package io.phasegate.internal.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.WriteOrder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Builds the arguments of one function of replica.lua. */
final class FunctionCall {
  /** Each key continues with the format, a colon and the entry's key. */
  static final String ENTRY_KEY_PREFIX = "phasegate:v1:entry:";

  static final int SLOT_COUNT = 16_384;
  private static final Set<String> STORING_FUNCTIONS =
      Set.of("fill_entry", "write_entry", "store_copy", "store_missed_entry", "check_memory");

  private final String name;
  private final List<byte[]> arguments = new ArrayList<>();

  private boolean allowedWhenFull;

  FunctionCall(String name) {
    this.name = name;
    this.allowedWhenFull = !STORING_FUNCTIONS.contains(name);
  }

  /**
   * Returns a call that runs {@code calls} in order, and replies with an array of their replies.
   */
  static FunctionCall createBatch(List<FunctionCall> calls) {
    FunctionCall batch = new FunctionCall("run_batch");
    for (FunctionCall call : calls) {
      batch.addText(call.name).addNumber(call.arguments.size()).arguments.addAll(call.arguments);
      batch.allowedWhenFull &= call.allowedWhenFull;
    }
    return batch;
  }

  static String getKeyPrefix(String format) {
    return ENTRY_KEY_PREFIX + format + ":";
  }

  /** A full server refuses new entries, but must still run every other operation. */
  boolean isAllowedWhenFull() {
    return allowedWhenFull;
  }

  /** Returns a call, still without the new envelope, that converts one entry. */
  static FunctionCall createConversion(
      String format, ByteString key, long expectedRevision, int expectedVersion) {
    return new FunctionCall("convert_entry")
        .addKey(format, key.toStringUtf8())
        .addIdentifier(expectedRevision)
        .addNumber(expectedVersion);
  }

  FunctionCall addKey(String format, String key) {
    return addText(getKeyPrefix(format) + key);
  }

  /** Adds the key and its token slot. */
  FunctionCall addAddress(EntryCommand command) {
    return addAddress(command.getFormat(), command.getKey().toStringUtf8());
  }

  FunctionCall addAddress(String format, String key) {
    return addKey(format, key).addNumber(computeSlot(format + ":" + key));
  }

  /** {@code locator} is the format, a colon and the entry's key. */
  static int computeSlot(String locator) {
    return Math.floorMod(locator.hashCode(), SLOT_COUNT);
  }

  /** Adds the fields as hexadecimal digits. */
  FunctionCall addOrder(WriteOrder order) {
    HexFormat hex = HexFormat.of();
    return addText(
        hex.toHexDigits(order.getGeneration())
            + hex.toHexDigits(order.getStartNumber())
            + hex.toHexDigits(order.getSequence()));
  }

  FunctionCall addFlag(boolean flag) {
    return addNumber(flag ? 1 : 0);
  }

  FunctionCall addToken(FillToken token) {
    return addIdentifier(token.getIncarnation()).addNumber(token.getCounter());
  }

  /** Adds the version, the residuals' versions and the serialized envelope. */
  FunctionCall addEnvelope(Envelope envelope) {
    return addNumber(envelope.getVersion())
        .addText(
            envelope.getResidualsList().stream()
                .map(residual -> Integer.toString(residual.getVersion()))
                .collect(Collectors.joining("\n")))
        .addMessage(envelope);
  }

  /** Adds a revision, an incarnation or a start number. */
  FunctionCall addIdentifier(long value) {
    return addText(HexFormat.of().toHexDigits(value));
  }

  FunctionCall addNumber(long value) {
    return addText(Long.toUnsignedString(value));
  }

  FunctionCall addText(String text) {
    arguments.add(text.getBytes(UTF_8));
    return this;
  }

  FunctionCall addMessage(MessageLite message) {
    return addBytes(message.toByteString());
  }

  FunctionCall addBytes(ByteString bytes) {
    arguments.add(bytes.toByteArray());
    return this;
  }

  byte[][] toArguments(String runId, FleetState fence) {
    FunctionCall call =
        new FunctionCall(name)
            .addText(name)
            .addText(runId)
            .addNumber(fence.getEpoch())
            .addIdentifier(fence.getCluster().getId());
    call.arguments.addAll(arguments);
    return call.arguments.toArray(byte[][]::new);
  }
}
