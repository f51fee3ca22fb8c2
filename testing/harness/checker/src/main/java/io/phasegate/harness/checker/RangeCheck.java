package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.RangeDigests;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks P2 and P3 for every row and message: what the scans of all shards found of a slice must
 * equal what that slice's host derived from its histories.
 */
final class RangeCheck {
  private RangeCheck() {}

  static void checkRanges(Timeline timeline, Findings findings) {
    timeline.getEvents(Event.RangeExpected.class).stream()
        .collect(Collectors.groupingBy(Event.RangeExpected::dataset))
        .forEach(
            (dataset, ranges) ->
                checkDataset(
                    ranges,
                    timeline.getEvents(Event.ShardScanned.class).stream()
                        .filter(scan -> scan.dataset().equals(dataset))
                        .toList(),
                    findings));
  }

  private static void checkDataset(
      List<Event.RangeExpected> ranges, List<Event.ShardScanned> scans, Findings findings) {
    RangeDigests found = new RangeDigests(ranges.get(0).slice().count());
    Set<Long> optionalKeys = new HashSet<>();
    ranges.forEach(range -> optionalKeys.addAll(range.optionalKeys()));
    RangeDigests foundOptional = new RangeDigests(ranges.get(0).slice().count());
    for (Event.ShardScanned scan : scans) {
      found.addDigests(scan.digests());
      long key = 0;
      for (long delta : scan.enqueuedKeyDeltas()) {
        key += delta;
        if (optionalKeys.remove(key)) {
          foundOptional.addRecord(key);
        }
      }
    }

    for (Event.RangeExpected range : ranges) {
      RangeDigests.Digest actual = found.getDigest(range.slice().index());
      RangeDigests.Digest optional = foundOptional.getDigest(range.slice().index());
      RangeDigests.Digest expected =
          new RangeDigests.Digest(
              range.digest().recordCount() + optional.recordCount(),
              range.digest().checksum() + optional.checksum());
      if (actual.equals(expected)) {
        findings.addCount("checksummed." + range.dataset(), actual.recordCount());
      } else {
        findings.addViolation(
            range.hasMessages() && actual.recordCount() > expected.recordCount()
                ? Promise.P3
                : Promise.P2,
            range.timeMicros(),
            () ->
                "sliceIndex=%d of dataset=%s has %s; expected %s"
                    .formatted(range.slice().index(), range.dataset(), actual, expected));
      }
    }
  }
}
