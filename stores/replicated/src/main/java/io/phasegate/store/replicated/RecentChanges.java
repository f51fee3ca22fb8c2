package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The locator ranges that a shard's latest commands changed. It is local to a replica and only
 * saves lookups: replicas whose histories differ still compute the same state.
 */
final class RecentChanges {
  private static final int CAPACITY = 2048;

  /** A command with more changes than this is recorded as one range per format. */
  private static final int MAX_CHANGES_PER_COMMAND = 32;

  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** The locators of one format from {@code first} through {@code last}. */
  record Span(String format, ByteString first, ByteString last) {
    boolean overlaps(Span other) {
      return format.equals(other.format)
          && ORDER.compare(first, other.last) <= 0
          && ORDER.compare(other.first, last) <= 0;
    }

    Span merge(Span other) {
      return new Span(
          format,
          ORDER.compare(first, other.first) <= 0 ? first : other.first,
          ORDER.compare(last, other.last) >= 0 ? last : other.last);
    }

    /** Returns a span that does not keep the buffer of its request reachable. */
    Span copy() {
      return new Span(
          format,
          ByteString.copyFrom(first.asReadOnlyByteBuffer()),
          ByteString.copyFrom(last.asReadOnlyByteBuffer()));
    }
  }

  private record Change(long commandSequence, Span span) {}

  private final Deque<Change> newestFirst = new ArrayDeque<>();

  /** Every change of a later command is in {@code newestFirst}. */
  private long completeAfterSequence;

  RecentChanges(long commandSequence) {
    this.completeAfterSequence = commandSequence;
  }

  void recordChanges(long commandSequence, List<Span> spans) {
    for (Span span : spans.size() <= MAX_CHANGES_PER_COMMAND ? spans : mergeByFormat(spans)) {
      newestFirst.addFirst(new Change(commandSequence, span.copy()));
      if (newestFirst.size() > CAPACITY) {
        completeAfterSequence = newestFirst.removeLast().commandSequence();
      }
    }
  }

  /**
   * Returns true only if no command after {@code commandSequence} changed a record in {@code span}.
   */
  boolean isUnchangedSince(long commandSequence, Span span) {
    return commandSequence >= completeAfterSequence
        && newestFirst.stream()
            .takeWhile(change -> change.commandSequence() > commandSequence)
            .noneMatch(change -> change.span().overlaps(span));
  }

  private static Collection<Span> mergeByFormat(List<Span> spans) {
    Map<String, Span> merged = new LinkedHashMap<>();
    spans.forEach(span -> merged.merge(span.format(), span, Span::merge));
    return merged.values();
  }
}
