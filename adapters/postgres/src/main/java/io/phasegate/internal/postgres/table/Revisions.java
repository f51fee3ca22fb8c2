package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.FencedSession;
import io.phasegate.internal.protocol.ClusterVersion;
import io.phasegate.protocol.RowWrite;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Allocates the revision of a transaction after locking its keys, so that the revisions of a key
 * rise in commit order. The locks are advisory because an absent row cannot be locked.
 */
public final class Revisions {
  /** The revision that this transaction has allocated. Triggers also advance the sequence. */
  public static final Sql CURRENT = Sql.of("current_setting('phasegate.revision')::bigint");

  /** The default of max_locks_per_transaction. A larger commit takes no advisory key locks. */
  private static final int MAX_KEY_LOCK_COUNT = 64;

  // The high 32 bits of lock IDs, which separate them from an application's advisory locks.
  private static final long FORMAT_LOCK_PREFIX = 0x5047_4654L << Integer.SIZE;
  private static final long KEY_LOCK_PREFIX = 0x5047_4B59L << Integer.SIZE;
  private static final long BATCH_LOCK_PREFIX = 0x5047_4254L << Integer.SIZE;

  private record KeyLock(long keyId, long batchId) {
    KeyLock(RowWrite write) {
      this(
          computeKeyLockId(write.getFormat(), write.getKey()),
          BATCH_LOCK_PREFIX | computeChecksum(write.getFormat()));
    }
  }

  private Revisions() {}

  public static long computeKeyLockId(String format, String key) {
    return KEY_LOCK_PREFIX | computeChecksum(format + "/" + key);
  }

  /** Locks the keys of {@code writes}. After the commit, the result holds the revision. */
  public static List<Long> addKeyAllocation(FencedSession session, List<RowWrite> writes) {
    Pipeline pipeline = session.pipeline();
    List<String> formats = writes.stream().map(RowWrite::getFormat).toList();
    boolean isLarge = writes.size() > MAX_KEY_LOCK_COUNT;
    if (isLarge && !pipeline.isNested()) {
      return addFormatAllocation(session, formats.stream());
    }
    pipeline.addStatement(
        Sql.of(
            "SELECT pg_advisory_xact_lock_shared(unnest($1))",
            bindLockIds(FORMAT_LOCK_PREFIX, formats.stream())));
    if (isLarge) {
      // An application's transaction can be long, so it must not lock the other keys.
      pipeline.addStatement(
          Sql.of(
              "SELECT phasegate.start_large_batch(unnest($1))",
              bindLockIds(BATCH_LOCK_PREFIX, formats.stream())));
    } else if (pipeline.isNested()) {
      pipeline.addStatement(Sql.of("SELECT phasegate.count_key_locks($1)", writes.size()));
    }
    List<KeyLock> locks =
        writes.stream().map(KeyLock::new).sorted(Comparator.comparingLong(KeyLock::keyId)).toList();
    pipeline.addStatement(
        Sql.of(
            "SELECT phasegate.lock_keys($1, $2)",
            Sql.bindLongs(locks.stream().map(KeyLock::keyId).toList()),
            Sql.bindLongs(locks.stream().map(KeyLock::batchId).toList())));
    return addNextRevision(session);
  }

  /** Locks every key of {@code formats}. After the commit, the result holds the revision. */
  static List<Long> addFormatAllocation(FencedSession session, Stream<String> formats) {
    session
        .pipeline()
        .addStatement(
            Sql.of(
                "SELECT pg_advisory_xact_lock(unnest($1))",
                bindLockIds(FORMAT_LOCK_PREFIX, formats)));
    return addNextRevision(session);
  }

  /** Replaces the transaction's revision. After the commit, the result holds the new one. */
  static List<Long> addNextRevision(FencedSession session) {
    return session
        .pipeline()
        .addQuery(
            Sql.of(
                "SELECT set_config('phasegate.revision', $1::text, true)::bigint",
                createAllocation(session)),
            row -> row.getLong(1));
  }

  /** Returns the expression for a new revision. It keeps an application's {@code lastval()}. */
  static Sql createAllocation(FencedSession session) {
    return Sql.of(
        session.pipeline().isNested()
                && ClusterVersion.POSTGRES_KEY_FUNCTIONS.isActive(session.catalog().getFence())
            ? "phasegate.allocate_revision()"
            : "nextval('phasegate.revisions')");
  }

  /** Unlike {@code String.hashCode}, it is rarely equal for similar short keys. */
  private static long computeChecksum(String name) {
    CRC32C checksum = new CRC32C();
    checksum.update(name.getBytes(StandardCharsets.UTF_8));
    return checksum.getValue();
  }

  /** Sorts the IDs, so that two transactions cannot deadlock. */
  private static Sql bindLockIds(long prefix, Stream<String> names) {
    return Sql.bindLongs(
        names.map(name -> prefix | computeChecksum(name)).distinct().sorted().toList());
  }
}
