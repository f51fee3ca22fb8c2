package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.RowWrite;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Lets a conditional write of a hot row succeed after repeated conflicts. Its next read reserves
 * the key, which delays the other commits of that key until its own, or for at most 250 ms. No lock
 * is held in between, and the write keeps its condition. Thread-safe.
 */
public final class KeyReservations {
  /** Below this count, a backoff costs less than a reservation. */
  public static final int MIN_CONFLICT_COUNT = 4;

  private static final int MAX_KEY_COUNT = 10_000;

  private final long ownerId;

  /** The conflicts of this store since its last conditional write of each key, by lock ID. */
  private final Map<Long, Integer> conflictCounts = new ConcurrentHashMap<>();

  KeyReservations(long ownerId) {
    this.ownerId = ownerId;
  }

  /** Reserves the key of {@code request} if needed, before {@code pipeline} reads its row. */
  void prepareRead(Pipeline pipeline, GetRowRequest request) throws SQLException {
    long lockId = Revisions.computeKeyLockId(request.getFormat(), request.getKey());
    if (conflictCounts.getOrDefault(lockId, 0) < MIN_CONFLICT_COUNT) {
      return;
    }
    pipeline.addSetting("synchronous_commit", "off");
    Sql reservation = Sql.of("SELECT phasegate.reserve_key($1, $2)", lockId, ownerId);
    if (pipeline.commitQuery(reservation, row -> row.getBoolean(1)).get(0)) {
      // No write need follow this read, so each reservation requires another conflict.
      conflictCounts.put(lockId, MIN_CONFLICT_COUNT - 1);
      // Waits for the commits that began before the reservation.
      pipeline.addStatement(Sql.of("SELECT pg_advisory_xact_lock_shared($1)", lockId));
    }
  }

  /** Makes the commit of {@code request} end its own reservations, and wait for the others. */
  void prepareCommit(Pipeline pipeline, CommitRequest request) {
    List<RowWrite> writes = request.getWritesList();
    pipeline.addStatement(
        Sql.of(
            "SELECT phasegate.pass_reservations($1, $2, $3)",
            Sql.bindLongs(listLockIds(writes.stream())),
            Sql.bindLongs(listLockIds(writes.stream().filter(RowWrite::hasExpectedRevision))),
            ownerId));
  }

  void recordOutcome(CommitRequest request, CommitResponse response) {
    if (response.getOutcome() == CommitResponse.Outcome.CONFLICT) {
      if (conflictCounts.size() >= MAX_KEY_COUNT) {
        conflictCounts.clear();
      }
      RowWrite write = request.getWrites(response.getConflictIndex());
      conflictCounts.merge(
          Revisions.computeKeyLockId(write.getFormat(), write.getKey()), 1, Integer::sum);
    } else if (!conflictCounts.isEmpty()) {
      listLockIds(request.getWritesList().stream().filter(RowWrite::hasExpectedRevision))
          .forEach(conflictCounts::remove);
    }
  }

  private static List<Long> listLockIds(Stream<RowWrite> writes) {
    return writes
        .map(write -> Revisions.computeKeyLockId(write.getFormat(), write.getKey()))
        .toList();
  }
}
