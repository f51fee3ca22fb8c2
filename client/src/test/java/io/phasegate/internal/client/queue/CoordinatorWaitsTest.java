package io.phasegate.internal.client.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CoordinatorWaitsTest {
  private static final AwaitMessagesRequest REQUEST =
      AwaitMessagesRequest.newBuilder().setTimeoutMillis(5_000).build();
  private static final AwaitMessagesResponse CROWDED =
      AwaitMessagesResponse.newBuilder().setWaiterCount(1_499).build();

  private final List<CompletableFuture<AwaitMessagesResponse>> coordinatorCalls = new ArrayList<>();
  private final List<Integer> storeTimeouts = new ArrayList<>();
  private final MessageWaits waits =
      new CoordinatorWaits(
          request -> {
            coordinatorCalls.add(new CompletableFuture<>());
            return coordinatorCalls.get(coordinatorCalls.size() - 1);
          },
          request -> {
            storeTimeouts.add(request.getTimeoutMillis());
            return CompletableFuture.completedFuture(AwaitMessagesResponse.getDefaultInstance());
          });

  @Test
  void queriesStoreOnlyWhileCoordinatorFails() {
    CompletableFuture<AwaitMessagesResponse> answered = waits.awaitMessages(REQUEST);
    coordinatorCalls.get(0).complete(CROWDED);
    assertThat(answered).isCompletedWithValue(CROWDED);
    assertThat(storeTimeouts).isEmpty();

    CompletableFuture<AwaitMessagesResponse> failed = waits.awaitMessages(REQUEST);
    coordinatorCalls.get(1).completeExceptionally(new PhasegateException(ErrorCode.TIMEOUT, ""));
    assertThat(failed).isCompletedWithValue(CROWDED);
    // These share one probe, and do not wait for it.
    assertThat(waits.awaitMessages(REQUEST)).isCompletedWithValue(CROWDED);
    assertThat(waits.awaitMessages(REQUEST)).isCompletedWithValue(CROWDED);
    assertThat(coordinatorCalls).hasSize(3);

    coordinatorCalls.get(2).complete(AwaitMessagesResponse.getDefaultInstance());
    assertThat(waits.awaitMessages(REQUEST)).isNotDone();
    assertThat(storeTimeouts).containsExactly(0, 0, 0);
  }
}
