package io.phasegate.store.conformance;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.OTHER_FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createKeys;
import static io.phasegate.store.conformance.TableFixtures.createLoads;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.store.TableStore;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CommitResponse.Outcome;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.RowWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The part of {@link TableConformance} that covers rows. */
public abstract class TableRowConformance extends FencedStoreConformance {
  static final Envelope FIRST_VALUE = createEnvelope(1, "1");
  static final Envelope SECOND_VALUE = createEnvelope(1, "2");

  @Override
  protected abstract TableStore getStore();

  @Override
  protected final CompletableFuture<CommitResponse> writeRecord(
      long epoch, String key, Envelope envelope) {
    return getStore().commit(createCommit(getStore(), epoch, createPut(key, envelope)).build());
  }

  protected final CommitResponse commit(CommitRequest.Builder request) {
    return awaitResult(getStore().commit(request.build()));
  }

  protected final CommitResponse commit(long epoch, RowWrite.Builder write) {
    return commit(createCommit(getStore(), epoch, write));
  }

  protected final GetRowResponse getRow(long epoch, String key) {
    return awaitResult(getStore().getRow(createGet(epoch, key).build()));
  }

  @Test
  void neverReusesRevisionAfterDelete() {
    raiseFence(1, 1, 1);
    long firstRevision = commit(1, createPut("a", FIRST_VALUE)).getRevision();
    assertThat(getRow(1, "a").getRevision()).isEqualTo(firstRevision).isPositive();
    commit(1, createDelete("a"));
    assertThat(getRow(1, "a")).isEqualTo(GetRowResponse.getDefaultInstance());
    assertThat(countRecords()).isEmpty();
    assertThat(commit(1, createPut("a", SECOND_VALUE).setExpectedRevision(0)).getRevision())
        .isGreaterThan(firstRevision);
    assertThat(commit(1, createDelete("a").setExpectedRevision(firstRevision)).getOutcome())
        .isEqualTo(Outcome.CONFLICT);
    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(SECOND_VALUE);
  }

  @Test
  void skipsTheRevisionsOfCombinedWrites() {
    raiseFence(1, 1, 1);
    long revision = commit(1, createPut("a", FIRST_VALUE)).getRevision();
    for (int skippedCount : List.of(1, 255, 0)) {
      long previousRevision = revision;
      revision =
          commit(
                  createCommit(getStore(), 1, createPut("a", SECOND_VALUE))
                      .setSkippedRevisionCount(skippedCount))
              .getRevision();
      assertThat(getRow(1, "a").getRevision())
          .isEqualTo(revision)
          .isGreaterThan(previousRevision + skippedCount);
    }
  }

