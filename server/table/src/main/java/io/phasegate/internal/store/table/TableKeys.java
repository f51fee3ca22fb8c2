package io.phasegate.internal.store.table;

import com.google.protobuf.ByteString;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.LocatorRange;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/** The kinds of a table's storage keys, and the locators of its versioned records. */
final class TableKeys {
  static final char OUTBOX_COUNT = 'a';
  static final char MARKER_COUNT = 'c';
  static final char INVALIDATION = 'i';
  static final char MARKER = 'm';
  static final char OUTBOX = 'o';
  static final char OUTBOX_SEQUENCE = 's';
  static final char SETTLED_RANGE = 'e';
  static final char SETTLED_BOUND = 'b';
  static final char RETAINED_RANGE = 't';
  static final char RETENTION_FLOOR = 'x';
  static final char RETENTION_START = 'y';
  static final char RETENTION_END = 'z';
  static final char LEGACY_REMOVAL_WATERMARK = 'v';
  static final char LEGACY_WATERMARK = 'w';
  private static final char ROW = 'r';

  private TableKeys() {}

  static ByteString createRowLocator(String key) {
    return ByteString.copyFromUtf8(ROW + key);
  }

  static String extractRowKey(ByteString locator) {
    return locator.substring(1).toStringUtf8();
  }

  /** Returns the range of the rows whose keys are at least {@code startKey}. */
  static LocatorRange createRowRange(ByteString startKey) {
    return LocatorRange.newBuilder()
        .setStart(createRowLocator("").concat(startKey))
        .setEnd(ByteString.copyFrom(Keys.getPrefixEnd(Keys.createKey(ROW))))
        .build();
  }

  /** Returns the key of a marker, which is also the locator of its stored result. */
  static byte[] createMarkerKey(InboxMarkerId id) {
    return Keys.concatenate(
        createMarkerPrefix(id.getSource(), id.getSequence()), Keys.encodeName(id.getStep()));
  }

  static byte[] createMarkerPrefix(String source, long sequence) {
    return Keys.createKey(MARKER, Keys.encodeName(source), Keys.encodeLong(sequence));
  }

  static InboxMarkerId parseMarkerKey(byte[] key) {
    ByteBuffer parts = Keys.wrapParts(key);
    return InboxMarkerId.newBuilder()
        .setSource(Keys.readName(parts))
        .setSequence(parts.getLong())
        .setStep(Keys.readName(parts))
        .build();
  }

  static ByteString createOutboxLocator(long sequence) {
    return ByteString.copyFrom(Keys.createKey(OUTBOX, Keys.encodeLong(sequence)));
  }

  static LocatorRange createOutboxRange() {
    byte[] prefix = Keys.createKey(OUTBOX);
    return LocatorRange.newBuilder()
        .setStart(ByteString.copyFrom(prefix))
        .setEnd(ByteString.copyFrom(Keys.getPrefixEnd(prefix)))
        .build();
  }

  static OptionalLong findOutboxSequence(ByteString locator) {
    return locator.byteAt(0) == OUTBOX
        ? OptionalLong.of(Keys.wrapParts(locator.toByteArray()).getLong())
        : OptionalLong.empty();
  }

  static String describeLocator(ByteString locator) {
    return switch (locator.byteAt(0)) {
      case MARKER -> {
        InboxMarkerId id = parseMarkerKey(locator.toByteArray());
        yield "result:" + id.getSource() + "/" + id.getSequence() + "/" + id.getStep();
      }
      case OUTBOX -> "outbox:" + findOutboxSequence(locator).orElseThrow();
      default -> extractRowKey(locator);
    };
  }
}
