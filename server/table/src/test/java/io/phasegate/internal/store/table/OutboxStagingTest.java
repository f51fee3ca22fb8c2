package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.store.replicated.ShardLogic;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConverterIdentity;
import io.phasegate.protocol.OutboxMessage;
import io.phasegate.protocol.RecordPage;
import io.phasegate.protocol.RecordSelection;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.protocol.VersionLayout;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A staged outbox entry would keep its old version, and so wait for the contract. */
class OutboxStagingTest extends SimulatedTableFixture {
  private static final StagingTarget TARGET =
      StagingTarget.newBuilder()
          .setSourceVersion(1)
          .addConverters(
              VersionLayout.newBuilder()
                  .setVersion(2)
                  .setConverter(ConverterIdentity.newBuilder().setSourceVersion(1)))
          .build();

  private int shard;

  /** As in release 0.2.0. */
  private boolean freezesOutbox;

  private ShardLogic decorateLogic(ShardLogic logic) {
    return (ShardLogic)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ShardLogic.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(logic, arguments);
              return freezesOutbox && method.getName().equals("findUnstageableRange")
                  ? Optional.empty()
                  : result;
            });
  }

  @BeforeEach
  void writeRow() {
    table = SimulatedTable.startWithLogic(this::decorateLogic);
    raiseFence(1, 1, 1);
    shard = table.driver.getShard("a");
    awaitResult(
        table.driver.commit(
            createCommit(table.driver, 1, createPut("a", createEnvelope(1, "row"))).build()));
  }

  @Test
  void beginsNoStagedCopyOfOutboxEntry() {
    commitFollowUp();

    beginStaging();

    assertThat(countVersions(shard).hasStaging()).isFalse();
  }

  @Test
  void refreshFreezesNoOutboxEntry() {
    beginStaging();
    stageRecords();
    commitFollowUp();

    stageRecords();

    assertThat(countVersions(shard).getStaging().getFrozenRecordCount()).isEqualTo(1);
  }

  @Test
  void discardsCopyOfEarlierReleaseThatHasFrozenOutboxEntry() {
    freezesOutbox = true;
    commitFollowUp();
    beginStaging();
    assertThat(countVersions(shard).getStaging().getTarget()).isEqualTo(TARGET);
    freezesOutbox = false;

    assertThat(countVersions(shard).getStaging().getTarget()).isNotEqualTo(TARGET);
    beginStaging();

    assertThat(countVersions(shard).hasStaging()).isFalse();
  }

  private void commitFollowUp() {
    awaitResult(
        table.driver.commit(
            createCommit(table.driver, 1, createDelete("{a}absent"))
                .addOutboxMessages(
                    OutboxMessage.newBuilder()
                        .setFormat(FORMAT)
                        .setQueue("mail")
                        .setEnvelope(createEnvelope(1, "follow-up")))
                .build()));
  }

  private void beginStaging() {
    awaitResult(
        table.driver.setStaging(
            SetStagingRequest.newBuilder()
                .setShard(shard)
                .setFormat(FORMAT)
                .setTarget(TARGET)
                .build()));
  }

  private void stageRecords() {
    ScanResponse scan =
        awaitResult(
            table.driver.scanRecords(
                createScan(1, shard, 2).setSelection(RecordSelection.UNSTAGED_RECORDS).build()));
    RecordPage.Builder staged = RecordPage.newBuilder();
    scan.getRecordsList()
        .forEach(
            record ->
                staged.addRecords(record.toBuilder().setEnvelope(createEnvelope(2, "converted"))));
    assertThat(staged.getRecordsCount()).isEqualTo(1);
    awaitResult(
        table.driver.convertRecords(
            ConvertRequest.newBuilder()
                .setHeader(createHeader(1))
                .setShard(shard)
                .setFormat(FORMAT)
                .setScanToken(scan.getScanToken())
                .setStagingTarget(TARGET)
                .setStagedRecords(staged.build().toByteString())
                .build()));
  }
}
