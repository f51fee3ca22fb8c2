package io.phasegate.harness.history;

/** The type of a history entry. Histories store the ordinal. */
public enum Operation {
  TABLE_READ,
  TABLE_WRITE,
  TABLE_DELETE,
  /** A read of a row through the cache. */
  CACHED_READ,
  /** A read of a cache-only entry. */
  CACHE_READ,
  CACHE_WRITE,
  CACHE_DELETE,
  ENQUEUE,
  /** The delivery of a message to its handler. As traffic, its rate is an upper limit. */
  CONSUME,

  // The remaining types cannot be requested as traffic.

  /** A write with an old epoch that bypasses the client library. */
  STALE_WRITE,
  /** A completed bulk load of all keys of the slice below the entry's key. */
  LOAD,
  /** A backfill batch. The entry's key is the number of converted records. */
  CONVERT,
  /** Like {@link #CONVERT}, for a batch of a staged copy. */
  STAGE,
  /** A queue was emptied, except for as many dead letters as the entry's value. */
  DRAIN,
  /** A read of how often a message's effect was applied, which is the entry's value. */
  EFFECT_READ,
  /** The key of this and the following types is the index of the session in its process. */
  SESSION_OPEN,
  SESSION_ADOPT,
  SESSION_CLOSE
}
