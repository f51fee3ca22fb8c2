package io.phasegate.store.conformance;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.OTHER_FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CommitResponse.Outcome;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListOutboxResponse;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import io.phasegate.protocol.OutboxEntry;
import io.phasegate.protocol.OutboxMessage;
import io.phasegate.protocol.PendingInvalidation;
import io.phasegate.protocol.SettledRange;
import io.phasegate.protocol.StoredMarker;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The contract of {@link TableStore}: rows, and the inbox, outbox and pending invalidations. */
public abstract class TableConformance extends TableRowConformance {
  private static final String KEY = "account";
  private static final String SOURCE = "orders/0";
  private static final CacheKey CACHE_KEY =
      CacheKey.newBuilder().setFormat(FORMAT).setKey(KEY).build();

  @Test
  void returnsStoredMarkerInsteadOfRepeatingStep() {
    raiseFence(1, 1, 1);
    InboxMarker marker = createMarker(5);
    assertThat(commit(createStep(5).setMarker(marker).addInvalidations(CACHE_KEY)).getOutcome())
        .isEqualTo(Outcome.COMMITTED);

    CommitResponse duplicate =
        commit(
            createStep(5)
                .setWrites(0, createPut(KEY, SECOND_VALUE).setExpectedRevision(0))
                .addOutboxMessages(createMessage(FORMAT)));
    StoredMarker expected =
        StoredMarker.newBuilder().setMarker(marker).addInvalidations(CACHE_KEY).build();
    assertThat(duplicate.getOutcome()).isEqualTo(Outcome.DUPLICATE);
    assertThat(duplicate.getStoredMarker()).isEqualTo(expected);

    assertThat(getRow(1, KEY).getEnvelope()).isEqualTo(FIRST_VALUE);
    assertThat(listPendingWork().getOutboxFormatsList()).isEmpty();

    CommitRequest.Builder secondStep = createStep(5);
    secondStep.getMarkerBuilder().getIdBuilder().setStep("credit");
    assertThat(commit(secondStep).getOutcome()).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void omitsStoredResultForStepThatExpectsNoneOrAnotherFormat() {
    raiseFence(1, 1, 1);
    commit(createStep(5));
    for (String resultFormat : List.of("", "other")) {
      CommitRequest.Builder repeated = createStep(5).clearReadableResultVersions();
      repeated.getMarkerBuilder().clearResult().setResultFormat(resultFormat);

      assertThat(commit(repeated).getStoredMarker().getMarker())
          .isEqualTo(createStep(5).getMarkerBuilder().clearResult().build());
    }
  }

  @Test
  void refusesStepsOfFencedDeliveryAndListsItsCommittedSteps() {
    raiseFence(1, 1, 1);
    commit(createStep(5).setDeliveryCount(1));
    CommitRequest.Builder credit = createStep(5);
    credit.getMarkerBuilder().getIdBuilder().setStep("credit");

    assertThat(fenceDeliveries(5, 3).getCommittedStepsList()).containsExactly("debit");
    assertThat(fenceDeliveries(5, 3).getCommittedStepsList()).containsExactly("debit");
    assertThat(fenceDeliveries(5, 2).getSuperseded()).isTrue();
    assertThat(commit(credit.setDeliveryCount(2)).getOutcome()).isEqualTo(Outcome.SETTLED);
    assertThat(commit(credit.setDeliveryCount(3)).getOutcome()).isEqualTo(Outcome.COMMITTED);
    assertThat(commit(createStep(6).setDeliveryCount(1)).getOutcome()).isEqualTo(Outcome.COMMITTED);
    advanceWatermark(7);
    assertThat(listPendingWork().getInboxSourcesList()).isEmpty();
  }

  @Test
  void storesNoMarkerAfterConflict() {
    raiseFence(1, 1, 1);
    assertThat(
            commit(
                    createStep(5)
                        .setWrites(0, createDelete(KEY).setExpectedRevision(9))
                        .addInvalidations(CACHE_KEY))
                .getOutcome())
        .isEqualTo(Outcome.CONFLICT);
    assertThat(fenceDeliveries(5, 2)).isEqualTo(FenceDeliveriesResponse.getDefaultInstance());
    assertThat(listPendingWork().getInvalidationsList()).isEmpty();
  }

  @Test
  void removesSettledMarkersAndKeepsThatOfDeadLetter() {
    raiseFence(1, 1, 1);
    for (long sequence = 1; sequence < 600; sequence++) {
      commit(createStep(sequence).clearWrites());
    }
    assertThat(advanceWatermark(600, 3L)).isEqualTo(598);
    // An older watermark that arrives late makes no message unsettled again.
    assertThat(advanceWatermark(10, 3L, 4L)).isZero();
    assertThat(listRecords(1)).hasSize(1);
    assertThat(listPendingWork().getInboxSourcesList()).containsExactly(SOURCE);
    assertThat(commit(createStep(3)).getOutcome()).isEqualTo(Outcome.DUPLICATE);
    assertThat(commit(createStep(4)).getOutcome()).isEqualTo(Outcome.SETTLED);
    assertThat(fenceDeliveries(599, 2).getSuperseded()).isTrue();

    assertThat(advanceWatermark(600)).isEqualTo(1);
    assertThat(countRecords()).isEmpty();
    assertThat(listPendingWork().getInboxSourcesList()).isEmpty();
    assertThat(commit(createStep(600)).getOutcome()).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void removesExactlyTheMarkersOfRangesThatArriveInAnyOrder() {
    raiseFence(1, 1, 1);
    int sequenceCount = 100;
    LongStream.range(1, sequenceCount)
        .forEach(sequence -> commit(createStep(sequence).clearWrites()));
    Random random = new Random(1);
    BitSet settled = new BitSet();
    for (int round = 0; round < 40; round++) {
      int start = 1 + random.nextInt(sequenceCount - 1);
      int end = Math.min(sequenceCount, start + 1 + random.nextInt(6));
      int previousCount = settled.cardinality();
      settled.set(start, end);

      assertThat(
              sendWatermark(
                  InboxWatermark.newBuilder()
                      .addRanges(SettledRange.newBuilder().setStart(start).setEnd(end))))
          .isEqualTo(settled.cardinality() - previousCount);
    }
    for (int sequence = 1; sequence < sequenceCount; sequence++) {
      assertThat(commit(createStep(sequence)).getOutcome())
          .isEqualTo(settled.get(sequence) ? Outcome.SETTLED : Outcome.DUPLICATE);
    }
  }

  @Test
  void mergesTwoRangesOfOneRequestThatTouchOneStoredRange() {
    raiseFence(1, 1, 1);
    SettledRange.Builder range = SettledRange.newBuilder();
    sendWatermark(InboxWatermark.newBuilder().addRanges(range.setStart(5).setEnd(10)));

    sendWatermark(
        InboxWatermark.newBuilder()
            .addRanges(range.setStart(3).setEnd(5))
            .addRanges(range.setStart(10).setEnd(12))
            .setReadingEnd(12));

    assertThat(LongStream.range(1, 14).filter(each -> fenceDeliveries(each, 2).getSuperseded()))
        .containsExactly(3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L);
  }

  @Test
  void mergesMoreRangesThanOneRequestRemoves() {
    raiseFence(1, 1, 1);
    List<Long> marked = List.of(1L, 1_501L, 2_999L);
    marked.forEach(sequence -> commit(createStep(sequence).clearWrites()));
    assertThat(
            advanceWatermark(
                3_000,
                LongStream.range(0, 1_500).mapToObj(index -> 2 * index + 1).toArray(Long[]::new)))
        .isZero();

    assertThat(advanceWatermark(3_000)).isEqualTo(marked.size());
    assertThat(marked)
        .allMatch(sequence -> commit(createStep(sequence)).getOutcome() == Outcome.SETTLED);
  }

  @Test
  void countsAndConvertsStoredResultsAndOutboxMessages() {
    raiseFence(1, 1, 1);
    commit(createStep(5).clearWrites().addOutboxMessages(createMessage(FORMAT)));
    raiseFence(3, 2, 1, 2);
    assertThat(countRecords()).containsOnlyKeys(1);
    assertFailure(repeatStep(3, 5, 2), ErrorCode.UNREADABLE_VERSION);
    assertFailure(listOutbox(3, 2), ErrorCode.UNREADABLE_VERSION);

    assertThat(sendConversions(prepareConversions(3, 2))).isEqualTo(2);
    Envelope converted = FIRST_VALUE.toBuilder().setVersion(2).build();
    assertThat(countRecords()).containsOnlyKeys(2);
    assertThat(awaitResult(repeatStep(3, 5, 2)).getStoredMarker().getMarker().getResult())
        .isEqualTo(converted);
    assertThat(awaitResult(listOutbox(3, 2)).getEntriesList())
        .extracting(OutboxEntry::getMessage)
        .containsExactly(createMessage(FORMAT).setEnvelope(converted).build());
  }

  @Test
  void listsOutboxOfEachFormatInOrderUntilCompleted() {
    raiseFence(1, 1, 1);
    long first =
        commit(
                createStep(1)
                    .addOutboxMessages(createMessage(FORMAT))
                    .addOutboxMessages(createMessage(OTHER_FORMAT)))
            .getFirstOutboxSequence();
    long second =
        commit(createStep(2).addOutboxMessages(createMessage(FORMAT))).getFirstOutboxSequence();
    assertThat(listPendingWork().getOutboxFormatsList())
        .containsExactlyInAnyOrder(FORMAT, OTHER_FORMAT);
    assertThat(awaitResult(listOutbox(1, 1)).getEntriesList())
        .extracting(OutboxEntry::getSequence)
        .containsExactly(first, second);

    completeWork(
        CompletePendingWorkRequest.newBuilder().setOutboxFormat(FORMAT).addOutboxSequences(second));
    assertThat(awaitResult(listOutbox(1, 1)).getCompletedBelow()).isEqualTo(first);
    completeWork(
        CompletePendingWorkRequest.newBuilder()
            .setOutboxFormat(FORMAT)
            .addAllOutboxSequences(List.of(first, second)));
    ListOutboxResponse drained = awaitResult(listOutbox(1, 1));
    assertThat(drained.getEntriesList()).isEmpty();
    assertThat(drained.getCompletedBelow()).isGreaterThan(second);
    assertThat(listPendingWork().getOutboxFormatsList()).containsExactly(OTHER_FORMAT);
    assertThat(
            commit(createStep(3).addOutboxMessages(createMessage(FORMAT))).getFirstOutboxSequence())
        .isGreaterThanOrEqualTo(drained.getCompletedBelow());
  }

  @Test
  void listsInvalidationUntilCompleted() {
    raiseFence(1, 1, 1);
    long firstId = commit(createStep(1).addInvalidations(CACHE_KEY)).getRevision();
    long idLimit = listPendingWork().getNextInvalidationId();
    long secondId = commit(createStep(2).addInvalidations(CACHE_KEY)).getRevision();
    assertThat(
            awaitResult(
                    getStore()
                        .listPendingWork(
                            createWorkListing().setInvalidationIdLimit(idLimit).build()))
                .getInvalidationsList())
        .containsExactly(
            PendingInvalidation.newBuilder().setId(firstId).addKeys(CACHE_KEY).build());

    completeWork(CompletePendingWorkRequest.newBuilder().addInvalidationIds(firstId));
    assertThat(listPendingWork().getInvalidationsList())
        .extracting(PendingInvalidation::getId)
        .containsExactly(secondId);
  }

  @Test
  void endsListingOfInvalidationsAtSizeLimit() {
    raiseFence(1, 1, 1);
    CacheKey longKey = CACHE_KEY.toBuilder().setKey("k".repeat(1000)).build();
    List<CacheKey> keys =
        Collections.nCopies(Limits.MAX_LISTED_INVALIDATION_BYTES * 6 / 10_000, longKey);
    for (int sequence = 1; sequence <= 3; sequence++) {
      commit(createStep(sequence).addAllInvalidations(keys));
    }

    assertThat(listPendingWork().getInvalidationsCount()).isEqualTo(2);
  }

  private static InboxMarker createMarker(long sequence) {
    return InboxMarker.newBuilder()
        .setId(InboxMarkerId.newBuilder().setSource(SOURCE).setSequence(sequence).setStep("debit"))
        .setResultFormat(FORMAT)
        .setResult(FIRST_VALUE)
        .build();
  }

  private static OutboxMessage.Builder createMessage(String format) {
    return OutboxMessage.newBuilder()
        .setFormat(format)
        .setQueue("emails")
        .setDelayMillis(250)
        .setEnvelope(FIRST_VALUE);
  }

  private CommitRequest.Builder createStep(long sequence) {
    return createCommit(getStore(), 1, createPut(KEY, FIRST_VALUE))
        .setMarker(createMarker(sequence));
  }

  private FenceDeliveriesResponse fenceDeliveries(long sequence, int deliveryCount) {
    return awaitResult(
        getStore()
            .fenceDeliveries(
                FenceDeliveriesRequest.newBuilder()
                    .setHeader(createHeader(1))
                    .setShard(getStore().getShard(KEY))
                    .setSource(SOURCE)
                    .setSequence(sequence)
                    .setDeliveryCount(deliveryCount)
                    .build()));
  }

  private CompletableFuture<CommitResponse> repeatStep(
      long epoch, long sequence, int readableVersion) {
    return getStore()
        .commit(
            CommitRequest.newBuilder()
                .setHeader(createHeader(epoch))
                .setShard(getStore().getShard(KEY))
                .setMarker(
                    InboxMarker.newBuilder()
                        .setId(createMarker(sequence).getId())
                        .setResultFormat(FORMAT))
                .addReadableResultVersions(readableVersion)
                .build());
  }

  private CompletableFuture<ListOutboxResponse> listOutbox(long epoch, int readableVersion) {
    return getStore()
        .listOutbox(
            ListOutboxRequest.newBuilder()
                .setHeader(createHeader(epoch))
                .setShard(getStore().getShard(KEY))
                .setFormat(FORMAT)
                .addReadableVersions(readableVersion)
                .setMaxCount(100)
                .build());
  }

  private ListPendingWorkRequest.Builder createWorkListing() {
    return ListPendingWorkRequest.newBuilder()
        .setShard(getStore().getShard(KEY))
        .setMaxInvalidationCount(100);
  }

  private ListPendingWorkResponse listPendingWork() {
    return awaitResult(getStore().listPendingWork(createWorkListing().build()));
  }

  private void completeWork(CompletePendingWorkRequest.Builder request) {
    awaitResult(getStore().completePendingWork(request.setShard(getStore().getShard(KEY)).build()));
  }

  /** Returns the number of removed markers. */
  private int advanceWatermark(long settledBelow, Long... unsettledSequences) {
    return sendWatermark(
        InboxWatermark.newBuilder()
            .setSettledBelow(settledBelow)
            .addAllUnsettledSequences(List.of(unsettledSequences)));
  }

  private int sendWatermark(InboxWatermark.Builder watermark) {
    AdvanceWatermarksRequest request =
        AdvanceWatermarksRequest.newBuilder()
            .setShard(getStore().getShard(KEY))
            .addWatermarks(watermark.setSource(SOURCE))
            .build();
    int removedCount = 0;
    AdvanceWatermarksResponse response;
    do {
      response = awaitResult(getStore().advanceWatermarks(request));
      removedCount += response.getRemovedMarkerCount();
    } while (response.getTruncated());
    return removedCount;
  }
}
