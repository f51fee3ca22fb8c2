package io.phasegate.store.conformance;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.CacheStore;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryCommand.Kind;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.WriteOrder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The contract of {@link CacheStore}, checked on the replica of shard 0. */
public abstract class CacheConformance extends FencedStoreConformance {
  private static final String KEY = "key";

  @Override
  protected abstract CacheStore getStore();

  /** Restarts the replica of shard 0, and returns once it has its fence again. */
  protected abstract void restartReplica();

  /** Returns after {@code duration} has passed on the replica's clock. */
  protected abstract void advanceTime(Duration duration);

  @Override
  protected boolean isDurable() {
    return false;
  }

  @Override
  protected CompletableFuture<?> writeRecord(long epoch, String key, Envelope envelope) {
    EntryCommand.Builder command =
        createCommand(Kind.SET)
            .setHeader(createHeader(epoch))
            .setKey(ByteString.copyFromUtf8(key))
            .setRevision(1)
            .setEnvelope(envelope);
    return sendCommand(command.clone().setKind(Kind.RESERVE).setPriority(1))
        .thenCompose(reply -> sendCommand(command.setOrder(reply.getReservedOrder())));
  }

  @Test
  void keepsMergedWritesAndExclusiveSequencesThroughConversion() {
    raiseFence(2, 1, 1, 2);
    ByteString mergedWrites = ByteString.copyFromUtf8("history");
    long foreignSequence = reserveOrder(-5, 1).getReservedOrder().getSequence();
    WriteOrder order = reserveOrder(1, 2).getReservedOrder();
    applyWrite(
        createEntryCommand(Kind.SET, 7)
            .setOrder(order)
            .setMergedWrites(mergedWrites)
            .setTtlMillis(1_000_000));
    awaitResult(
        sendCommand(
            createEntryCommand(Kind.CONVERT, 7)
                .setExpectedVersion(1)
                .setEnvelope(createEnvelope(1, "converted"))));

    for (Kind kind : List.of(Kind.READ, Kind.RESERVE)) {
      EntryReply reply =
          awaitResult(sendCommand(createCommand(kind).setMergeBelowVersion(Integer.MAX_VALUE)));
      assertThat(reply.getEnvelope()).isEqualTo(createEnvelope(1, "converted").toByteString());
      assertThat(reply.getMergedWrites()).isEqualTo(mergedWrites);
      assertThat(reply.getWriterVersion()).isEqualTo(1);
      assertThat(reply.getExclusiveSequenceCount())
          .isEqualTo(order.getSequence() - foreignSequence);
      assertThat(reply.getTtlMillis()).isBetween(1L, 1_000_000L);
    }
  }

  @Test
  void returnsFilledEntryOnlyToReaderOfItsVersion() {
    raiseFence(2, 1, 1, 2);
    fillEntry(requestToken(), 7);
    assertThat(readEntry().toBuilder().clearOrder().build())
        .isEqualTo(
            EntryReply.newBuilder()
                .setRevision(7)
                .setEnvelope(createEnvelope(1, "7").toByteString())
                .setTableBacked(true)
                .build());
    assertThat(awaitResult(sendRead(2, 2)).getEnvelope()).isEmpty();
    assertThat(awaitResult(sendRead(2, 2)).getRevision()).isZero();
    assertFailure(sendRead(1, 1), ErrorCode.STALE_EPOCH);
    assertThat(countRecords()).isEmpty();
    assertThat(countVersions(0).getRecomputableCountsMap()).containsOnlyKeys(1);
  }

  @Test
  void refusesFillWithTokenFromBeforeInvalidation() {
    raiseFence(2, 1, 1);
    FillToken token = requestToken();
    invalidateEntry();
    fillEntry(token, 7);
    assertThat(readRevision()).isZero();
    fillEntry(requestToken(), 8);
    fillEntry(token, 9);
    assertThat(readRevision()).isEqualTo(8);
  }

  @Test
  void keepsNoOlderRowAfterInvalidationThatCarriesRow() {
    raiseFence(2, 1, 1);
    FillToken token = requestToken();
    fillEntry(token, 7);
    awaitResult(sendCommand(createEntryCommand(Kind.INVALIDATE, 9)));
    awaitResult(sendCommand(createEntryCommand(Kind.INVALIDATE, 8)));
    fillEntry(token, 10);
    assertThat(readRevision()).isIn(0L, 9L);
    awaitResult(sendCommand(createEntryCommand(Kind.INVALIDATE, 12).setHeader(createHeader(1))));
    assertThat(readRevision()).isZero();
    awaitResult(sendCommand(createEntryCommand(Kind.INVALIDATE, 11)));
    assertThat(readRevision()).isZero();
  }

