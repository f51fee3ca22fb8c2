package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import java.util.Comparator;

/** The locators of one format from {@code first} through {@code last}. */
record LocatorSpan(String format, ByteString first, ByteString last) {
  static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  static LocatorSpan fromRecords(String format, PackedRecords packed) {
    return new LocatorSpan(
        format,
        packed.getFirstLocator(),
        packed.getPages(packed.getPagesCount() - 1).getLastLocator());
  }

  boolean isSingleLocator() {
    return first.equals(last);
  }

  boolean startsAfter(ByteString locator) {
    return ORDER.compare(first, locator) > 0;
  }

  boolean endsBefore(ByteString locator) {
    return ORDER.compare(last, locator) < 0;
  }

  boolean overlaps(LocatorSpan other) {
    return format.equals(other.format) && !startsAfter(other.last) && !endsBefore(other.first);
  }

  LocatorSpan merge(LocatorSpan other) {
    return new LocatorSpan(
        format,
        startsAfter(other.first) ? other.first : first,
        endsBefore(other.last) ? other.last : last);
  }

  /** Returns a span that does not keep the buffer of its request reachable. */
  LocatorSpan copy() {
    ByteString firstCopy = ByteString.copyFrom(first.asReadOnlyByteBuffer());
    return new LocatorSpan(
        format,
        firstCopy,
        isSingleLocator() ? firstCopy : ByteString.copyFrom(last.asReadOnlyByteBuffer()));
  }
}
