package io.phasegate.store.conformance;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createConversion;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.CheckFenceRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.UnregisteredProcess;
import io.phasegate.protocol.VersionLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The contract of {@link FencedStore}. Payloads are JSON scalars, so a jsonb column keeps them. */
public abstract class FencedStoreConformance extends FencedStoreFixture {
  private static final Envelope OLD_RECORD = createEnvelope(1, "1");
  private static final Envelope NEW_RECORD = createEnvelope(2, "2");

  /** Stores a new record of {@link StoreFixtures#FORMAT} that blocks its version's contract. */
  protected abstract CompletableFuture<?> writeRecord(long epoch, String key, Envelope envelope);

  /** Returns false for a store that keeps no durable state, and so admits no process. */
  protected boolean isDurable() {
    return true;
  }

  @Test
  void refusesWriteBelowFenceAndReturnsFence() {
    raiseFence(2, 1, 1, 2);
    Failure failure = assertFailure(writeRecord(1, "a", OLD_RECORD), ErrorCode.STALE_EPOCH);
    assertThat(failure.getFence()).isEqualTo(createFence(2, 1, 1, 2));
    assertThat(failure.getOutcomeUnknown()).isFalse();
    assertThat(countRecords()).isEmpty();
  }

  @Test
  void checksFenceWithoutRecord() {
    assumeFalse(getStore() instanceof CacheStore, "only a table or a queue renews leases");
    raiseFence(2, 1, 1, 2);
    CheckFenceRequest.Builder request = CheckFenceRequest.newBuilder().setHeader(createHeader(2));
    awaitResult(getStore().checkFence(request.build()));
    raiseFence(3, 2, 1, 2);
    Failure failure = assertFailure(getStore().checkFence(request.build()), ErrorCode.STALE_EPOCH);
    assertThat(failure.getFence()).isEqualTo(createState(3, 2, 1, 2));
    awaitResult(getStore().checkFence(request.setHeader(createHeader(4)).build()));
  }

  @Test
  void neverLowersFence() {
    raiseFence(3, 2, 1, 2);
    raiseFence(2, 1, 1, 2);
    assertThat(countVersions(0).getFenceEpoch()).isEqualTo(3);
    assertFailure(writeRecord(2, "a", OLD_RECORD), ErrorCode.STALE_EPOCH);
  }

  @Test
  void acceptsOnlyWriteVersionAtFenceAndAnyLiveVersionAbove() {
    raiseFence(2, 1, 1, 2);
    assertFailure(writeRecord(2, "a", NEW_RECORD), ErrorCode.WRONG_VERSION);
    awaitResult(writeRecord(2, "b", OLD_RECORD));
    awaitResult(writeRecord(3, "c", NEW_RECORD));
    assertThat(countRecords()).containsOnlyKeys(1, 2);
  }

  @Test
  void reportsLaggingForVersionThatFenceLacks() {
    raiseFence(1, 1, 1);
    assertFailure(writeRecord(3, "a", NEW_RECORD), ErrorCode.LAGGING);
    assertThat(countRecords()).isEmpty();
  }

  @Test
  void refusesScanBelowFence() {
    raiseFence(2, 1, 1, 2);
    assertFailure(getStore().scanRecords(createScan(1, 0, 2).build()), ErrorCode.STALE_EPOCH);
  }

  @Test
  void keepsRecordsThroughUpgradeRollbackAndSecondUpgrade() {
    raiseFence(1, 1, 1);
    writeOldRecords(150);
    List<ScannedRecord> original = listRecords(1);
    long epoch = 2;
    for (int version : List.of(2, 1, 2)) {
      raiseFence(++epoch, version, 1, 2);
      assertThat(sendConversions(prepareConversions(epoch, version))).isEqualTo(original.size());
      assertThat(countRecords()).containsOnlyKeys(version);
      assertThat(prepareConversions(epoch, version)).isEmpty();
      assertThat(listRecords(epoch))
          .containsExactlyInAnyOrderElementsOf(
              original.stream()
                  .map(
                      record ->
                          record.toBuilder()
                              .setEnvelope(record.getEnvelope().toBuilder().setVersion(version))
                              .build())
                  .toList());
    }
  }

  @Test
  void skipsRecordsOfRepeatedConversion() {
    raiseFence(1, 1, 1);
    writeOldRecords(100);
    raiseFence(3, 2, 1, 2);
    List<ConvertRequest> conversions = prepareConversions(3, 2);
    assertThat(sendConversions(conversions)).isGreaterThanOrEqualTo(100);
    assertThat(sendConversions(conversions)).isZero();
    assertThat(countRecords()).containsOnlyKeys(2);
  }

  @Test
  void refusesConversionSentAfterRollbackContract() {
    raiseFence(1, 1, 1);
    writeOldRecords(1);
    raiseFence(3, 2, 1, 2);
    ConvertRequest delayed = prepareConversions(3, 2).get(0);
    raiseFence(5, 1, 1);
    assertFailure(getStore().convertRecords(delayed), ErrorCode.STALE_EPOCH);
    assertFailure(
        getStore().convertRecords(delayed.toBuilder().setHeader(createHeader(5)).build()),
        ErrorCode.WRONG_VERSION);
    assertThat(countRecords()).containsOnlyKeys(1);
  }

