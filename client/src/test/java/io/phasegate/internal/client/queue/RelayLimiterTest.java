package io.phasegate.internal.client.queue;

import static io.phasegate.internal.client.queue.RelayLimiter.MAX_PENDING_COUNT;
import static io.phasegate.internal.client.queue.RelayLimiter.MAX_RUNNING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RelayLimiterTest {
  private final RelayLimiter limiter = new RelayLimiter(Runnable::run);
  private final List<CompletableFuture<Void>> startedRelays = new ArrayList<>();

  @Test
  void startsWaitingRelayWhenAnotherEnds() {
    submitRelays(MAX_RUNNING_COUNT + 2);
    assertThat(startedRelays).hasSize(MAX_RUNNING_COUNT);

    startedRelays.get(0).complete(null);
    assertThat(startedRelays).hasSize(MAX_RUNNING_COUNT + 1);
    startedRelays.get(1).completeExceptionally(new IllegalStateException());
    assertThat(startedRelays).hasSize(MAX_RUNNING_COUNT + 2);
  }

  @Test
  void skipsRelaysOnlyWhileBacklogIsFull() {
    submitRelays(MAX_PENDING_COUNT + 5);
    for (int index = 0; index < startedRelays.size(); index++) {
      startedRelays.get(index).complete(null);
    }
    assertThat(startedRelays).hasSize(MAX_PENDING_COUNT);

    submitRelays(1);
    assertThat(startedRelays).hasSize(MAX_PENDING_COUNT + 1);
  }

  private void submitRelays(int relayCount) {
    for (int index = 0; index < relayCount; index++) {
      limiter.submitRelay(
          () -> {
            CompletableFuture<Void> relay = new CompletableFuture<>();
            startedRelays.add(relay);
            return relay;
          });
    }
  }
}
