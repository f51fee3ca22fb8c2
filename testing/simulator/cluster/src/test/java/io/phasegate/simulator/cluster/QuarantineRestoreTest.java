package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.client.Phasegate;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.membership.backfill.BackfillMethods;
import io.phasegate.internal.protocol.ListQuarantineRequest;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.QuarantineRequest;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.simulator.SimulatedDisk;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class QuarantineRestoreTest extends RecoveryFixture {
  record TextRating(String stars) {}

  record NumericRating(int stars) {}

  private static final Format<TextRating> TEXT_BUILD =
      Format.define("rating", 1, JsonCodec.of(TextRating.class));
  private static final Format<NumericRating> NUMERIC_BUILD =
      TEXT_BUILD.addVersion(
          2,
          JsonCodec.of(NumericRating.class),
          rating -> new NumericRating(Integer.parseInt(rating.stars())),
          rating -> new TextRating(Integer.toString(rating.stars())));

  QuarantineRestoreTest() {
    super(/* seed= */ 1);
  }

  @Test
  void idNamesTheSameRowAfterRestoreOfCoordinator() {
    Phasegate client =
        cluster.startApplication("old", builder -> builder.format(TEXT_BUILD)).client();
    Table<TextRating> ratings = client.getTable(TEXT_BUILD);
    for (int index = 0; index < 6; index++) {
      simulation.awaitResult(ratings.putAsync("key-" + index, new TextRating("none"))).getOrThrow();
    }
    SimulatedDisk image = createImage("coordinator");
    cluster.startApplication(
        "new", builder -> builder.buildName("new").format(NUMERIC_BUILD).backfill(true));
    Map<Long, String> expectedKeys = waitForKeysById(6);
    long deletedId = Collections.min(expectedKeys.keySet());
    simulation.awaitResult(ratings.deleteAsync(expectedKeys.remove(deletedId))).getOrThrow();

    recoverFromImage("coordinator", image);

    assertThat(waitForKeysById(5)).isEqualTo(expectedKeys);
  }

  @Test
  void repairOfCacheEntryReachesEveryReplica() {
    Phasegate client =
        cluster
            .startApplication("new", builder -> builder.format(NUMERIC_BUILD).backfill(true))
            .client();
    SimulatedApplication old =
        cluster.startApplication("old", builder -> builder.buildName("old").format(TEXT_BUILD));
    simulation
        .awaitResult(old.client().getCache(TEXT_BUILD).setAsync("key", new TextRating("none")))
        .getOrThrow();
    simulation.awaitResult(old.client().closeAsync());
    cluster.startChange("rating", 2);
    waitUntil(() -> listRecords().size() == 3);

    simulation.awaitResult(
        cluster
            .getAdmin()
            .manageQuarantine(
                QuarantineRequest.newBuilder()
                    .setAction(QuarantineRequest.Action.REPAIR)
                    .setFormat("rating")
                    .setId(listRecords().get(0).getId())
                    .setPayload(ByteString.copyFromUtf8("{\"stars\":\"4\"}"))
                    .build()));

    cluster.runUntilPhase("rating", Phase.MIGRATED);
    assertThat(simulation.awaitResult(client.getCache(NUMERIC_BUILD).getAsync("key")).getOrThrow())
        .contains(new NumericRating(4));
  }

  private Map<Long, String> waitForKeysById(int recordCount) {
    waitUntil(() -> listRecords().size() == recordCount);
    Map<Long, String> keys = new TreeMap<>();
    listRecords()
        .forEach(
            record -> keys.put(record.getId(), record.getLocator().substring(1).toStringUtf8()));
    return keys;
  }

  private List<QuarantinedRecord> listRecords() {
    return simulation
        .awaitResult(
            cluster
                .getAdmin()
                .call(
                    BackfillMethods.LIST_QUARANTINE,
                    ListQuarantineRequest.newBuilder().setFormat("rating").build()))
        .getRecordsList();
  }
}
