package io.phasegate.internal.redis;

import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Lets the commands of one event loop iteration share a batch and a system call. Thread-safe. */
final class SendBatching implements NettyCustomizer {
  private final CopyOnWriteArrayList<Executor> eventLoops = new CopyOnWriteArrayList<>();

  @Override
  public void afterChannelInitialized(Channel channel) {
    eventLoops.addIfAbsent(channel.eventLoop());
    channel
        .pipeline()
        .addFirst(
            new FlushConsolidationHandler(
                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES,
                /* consolidateWhenNoReadInProgress= */ true));
  }

  /** Runs {@code task} on an event loop, or at once if none is running. */
  void scheduleTask(int groupIndex, Runnable task) {
    Executor executor =
        eventLoops.isEmpty() ? Runnable::run : eventLoops.get(groupIndex % eventLoops.size());
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      task.run();
    }
  }
}