  @Test
  void convertsByCommandOnlyEntryOfExpectedRevisionAndVersion() {
    raiseFence(2, 1, 1, 2);
    assertThat(applyWrite(createSet(7))).isTrue();
    raiseFence(3, 2, 1, 2);
    Envelope converted = createEnvelope(2, "converted");
    EntryCommand command =
        createCommand(Kind.CONVERT)
            .setHeader(createHeader(3))
            .setRevision(7)
            .setExpectedVersion(1)
            .setEnvelope(converted)
            .build();

    assertFailure(
        sendCommand(command.toBuilder().setHeader(createHeader(2))), ErrorCode.STALE_EPOCH);
    awaitResult(sendCommand(command.toBuilder().setRevision(6)));
    awaitResult(sendCommand(command.toBuilder().setExpectedVersion(2)));
    assertThat(countRecords()).containsOnlyKeys(1);

    awaitResult(sendCommand(command.toBuilder()));
    EntryReply entry = awaitResult(sendRead(3, 2));
    assertThat(entry.getEnvelope()).isEqualTo(converted.toByteString());
    assertThat(entry.getRevision()).isEqualTo(7);
  }

  @Test
  void keepsHigherRevisionOfConcurrentFills() {
    raiseFence(2, 1, 1);
    FillToken token = requestToken();
    fillEntry(token, 8);
    fillEntry(token, 7);
    assertThat(readRevision()).isEqualTo(8);
  }

  @Test
  void refusesTokenFromBeforeRestart() {
    raiseFence(2, 1, 1);
    FillToken token = requestToken();
    fillEntry(token, 7);
    EntryCommand.Builder write = createSet(8);
    restartReplica();
    fillEntry(token, 7);
    assertThat(applyWrite(write)).isFalse();
    assertThat(readRevision()).isZero();
    assertFailure(sendRead(1, 1), ErrorCode.STALE_EPOCH);
  }

  @Test
  void fencesDeleteButNotInvalidation() {
    raiseFence(2, 1, 1);
    fillEntry(requestToken(), 7);
    assertFailure(sendCommand(createDelete().setHeader(createHeader(1))), ErrorCode.STALE_EPOCH);
    assertThat(readRevision()).isEqualTo(7);
    invalidateEntry();
    assertThat(readRevision()).isZero();
  }

