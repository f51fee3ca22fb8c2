package io.phasegate.internal.client.backfill;

import java.util.concurrent.TimeUnit;

/**
 * Sizes the pages of a named job by the speed of its function, because a lease reports progress
 * only after a page. The first page has one row. Thread-safe.
 */
final class JobPageSize {
  /** Each row is a commit of its own, so this bounds the commits in flight. */
  private static final int MAX_PAGE_BYTES = 4096;

  private static final long TARGET_PAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private int maxBytes = 1;
  private boolean isLastPageDone;

  synchronized int getMaxBytes() {
    return maxBytes;
  }

  /** After a page of rows that are all done, the next one probably needs no call either. */
  synchronized int getScanBytes() {
    return isLastPageDone ? MAX_PAGE_BYTES : maxBytes;
  }

  synchronized void recordPage(boolean isDone) {
    isLastPageDone = isDone;
  }

  /** Grows the page by at most this row, and shrinks it at once after a slow call. */
  synchronized void recordCall(int rowBytes, long elapsedNanos) {
    long fittingBytes = rowBytes * TARGET_PAGE_NANOS / Math.max(1, elapsedNanos);
    maxBytes =
        (int) Math.max(1, Math.min(fittingBytes, Math.min(MAX_PAGE_BYTES, maxBytes + rowBytes)));
  }
}
