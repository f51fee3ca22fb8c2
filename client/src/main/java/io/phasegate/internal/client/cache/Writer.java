package io.phasegate.internal.client.cache;

import io.phasegate.core.runtime.Environment;

/**
 * Under which writer version a write reserves its order. Writes with the same one never conflict.
 */
sealed interface Writer {
  /**
   * The writer version of all builds that have the fields of the oldest live version, so that the
   * rollout of a lossless change causes no conflict. A build whose newest version is 1 is one.
   */
  int COMMON_VERSION = 1;

  Shared DELETE = new Shared(MergeHistory.DELETE_WRITER_VERSION);

  /** Returns the {@code writer_version} of its commands. */
  int writerVersion();

  /** Returns whether the sets of a build have {@code writerVersion}, or deletes. */
  static boolean isShared(int writerVersion) {
    return writerVersion >= 0;
  }

  private static int drawWriterVersion(Environment environment) {
    return (int) environment.nextRandomLong() | Integer.MIN_VALUE;
  }

  /**
   * Every delete, every set with {@link #COMMON_VERSION}, or the other sets of the builds whose
   * newest format version is {@code writerVersion}.
   */
  record Shared(int writerVersion) implements Writer {}

  /**
   * One contended write. No other shares its reservation, so it can merge an entry that is not
   * chosen.
   */
  record Exclusive(int writerVersion) implements Writer {
    static Exclusive create(Environment environment) {
      return new Exclusive(drawWriterVersion(environment));
    }
  }

  /** Stores the current entry again, so that it becomes {@linkplain ReadRules#isChosen chosen}. */
  record Rewrite(int writerVersion) implements Writer {
    static Rewrite create(Environment environment) {
      return new Rewrite(drawWriterVersion(environment));
    }
  }
}
