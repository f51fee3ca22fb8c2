package io.phasegate.harness.application;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.TableStore;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.Row;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Sends the bulk requests that the client library has no method for. */
final class DirectRequests {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final long RETRY_DELAY_MILLIS = 100;

  /** Receives the rows of a page that was requested at {@code invokedMicros}. */
  interface PageVisitor {
    void visitPage(List<Row> rows, long invokedMicros);
  }

  private DirectRequests() {}

  /** Visits each page of {@code shard} while the store reads the next one. */
  static void listRows(
      Session session,
      TableStore table,
      int shard,
      Format<?> format,
      int pageBytes,
      PageVisitor visitor) {
    ListRowsRequest.Builder request =
        ListRowsRequest.newBuilder()
            .setShard(shard)
            .setFormat(format.getName())
            .addAllReadableVersions(format.getVersions())
            .setMaxBytes(pageBytes);
    Runnable visitPreviousPage = () -> {};
    do {
      long invokedMicros = session.recorder().clock.getMicros();
      CompletableFuture<ListRowsResponse> response =
          sendRequest(session, header -> table.listRows(request.setHeader(header).build()));
      visitPreviousPage.run();
      ListRowsResponse page = response.join();
      visitPreviousPage = () -> visitor.visitPage(page.getRowsList(), invokedMicros);
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    visitPreviousPage.run();
  }

  /**
   * Sends an idempotent request with the session's current header. It is repeated if the store is
   * overloaded, or if another process raised the epoch by registering a format.
   */
  static <R> CompletableFuture<R> sendRequest(
      Session session, Function<RequestHeader, CompletableFuture<R>> request) {
    return sendAttempt(session, request, 1);
  }

  private static <R> CompletableFuture<R> sendAttempt(
      Session session, Function<RequestHeader, CompletableFuture<R>> request, int attemptCount) {
    return request
        .apply(session.createHeader(session.client().getState()))
        .exceptionallyComposeAsync(
            error -> {
              PhasegateException failure = PhasegateException.from(error);
              if (attemptCount == MAX_ATTEMPT_COUNT
                  || !(failure.isRetryable() || failure.getCode() == ErrorCode.STALE_EPOCH)) {
                throw failure;
              }
              return sendAttempt(session, request, attemptCount + 1);
            },
            CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS));
  }
}
