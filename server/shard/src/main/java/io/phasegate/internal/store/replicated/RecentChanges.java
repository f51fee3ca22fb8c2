package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The locator ranges that a shard's latest commands changed. It is local to a replica and only
 * saves lookups: replicas whose histories differ still compute the same state.
 */
final class RecentChanges {
  private static final int CAPACITY = 2048;

  /** A command with more changes than this is recorded as one range per format. */
  private static final int MAX_CHANGES_PER_COMMAND = 32;

  private record Change(long commandSequence, LocatorSpan span) {}

  private final Deque<Change> newestFirst = new ArrayDeque<>();

  /** Every change of a later command is in {@code newestFirst}. */
  private long completeAfterSequence;

  RecentChanges(long commandSequence) {
    this.completeAfterSequence = commandSequence;
  }

  void recordChanges(long commandSequence, List<LocatorSpan> spans) {
    for (LocatorSpan span :
        spans.size() <= MAX_CHANGES_PER_COMMAND ? spans : mergeByFormat(spans)) {
      newestFirst.addFirst(new Change(commandSequence, span.copy()));
      if (newestFirst.size() > CAPACITY) {
        completeAfterSequence = newestFirst.removeLast().commandSequence();
      }
    }
  }

  /** Records a command that may have changed any record. */
  void recordUnknownChanges(long commandSequence) {
    newestFirst.clear();
    completeAfterSequence = commandSequence;
  }

  /**
   * Returns the locators in {@code span} that commands after {@code commandSequence} changed, or
   * empty if they are not known individually.
   */
  Optional<Set<ByteString>> findChangedLocators(long commandSequence, LocatorSpan span) {
    if (commandSequence < completeAfterSequence) {
      return Optional.empty();
    }
    Set<ByteString> locators = new TreeSet<>(LocatorSpan.ORDER);
    for (Change change : newestFirst) {
      if (change.commandSequence() <= commandSequence) {
        break;
      }
      if (change.span().overlaps(span)) {
        if (!change.span().isSingleLocator()) {
          return Optional.empty();
        }
        locators.add(change.span().first());
      }
    }
    return Optional.of(locators);
  }

  private static Collection<LocatorSpan> mergeByFormat(List<LocatorSpan> spans) {
    Map<String, LocatorSpan> merged = new LinkedHashMap<>();
    spans.forEach(span -> merged.merge(span.format(), span, LocatorSpan::merge));
    return merged.values();
  }
}