  @Test
  void replacesOnlyRowsWhoseVersionsAreAllListed() {
    raiseFence(1, 1, 1, 2);
    assertThat(
            commit(1, createPut("a", createEnvelope(1, "1", 2)).addReplaceableVersions(3))
                .getOutcome())
        .isEqualTo(Outcome.COMMITTED);
    for (int version : List.of(1, 2)) {
      assertThat(
              commit(1, createPut("a", SECOND_VALUE).addReplaceableVersions(version)).getOutcome())
          .isEqualTo(Outcome.CONFLICT);
    }
    assertThat(
            commit(1, createPut("a", SECOND_VALUE).addAllReplaceableVersions(List.of(1, 2)))
                .getOutcome())
        .isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void commitsAllFormatsOrNone() {
    raiseFence(1, 1, 1);
    CommitRequest.Builder request =
        createCommit(getStore(), 1, createPut("a", FIRST_VALUE))
            .addWrites(createPut("a", SECOND_VALUE).setFormat(OTHER_FORMAT).setExpectedRevision(9));
    CommitResponse conflict = commit(request);
    assertThat(conflict.getOutcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(conflict.getConflictIndex()).isEqualTo(1);
    assertThat(getRow(1, "a").hasEnvelope()).isFalse();

    request.getWritesBuilder(1).setExpectedRevision(0);
    assertThat(commit(request).getOutcome()).isEqualTo(Outcome.COMMITTED);
    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(FIRST_VALUE);
    assertThat(
            awaitResult(getStore().getRow(createGet(1, "a").setFormat(OTHER_FORMAT).build()))
                .getEnvelope())
        .isEqualTo(SECOND_VALUE);
  }

  @Test
  void refusesStaleReadAndDelete() {
    raiseFence(1, 1, 1);
    commit(1, createPut("a", FIRST_VALUE));
    raiseFence(2, 1, 1, 2);
    assertFailure(getStore().getRow(createGet(1, "a").build()), ErrorCode.STALE_EPOCH);
    assertFailure(
        getStore().commit(createCommit(getStore(), 1, createDelete("a")).build()),
        ErrorCode.STALE_EPOCH);
    assertFailure(
        getStore().commit(createCommit(getStore(), 2, createDelete("a")).clearHeader().build()),
        ErrorCode.STALE_EPOCH);
    assertThat(getRow(2, "a").getEnvelope()).isEqualTo(FIRST_VALUE);
  }

  @Test
  void refusesReadOfVersionThatCallerCannotDecode() {
    raiseFence(1, 1, 1);
    commit(1, createPut("a", FIRST_VALUE));
    assertFailure(
        getStore().getRow(createGet(1, "a").clearReadableVersions().addReadableVersions(2).build()),
        ErrorCode.UNREADABLE_VERSION);
    assertFailure(
        getStore()
            .listRows(createListing(getStore().getShard("a")).setReadableVersions(0, 2).build()),
        ErrorCode.UNREADABLE_VERSION);
  }

  @Test
  void refusesInvalidCommitsAndKeepsServing() {
    raiseFence(1, 1, 1);
    assertFailure(writeRecord(1, "", FIRST_VALUE), ErrorCode.INVALID_ARGUMENT);
    assertFailure(
        writeRecord(1, "k".repeat(Limits.MAX_KEY_BYTES + 1), FIRST_VALUE),
        ErrorCode.LIMIT_EXCEEDED);
    assertFailure(
        writeRecord(1, "a", createEnvelope(1, "1".repeat(Limits.MAX_ENVELOPE_BYTES))),
        ErrorCode.LIMIT_EXCEEDED);
    assertFailure(
        getStore()
            .commit(
                createCommit(getStore(), 1, createPut("a", FIRST_VALUE).setFormat("absent"))
                    .build()),
        ErrorCode.UNKNOWN_FORMAT);
    assertFailure(
        getStore()
            .commit(
                createCommit(getStore(), 1, createPut("a", FIRST_VALUE))
                    .addWrites(createDelete("a"))
                    .build()),
        ErrorCode.INVALID_ARGUMENT);
    assertThat(countRecords()).isEmpty();
    assertThat(commit(1, createPut("a", FIRST_VALUE)).getOutcome()).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void loadsOnlyAbsentRowsAndListsAll() {
    raiseFence(1, 1, 1);
    commit(1, createPut("key-5", SECOND_VALUE));
    assertThat(loadRows(createKeys(300), FIRST_VALUE)).isEqualTo(299);
    List<Row> rows = new ArrayList<>();
    for (int shard = 0; shard < getStore().getShardCount(); shard++) {
      ListRowsRequest.Builder request = createListing(shard);
      do {
        ListRowsResponse page = awaitResult(getStore().listRows(request.build()));
        rows.addAll(page.getRowsList());
        request.setPageToken(page.getNextPageToken());
      } while (!request.getPageToken().isEmpty());
    }
    assertThat(rows).extracting(Row::getKey).containsExactlyInAnyOrderElementsOf(createKeys(300));
    assertThat(rows)
        .filteredOn(row -> !row.getEnvelope().equals(FIRST_VALUE))
        .extracting(Row::getKey)
        .containsExactly("key-5");
    raiseFence(2, 1, 1, 2);
    assertFailure(
        getStore().loadRows(createLoads(getStore(), 1, List.of("late"), FIRST_VALUE).get(0)),
        ErrorCode.STALE_EPOCH);
  }

  @Test
  void convertsWithoutOverwritingUpdatesOrRestoringDeletedRows() {
    raiseFence(1, 1, 1);
    loadRows(createKeys(300), createEnvelope(1, "1".repeat(200)));
    raiseFence(3, 2, 1, 2);
    List<ConvertRequest> conversions = prepareConversions(3, 2);
    Envelope update = createEnvelope(2, "2");
    commit(3, createPut("key-7", update));
    commit(3, createDelete("key-8"));
    for (String key : createKeys(20)) {
      commit(3, createPut(key + "-inserted", update));
    }
    long unconvertedRevision = getRow(3, "key-9").getRevision();

    assertThat(sendConversions(conversions)).isEqualTo(298);
    assertThat(countRecords()).containsOnlyKeys(2);
    assertThat(listRecords(3)).hasSize(319);
    assertThat(getRow(3, "key-7").getEnvelope()).isEqualTo(update);
    assertThat(getRow(3, "key-8").hasEnvelope()).isFalse();
    assertThat(
            commit(3, createPut("key-9", update).setExpectedRevision(unconvertedRevision))
                .getOutcome())
        .isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void keepsRowsThatConversionOmitsOrNeverScanned() {
    raiseFence(1, 1, 1);
    loadRows(createKeys(300), createEnvelope(1, "1".repeat(200)));
    raiseFence(2, 1, 1, 2);
    List<ConvertRequest> conversions = prepareConversions(3, 2);
    conversions.set(0, conversions.get(0).toBuilder().removeRecords(1).build());
    commit(2, createPut("key-250-inserted", FIRST_VALUE));

    assertThat(sendConversions(conversions)).isEqualTo(299);
    assertThat(sendConversions(prepareConversions(3, 2))).isEqualTo(2);
    assertThat(listRecords(3)).hasSize(301);
  }

  private int loadRows(List<String> keys, Envelope envelope) {
    return createLoads(getStore(), 1, keys, envelope).stream()
        .mapToInt(request -> awaitResult(getStore().loadRows(request)).getInsertedCount())
        .sum();
  }

  private static ListRowsRequest.Builder createListing(int shard) {
    return ListRowsRequest.newBuilder()
        .setHeader(createHeader(1))
        .setShard(shard)
        .setFormat(FORMAT)
        .addReadableVersions(1)
        .setMaxBytes(512);
  }
}
