package io.phasegate.store.conformance;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.EntryAddress;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillEntryRequest;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.InvalidateEntryRequest;
import io.phasegate.protocol.ReadEntryRequest;
import io.phasegate.protocol.ReadEntryResponse;
import io.phasegate.protocol.WriteEntryRequest;
import io.phasegate.protocol.WriteEntryResponse;
import io.phasegate.protocol.WriteOrder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The contract of {@link CacheStore}, checked on the replica of shard 0. */
public abstract class CacheConformance extends FencedStoreConformance {
  private static final EntryAddress ADDRESS =
      EntryAddress.newBuilder().setFormat(FORMAT).setKey("key").build();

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
    WriteEntryRequest.Builder request =
        WriteEntryRequest.newBuilder()
            .setHeader(createHeader(epoch))
            .setAddress(ADDRESS.toBuilder().setKey(key))
            .setEntry(CacheEntry.newBuilder().setRevision(1).setEnvelope(envelope));
    return getStore()
        .writeEntry(request.build())
        .thenCompose(
            response ->
                getStore()
                    .writeEntry(
                        request
                            .setToken(response.getToken())
                            .setOrder(addMicros(response.getPreviousOrder(), 1))
                            .build()));
  }

  @Test
  void returnsFilledEntryOnlyToReaderOfItsVersion() {
    raiseFence(2, 1, 1, 2);
    fillEntry(readEntry().getToken(), 7);
    assertThat(readEntry().getEntry()).isEqualTo(createEntry(7).setTableBacked(true).build());
    assertThat(awaitResult(sendRead(2, 2)).hasEntry()).isFalse();
    assertFailure(sendRead(1, 1), ErrorCode.STALE_EPOCH);
    assertThat(countRecords()).isEmpty();
    assertThat(countVersions(0).getRecomputableCountsMap()).containsOnlyKeys(1);
  }

  @Test
  void refusesFillWithTokenFromBeforeInvalidation() {
    raiseFence(2, 1, 1);
    FillToken token = readEntry().getToken();
    invalidateEntry();
    fillEntry(token, 7);
    assertThat(readEntry().hasEntry()).isFalse();
    fillEntry(readEntry().getToken(), 8);
    fillEntry(token, 9);
    assertThat(readRevision()).isEqualTo(8);
  }

  @Test
  void keepsHigherRevisionOfConcurrentFills() {
    raiseFence(2, 1, 1);
    FillToken token = readEntry().getToken();
    fillEntry(token, 8);
    fillEntry(token, 7);
    assertThat(readRevision()).isEqualTo(8);
  }

  @Test
  @Tag("C1")
  void refusesTokenFromBeforeRestart() {
    raiseFence(2, 1, 1);
    FillToken token = readEntry().getToken();
    fillEntry(token, 7);
    restartReplica();
    fillEntry(token, 7);
    assertThat(applyWrite(createWrite(token, 8))).isFalse();
    assertThat(readEntry().hasEntry()).isFalse();
    assertFailure(sendRead(1, 1), ErrorCode.STALE_EPOCH);
  }

  @Test
  void fencesDeleteButNotInvalidation() {
    raiseFence(2, 1, 1);
    fillEntry(readEntry().getToken(), 7);
    assertFailure(
        getStore().writeEntry(createDelete().setHeader(createHeader(1)).build()),
        ErrorCode.STALE_EPOCH);
    assertThat(readRevision()).isEqualTo(7);
    invalidateEntry();
    assertThat(readEntry().hasEntry()).isFalse();
  }

  @Test
  @Tag("C4")
  void refusesDelayedWriteAfterDeleteOrLaterWrite() {
    raiseFence(2, 1, 1);
    WriteEntryRequest.Builder delayed = createWrite(readEntry().getToken(), 7);
    assertThat(applyWrite(createWrite(readEntry().getToken(), 8))).isTrue();
    assertThat(applyWrite(delayed.setOrder(addMicros(delayed.getOrder(), 1000)))).isFalse();
    assertThat(applyWrite(delayed.setOrderConfirmed(true))).isFalse();
    assertThat(readRevision()).isEqualTo(8);
    delayed = createWrite(readEntry().getToken(), 9);
    assertThat(applyWrite(createDelete())).isTrue();
    assertThat(applyWrite(delayed.setOrder(addMicros(delayed.getOrder(), 1000)))).isFalse();
    assertThat(applyWrite(delayed.setOrderConfirmed(true))).isFalse();
    assertThat(readEntry().hasEntry()).isFalse();
  }

  @Test
  void supersedesWriteOnlyByConcurrentWrite() {
    raiseFence(2, 1, 1);
    WriteEntryRequest.Builder loser = createWrite(readEntry().getToken(), 7);
    WriteEntryRequest.Builder winner =
        createWrite(readEntry().getToken(), 8).setOrder(addMicros(loser.getOrder(), 1));
    assertThat(applyWrite(winner)).isTrue();
    assertThat(applyWrite(winner)).isTrue();
    assertThat(applyWrite(loser.setToken(readEntry().getToken()))).isFalse();
    assertThat(applyWrite(createWrite(readEntry().getToken(), 9).setOrder(winner.getOrder())))
        .isFalse();
    assertThat(applyWrite(createDelete().setOrder(loser.getOrder()))).isFalse();
    assertThat(applyWrite(loser.setOrderConfirmed(true))).isTrue();
    assertThat(readRevision()).isEqualTo(8);
    assertThat(readEntry().getOrder()).isEqualTo(winner.getOrder());
  }

  @Test
  void keepsOrderOfKeyAfterExpiryDeleteAndRestart() {
    raiseFence(2, 1, 1);
    WriteEntryRequest.Builder write = createWrite(readEntry().getToken(), 7).setTtlMillis(50);
    assertThat(applyWrite(write)).isTrue();
    advanceTime(Duration.ofMillis(200));
    assertKeyOrderIsAtLeast(write.getOrder());
    WriteEntryRequest.Builder delete = createDelete();
    assertThat(applyWrite(delete)).isTrue();
    assertKeyOrderIsAtLeast(delete.getOrder());
    restartReplica();
    assertKeyOrderIsAtLeast(delete.getOrder());
    assertThat(applyWrite(write.setToken(readEntry().getToken()).setOrderConfirmed(true)))
        .isFalse();
  }

  @Test
  void returnsEntryThatWriterMustMerge() {
    raiseFence(2, 1, 1, 2);
    Envelope withResidual = createEnvelope(1, "1", 2);
    awaitResult(writeRecord(2, ADDRESS.getKey(), withResidual));
    WriteEntryResponse response =
        awaitResult(
            getStore()
                .writeEntry(
                    createWrite(readEntry().getToken(), 8).setMergeBelowVersion(1).build()));
    assertThat(response.getApplied()).isFalse();
    assertThat(response.getUnmergedEnvelope()).isEqualTo(withResidual);
    assertThat(applyWrite(createWrite(response.getToken(), 8))).isTrue();
    assertThat(applyWrite(createWrite(readEntry().getToken(), 9).setMergeBelowVersion(2)))
        .isFalse();
    assertThat(applyWrite(createWrite(readEntry().getToken(), 9).setMergeBelowVersion(1))).isTrue();
  }

  @Test
  void replacesEntryThatWriterCannotDecodeWithoutMerge() {
    raiseFence(2, 1, 1, 2);
    awaitResult(writeRecord(2, ADDRESS.getKey(), createEnvelope(1, "1", 2)));
    assertThat(
            applyWrite(
                createWrite(readEntry().getToken(), 8)
                    .setMergeBelowVersion(2)
                    .setReadableVersions(0, 2)))
        .isTrue();
  }

  @Test
  void expiresEntryAndStopsCountingItAfterScan() {
    raiseFence(2, 1, 1, 2);
    assertThat(applyWrite(createWrite(readEntry().getToken(), 7).setTtlMillis(50))).isTrue();
    advanceTime(Duration.ofMillis(200));
    raiseFence(3, 2, 1, 2);
    assertThat(prepareConversions(3, 2)).isEmpty();
    assertThat(countRecords()).isEmpty();
    assertThat(awaitResult(sendRead(3, 1)).hasEntry()).isFalse();
  }

  /** Reads the key of this suite from shard 0. */
  protected final CompletableFuture<ReadEntryResponse> sendRead(long epoch, int readableVersion) {
    return getStore()
        .readEntry(
            ReadEntryRequest.newBuilder()
                .setHeader(createHeader(epoch))
                .setAddress(ADDRESS)
                .addReadableVersions(readableVersion)
                .build());
  }

  private ReadEntryResponse readEntry() {
    return awaitResult(sendRead(2, 1));
  }

  private long readRevision() {
    return readEntry().getEntry().getRevision();
  }

  private void fillEntry(FillToken token, long revision) {
    awaitResult(
        getStore()
            .fillEntry(
                FillEntryRequest.newBuilder()
                    .setHeader(createHeader(2))
                    .setAddress(ADDRESS)
                    .setToken(token)
                    .setEntry(createEntry(revision).setTableBacked(true))
                    .build()));
  }

  private void invalidateEntry() {
    awaitResult(
        getStore()
            .invalidateEntry(InvalidateEntryRequest.newBuilder().setAddress(ADDRESS).build()));
  }

  private boolean applyWrite(WriteEntryRequest.Builder request) {
    return awaitResult(getStore().writeEntry(request.build())).getApplied();
  }

  private void assertKeyOrderIsAtLeast(WriteOrder expected) {
    assertThat(WriteOrders.compareOrders(readEntry().getOrder(), expected)).isNotNegative();
  }

  private static WriteOrder addMicros(WriteOrder order, long micros) {
    return order.toBuilder().setTimestampMicros(order.getTimestampMicros() + micros).build();
  }

  private WriteEntryRequest.Builder createDelete() {
    return createWrite(FillToken.getDefaultInstance(), 0).clearEntry();
  }

  /** Returns a write whose order is just above the key's. */
  private WriteEntryRequest.Builder createWrite(FillToken token, long revision) {
    return WriteEntryRequest.newBuilder()
        .setHeader(createHeader(2))
        .setAddress(ADDRESS)
        .setToken(token)
        .setOrder(addMicros(readEntry().getOrder(), 1))
        .addReadableVersions(1)
        .setEntry(createEntry(revision));
  }

  private static CacheEntry.Builder createEntry(long revision) {
    return CacheEntry.newBuilder()
        .setRevision(revision)
        .setEnvelope(createEnvelope(1, Long.toString(revision)));
  }
}
