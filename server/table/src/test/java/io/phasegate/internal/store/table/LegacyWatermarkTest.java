package io.phasegate.internal.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.replicated.storage.Mutation;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse.Outcome;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.RequestHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A shard on which release 0.1.0 stored a watermark, and had not yet removed its markers. */
class LegacyWatermarkTest extends SimulatedTableFixture {
  private static final String SOURCE = "source";

  @Test
  void refusesItsSettledMessagesAndRemovesTheirMarkers() {
    List<KeyValueStorage> storages = new ArrayList<>();
    table =
        SimulatedTable.startOnEngine(
            1,
            (disk, directory) -> {
              KeyValueStorage storage = new MemoryStorage(disk, directory);
              storages.add(storage);
              return storage;
            });
    raiseFence(1, 1, 1);
    assertThat(commitSteps(2, 4)).containsOnly(Outcome.COMMITTED);
    byte[] name = Keys.encodeName(SOURCE);
    InboxWatermark.Builder watermark = InboxWatermark.newBuilder().setSource(SOURCE);
    byte[] stored =
        watermark.clone().setSettledBelow(4).addUnsettledSequences(2).build().toByteArray();
    storages.forEach(
        storage ->
            storage.write(
                List.of(
                    new Mutation.Put(Keys.createKey('w', name), stored),
                    new Mutation.Put(Keys.createKey('b', name), Keys.encodeLong(4)))));
    List<Outcome> expected =
        List.of(Outcome.SETTLED, Outcome.DUPLICATE, Outcome.SETTLED, Outcome.DUPLICATE);
    assertThat(commitSteps(1, 4)).isEqualTo(expected);

    AdvanceWatermarksRequest request =
        AdvanceWatermarksRequest.newBuilder().addWatermarks(watermark).build();

    assertThat(awaitResult(table.driver.advanceWatermarks(request)).getRemovedMarkerCount())
        .isEqualTo(1);
    assertThat(commitSteps(1, 4)).isEqualTo(expected);
  }

  private List<Outcome> commitSteps(long firstSequence, long lastSequence) {
    return LongStream.rangeClosed(firstSequence, lastSequence)
        .mapToObj(
            sequence ->
                InboxMarkerId.newBuilder().setSource(SOURCE).setSequence(sequence).setStep("main"))
        .map(
            id ->
                CommitRequest.newBuilder()
                    .setHeader(RequestHeader.newBuilder().setEpoch(1))
                    .setMarker(InboxMarker.newBuilder().setId(id))
                    .build())
        .map(request -> awaitResult(table.driver.commit(request)).getOutcome())
        .toList();
  }
}
