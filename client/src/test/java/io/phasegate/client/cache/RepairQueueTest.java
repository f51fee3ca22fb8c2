package io.phasegate.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.RequestHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairQueueTest {
  @Test
  void dropsQueuedAndLateRepairsOfPassedEpoch() {
    List<Long> sentEpochs = new ArrayList<>();
    CompletableFuture<String> reply = new CompletableFuture<>();
    RepairQueue queue =
        new RepairQueue(
            command -> {
              sentEpochs.add(command.getHeader().getEpoch());
              return reply;
            });
    IntStream.range(0, 100).forEach(index -> queue.addCommand(createCommand(1)));
    assertThat(sentEpochs).hasSize(32);
    sentEpochs.clear();

    queue.raiseEpoch(2);
    queue.addCommand(createCommand(1));
    queue.addCommand(createCommand(2));
    reply.complete("applied");

    assertThat(sentEpochs).containsExactly(2L);
  }

  private static EntryCommand createCommand(long epoch) {
    return EntryCommand.newBuilder().setHeader(RequestHeader.newBuilder().setEpoch(epoch)).build();
  }
}
