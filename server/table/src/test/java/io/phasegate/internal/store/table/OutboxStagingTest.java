package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.spi.ScannedPages;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConverterIdentity;
import io.phasegate.protocol.OutboxMessage;
import io.phasegate.protocol.RecordPage;
import io.phasegate.protocol.RecordSelection;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.protocol.VersionLayout;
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

  @BeforeEach
  void writeRow() {
    table = SimulatedTable.startInMemory(1);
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
    ScannedPages.parsePages(scan)
        .getRecordsList()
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
