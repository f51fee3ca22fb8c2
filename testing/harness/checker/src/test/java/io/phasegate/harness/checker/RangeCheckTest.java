package io.phasegate.harness.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.RangeDigests;
import io.phasegate.harness.spec.KeySlice;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slice 1 of 2 holds the odd keys. Two shards hold them, among keys of the other slice. */
class RangeCheckTest {
  private static final KeySlice SLICE = new KeySlice(1, 2);
  private static final long OPTIONAL_KEY = 101;

  @ParameterizedTest
  @CsvSource({
    "3 5, 0, 0",
    "3 5 101, 0, 0",
    "3, 1, 0",
    "3 101, 1, 0",
    "3 3, 1, 0",
    "3 5 5, 0, 1",
    "3 5 101 101, 0, 1",
    "3 5 103, 0, 1"
  })
  void findsLostAndRepeatedMessages(
      String secondShardKeys, long expectedP2Count, long expectedP3Count) {
    Findings findings =
        checkEvents(
            new Event.RangeExpected(
                0,
                "orders",
                true,
                SLICE,
                scanMessages("1 3 5").digests().get(1),
                List.of(OPTIONAL_KEY)),
            scanMessages("0 1 2"),
            scanMessages(secondShardKeys));

    assertThat(findings.violationCounts())
        .containsEntry(Promise.P2, expectedP2Count)
        .containsEntry(Promise.P3, expectedP3Count);
  }

  @ParameterizedTest
  @CsvSource({"7, 1, 1", "1, 1, 0", "7, 0, 0", "1, 7, 0"})
  void findsRowWithFieldsOfAnotherWrite(
      long firstWriteId, long secondWriteId, long expectedMatchCount) {
    RangeDigests expected = new RangeDigests(2);
    expected.addRecord(3, 7, 1);
    RangeDigests found = new RangeDigests(2);
    found.addRecord(3, firstWriteId, secondWriteId);

    Findings findings =
        checkEvents(
            new Event.RangeExpected(0, "listings", false, SLICE, expected.getDigest(1), List.of()),
            new Event.ShardScanned(0, "listings", found.listDigests(), List.of()));

    assertThat(findings.getCount("checksummed.listings")).isEqualTo(expectedMatchCount);
    assertThat(findings.violationCounts()).containsEntry(Promise.P2, 1 - expectedMatchCount);
  }

  private static Event.ShardScanned scanMessages(String keys) {
    RangeDigests digests = new RangeDigests(2);
    List<Long> deltas = new ArrayList<>();
    long previousKey = 0;
    for (String text : keys.split(" ", -1)) {
      long key = Long.parseLong(text);
      digests.addRecord(key);
      deltas.add(key - previousKey);
      previousKey = key;
    }
    return new Event.ShardScanned(0, "orders", digests.listDigests(), deltas);
  }

  private static Findings checkEvents(Event... events) {
    Findings findings = new Findings();
    RangeCheck.checkRanges(new Timeline(List.of(events)), findings);
    return findings;
  }
}