  @Test
  void countsAndSelectsResidualsOfContractedVersion() {
    raiseFence(4, 2, 2);
    awaitResult(writeRecord(4, "a", createEnvelope(2, "1", 1)));
    awaitResult(writeRecord(4, "b", createEnvelope(2, "2", 3)));
    assertThat(countResiduals()).containsOnlyKeys(1, 3);
    assertThat(prepareConversions(4, 2)).isEmpty();
    scanShards(
        createScan(4, 0, 2).setMinResidualVersion(2),
        (scan, page) -> sendConversions(List.of(createConversion(scan, page))));
    assertThat(countResiduals()).containsOnlyKeys(3);
    assertThat(listRecords(4))
        .extracting(ScannedRecord::getEnvelope)
        .containsOnly(createEnvelope(2, "1"), createEnvelope(2, "2", 3));
  }

  @Test
  void splitsRangeIntoPartsThatCoverEachRecordOnce() {
    raiseFence(1, 1, 1);
    writeOldRecords(60);
    List<ScannedRecord> scanned = new ArrayList<>();
    for (int shard = 0; shard < getStore().getShardCount(); shard++) {
      SplitRangeRequest request =
          SplitRangeRequest.newBuilder()
              .setShard(shard)
              .setFormat(FORMAT)
              .setMaxRangeCount(4)
              .build();
      List<LocatorRange> ranges = awaitResult(getStore().splitRange(request)).getRangesList();
      assertThat(ranges).hasSizeBetween(1, 4);
      for (LocatorRange range : ranges) {
        scanRange(
            createScan(1, shard, 2).setRange(range).build(),
            (scan, page) -> scanned.addAll(page.getRecordsList()));
      }
    }
    assertThat(scanned)
        .hasSizeGreaterThanOrEqualTo(60)
        .containsExactlyInAnyOrderElementsOf(listRecords(1));
  }

  @Test
  void replacesAndDiscardsRecordOnlyAtExpectedRevision() {
    raiseFence(1, 1, 1);
    awaitResult(writeRecord(1, "a", OLD_RECORD));
    raiseFence(3, 2, 1, 2);
    ConvertRequest location = prepareConversions(3, 2).get(0);
    InspectRecordRequest inspection =
        InspectRecordRequest.newBuilder()
            .setShard(location.getShard())
            .setFormat(FORMAT)
            .setLocator(location.getRecords(0).getLocator())
            .build();
    ScannedRecord original = awaitResult(getStore().inspectRecord(inspection)).getRecord();
    assertThat(original.getEnvelope()).isEqualTo(OLD_RECORD);

    RepairRecordRequest.Builder repair =
        RepairRecordRequest.newBuilder()
            .setHeader(createHeader(2))
            .setShard(location.getShard())
            .setFormat(FORMAT)
            .setLocator(inspection.getLocator())
            .setExpectedRevision(original.getRevision())
            .setReplacement(NEW_RECORD);
    assertFailure(getStore().repairRecord(repair.build()), ErrorCode.STALE_EPOCH);
    repair.setHeader(createHeader(3));
    assertFailure(
        getStore()
            .repairRecord(repair.clone().setExpectedRevision(original.getRevision() + 1).build()),
        ErrorCode.CONFLICT);
    awaitResult(getStore().repairRecord(repair.build()));
    ScannedRecord repaired = awaitResult(getStore().inspectRecord(inspection)).getRecord();
    assertThat(repaired.getEnvelope()).isEqualTo(NEW_RECORD);

    awaitResult(
        getStore()
            .repairRecord(
                repair.clearReplacement().setExpectedRevision(repaired.getRevision()).build()));
    assertThat(awaitResult(getStore().inspectRecord(inspection)).hasRecord()).isFalse();
  }

  @Test
  void admitsOnlyProcessesThatHandleConfirmedProposal() {
    raiseFence(1, 1, 1);
    if (!isDurable()) {
      assertFailure(admitOldBuild(11), ErrorCode.FAILED_PRECONDITION);
      return;
    }
    assertThat(awaitResult(admitOldBuild(11))).isEqualTo(createState(1, 1, 1));
    ConfirmProposalRequest.Builder proposal =
        ConfirmProposalRequest.newBuilder()
            .setProposalId(1)
            .setProposedState(createState(2, 1, 1, 2));
    assertThat(
            awaitResult(getStore().confirmProposal(proposal.build()))
                .getUnregisteredProcessesList())
        .extracting(process -> process.getIdentity().getSessionId())
        .containsExactly(11L);
    assertThat(
            awaitResult(getStore().confirmProposal(proposal.addReleasedSessionIds(11).build()))
                .getUnregisteredProcessesList())
        .isEmpty();
    assertFailure(admitOldBuild(12), ErrorCode.NOT_ADMITTED);
  }

  private CompletableFuture<FleetState> admitOldBuild(long sessionId) {
    UnregisteredProcess.Builder process =
        UnregisteredProcess.newBuilder()
            .setIdentity(MemberIdentity.newBuilder().setSessionId(sessionId))
            .addCapabilities(
                FormatCapability.newBuilder()
                    .setFormat(FORMAT)
                    .addVersions(VersionLayout.newBuilder().setVersion(1)));
    return getStore().admitProcess(AdmitProcessRequest.newBuilder().setProcess(process).build());
  }

  private void writeOldRecords(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      awaitResult(
          writeRecord(1, "key-" + index, createEnvelope(1, "\"" + index + "x".repeat(200) + "\"")));
    }
  }
}