  @Test
  void runsOtherCommandsOfBatchWithStaleCommand() {
    raiseFence(2, 1, 1);
    EntryBatchResponse response =
        awaitResult(sendBatch(createSet(7).setHeader(createHeader(1)), createSet(8)));
    assertThat(response.getReplies(0).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(response.getReplies(1).getApplied()).isTrue();
    assertThat(readRevision()).isEqualTo(8);
  }

  @Test
  void ignoresDelayedWriteAfterDeleteOrLaterWrite() {
    raiseFence(2, 1, 1);
    EntryCommand.Builder delayed = createSet(9);
    assertThat(applyWrite(createSet(8))).isTrue();
    assertThat(applyWrite(delayed)).isTrue();
    assertThat(readRevision()).isEqualTo(8);

    delayed = createSet(10);
    assertThat(applyWrite(createDelete())).isTrue();
    assertThat(applyWrite(delayed)).isFalse();
    assertThat(readRevision()).isZero();
  }

  @Test
  void storesTombstoneThatCountsAndScansOmit() {
    raiseFence(2, 1, 1, 2);
    assertThat(applyWrite(createSet(7))).isTrue();
    ByteString mergedWrites = ByteString.copyFromUtf8("history");
    EntryCommand.Builder delete =
        createDelete().setRevision(8).setMergedWrites(mergedWrites).setTtlMillis(1_000_000);
    assertThat(applyWrite(delete)).isTrue();
    raiseFence(3, 2, 1, 2);

    assertThat(prepareConversions(3, 2)).isEmpty();
    assertThat(countRecords()).isEmpty();
    EntryReply tombstone =
        awaitResult(
            sendCommand(
                createCommand(Kind.RESERVE)
                    .setHeader(createHeader(3))
                    .addReadableVersions(EntryBatches.TOMBSTONE_VERSION)));
    assertThat(tombstone.getDeleted()).isTrue();
    assertThat(tombstone.getRevision()).isEqualTo(8);
    assertThat(tombstone.getOrder()).isEqualTo(delete.getOrder());
    assertThat(tombstone.getMergedWrites()).isEqualTo(mergedWrites);
    assertThat(awaitResult(sendRead(3, 2)).getRevision()).isZero();
  }

  @Test
  void replacesTombstoneByFill() {
    raiseFence(2, 1, 1);
    assertThat(applyWrite(createDelete().setRevision(8).setTtlMillis(1_000_000))).isTrue();
    fillEntry(requestToken(), 7);
    assertThat(readRevision()).isEqualTo(7);
  }

  @Test
  void refusesWriteThatReservationRevoked() {
    raiseFence(2, 1, 1);
    EntryCommand.Builder revoked = createSet(7);
    EntryCommand.Builder later = createSet(8);
    awaitResult(
        sendCommand(
            createCommand(Kind.RESERVE).setRevokedSequence(revoked.getOrder().getSequence())));
    assertThat(applyWrite(revoked)).isFalse();
    assertThat(applyWrite(later)).isTrue();
  }

  @Test
  void reservesOrderAboveEveryReservedOrWrittenOne() {
    raiseFence(2, 1, 1);
    WriteOrder unused = createSet(7).getOrder();
    assertThat(WriteOrders.compareOrders(createSet(8).getOrder(), unused)).isPositive();

    WriteOrder written = unused.toBuilder().setSequence(1_800_000_000_000_000L).build();
    assertThat(applyWrite(createSet(9).setOrder(written))).isTrue();
    assertThat(createSet(10).getOrder().getSequence()).isEqualTo(written.getSequence() + 1);
  }

  @Test
  void refusesWriteBelowReservationOfOtherWriterVersion() {
    raiseFence(2, 1, 1, 2);
    EntryCommand.Builder applied = createSet(7);
    assertThat(reserveOrder(2, 1).getApplied()).isFalse();
    assertThat(applyWrite(applied)).isTrue();

    EntryCommand.Builder preempted = createSet(8);
    EntryReply reservation = reserveOrder(2, 2);
    assertThat(reservation.getApplied()).isTrue();
    assertThat(reservation.getRevision()).isEqualTo(7);
    assertThat(reservation.getWriterVersion()).isEqualTo(1);
    assertThat(applyWrite(preempted)).isFalse();
    assertThat(reserveOrder(1, 3).getApplied()).isTrue();
    assertThat(applyWrite(preempted)).isFalse();
    assertThat(applyWrite(applied)).isTrue();
  }

  @Test
  void keepsHigherRevisionOfWritesWithOneOrder() {
    raiseFence(2, 1, 1);
    EntryCommand.Builder write = createSet(8);
    for (long revision : List.of(8L, 9L, 7L)) {
      assertThat(applyWrite(write.setRevision(revision))).isTrue();
    }
    assertThat(readRevision()).isEqualTo(9);
  }

  @Test
  void keepsOrderOfKeyAfterExpiryDeleteAndRestart() {
    raiseFence(2, 1, 1);
    EntryCommand.Builder write = createSet(7).setTtlMillis(50);
    assertThat(applyWrite(write)).isTrue();
    advanceTime(Duration.ofMillis(200));
    assertKeyOrderIsAtLeast(write.getOrder());
    EntryCommand.Builder delete = createDelete();
    assertThat(applyWrite(delete)).isTrue();
    assertKeyOrderIsAtLeast(delete.getOrder());
    restartReplica();
    assertKeyOrderIsAtLeast(delete.getOrder());
    assertThat(applyWrite(write)).isFalse();
  }

  @Test
  void returnsEntryThatWriterMustMerge() {
    raiseFence(2, 1, 1, 2);
    Envelope withResidual = createEnvelope(1, "1", 2);
    awaitResult(writeRecord(2, KEY, withResidual));
    assertThat(requestEntryToMerge(1, 1)).isEqualTo(withResidual.toByteString());
    assertThat(applyWrite(createSet(8))).isTrue();
    assertThat(requestEntryToMerge(2, 1)).isEqualTo(createEnvelope(1, "8").toByteString());
    assertThat(requestEntryToMerge(1, 1)).isEmpty();
  }

  @Test
  void replacesEntryThatWriterCannotDecodeWithoutMerge() {
    raiseFence(2, 1, 1, 2);
    awaitResult(writeRecord(2, KEY, createEnvelope(1, "1", 2)));
    assertThat(requestEntryToMerge(2, 2)).isEmpty();
    assertThat(applyWrite(createSet(8).setReadableVersions(0, 2))).isTrue();
  }

  @Test
  void expiresEntryAndStopsCountingItAfterScan() {
    raiseFence(2, 1, 1, 2);
    assertThat(applyWrite(createSet(7).setTtlMillis(50))).isTrue();
    advanceTime(Duration.ofMillis(200));
    raiseFence(3, 2, 1, 2);
    assertThat(prepareConversions(3, 2)).isEmpty();
    assertThat(countRecords()).isEmpty();
    assertThat(awaitResult(sendRead(3, 1)).getRevision()).isZero();
  }

  /** Returns a command of epoch 2 for the key of this suite. */
  protected static EntryCommand.Builder createCommand(Kind kind) {
    return EntryCommand.newBuilder()
        .setKind(kind)
        .setHeader(createHeader(2))
        .setFormat(FORMAT)
        .setKey(ByteString.copyFromUtf8(KEY))
        .setWriterVersion(1)
        .addReadableVersions(1);
  }

  protected final CompletableFuture<EntryReply> sendCommand(EntryCommand.Builder command) {
    return sendBatch(command).thenApply(EntryBatches::getOnlyReply);
  }

  /** Reads the key of this suite from shard 0. */
  protected final CompletableFuture<EntryReply> sendRead(long epoch, int readableVersion) {
    return sendCommand(
        createCommand(Kind.READ)
            .setHeader(createHeader(epoch))
            .setReadableVersions(0, readableVersion));
  }

  private CompletableFuture<EntryBatchResponse> sendBatch(EntryCommand.Builder... commands) {
    EntryBatch.Builder batch = EntryBatch.newBuilder();
    List.of(commands).forEach(batch::addCommands);
    return getStore().runBatch(batch.build());
  }

  private FillToken requestToken() {
    return awaitResult(sendBatch(createCommand(Kind.READ))).getToken();
  }

  private EntryReply readEntry() {
    return awaitResult(sendRead(2, 1));
  }

  private long readRevision() {
    return readEntry().getRevision();
  }

  private void fillEntry(FillToken token, long revision) {
    awaitResult(sendCommand(createEntryCommand(Kind.FILL, revision).addTokens(token)));
  }

  private void invalidateEntry() {
    awaitResult(sendCommand(createCommand(Kind.INVALIDATE).clearHeader()));
  }

  private boolean applyWrite(EntryCommand.Builder command) {
    return awaitResult(sendCommand(command)).getApplied();
  }

  private EntryReply reserveOrder(int writerVersion, int priority) {
    return awaitResult(
        sendCommand(
            createCommand(Kind.RESERVE).setWriterVersion(writerVersion).setPriority(priority)));
  }

  private ByteString requestEntryToMerge(int mergeBelowVersion, int readableVersion) {
    return awaitResult(
            sendCommand(
                createCommand(Kind.RESERVE)
                    .setMergeBelowVersion(mergeBelowVersion)
                    .setReadableVersions(0, readableVersion)))
        .getEnvelope();
  }

  private void assertKeyOrderIsAtLeast(WriteOrder expected) {
    assertThat(WriteOrders.compareOrders(readEntry().getOrder(), expected)).isNotNegative();
  }

  private EntryCommand.Builder createSet(long revision) {
    return createEntryCommand(Kind.SET, revision).setOrder(reserveOrder(1, 1).getReservedOrder());
  }

  private EntryCommand.Builder createDelete() {
    return createCommand(Kind.DELETE)
        .setWriterVersion(0)
        .setOrder(reserveOrder(0, 2).getReservedOrder());
  }

  private static EntryCommand.Builder createEntryCommand(Kind kind, long revision) {
    return createCommand(kind)
        .setRevision(revision)
        .setEnvelope(createEnvelope(1, Long.toString(revision)));
  }
}
