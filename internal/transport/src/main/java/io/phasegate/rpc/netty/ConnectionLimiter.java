package io.phasegate.rpc.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a reserve of file descriptors free of applications' connections, for a node's files and its
 * peers. A connection beyond the budget stays open only until its first request shows that an
 * application has opened it. Thread-safe.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimiter.class);

  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  /** Compactions, snapshots and new replicas open many files between two samples. */
  private static final int STORAGE_RESERVE_COUNT = 1_024;

  private static final int DEFAULT_RESERVE_COUNT = 64;

  /** A node whose files leave no reserve still serves this fraction of its limit. */
  private static final int MIN_BUDGET_DIVISOR = 16;

  private final long maxOpenFileCount;
  private final long reserveCount;
  private final LongSupplier openFileCounter;
  private final Set<Channel> admittedSockets = new HashSet<>();

  /** The admitted sockets of applications, oldest first. */
  private final Set<Channel> applicationSockets = new LinkedHashSet<>();

  /** The sockets beyond the budget that have sent no request yet. */
  private final Set<Channel> excessSockets = new HashSet<>();

  private long maxConnectionCount;
  private long refusalCount;
  private boolean wasRefusing;

  ConnectionLimiter(long maxOpenFileCount, long maxReserveCount, LongSupplier openFileCounter) {
    this.maxOpenFileCount = maxOpenFileCount;
    this.reserveCount = Math.min(maxReserveCount, maxOpenFileCount / 4);
    this.openFileCounter = openFileCounter;
    updateBudget();
  }

  static ConnectionLimiter createForProcess(Role role) {
    int reserveCount =
        role == Role.TABLE || role == Role.QUEUE ? STORAGE_RESERVE_COUNT : DEFAULT_RESERVE_COUNT;
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? new ConnectionLimiter(
            unix.getMaxFileDescriptorCount(), reserveCount, () -> countOpenFiles(unix))
        : new ConnectionLimiter(Integer.MAX_VALUE, reserveCount, () -> 0);
  }

  private static long countOpenFiles(UnixOperatingSystemMXBean unix) {
    try {
      return unix.getOpenFileDescriptorCount();
    } catch (InternalError e) {
      // The count itself needs a descriptor.
      return unix.getMaxFileDescriptorCount();
    }
  }

  /** Each sample lists all descriptors, so {@code executor} must serve no socket. */
  void startSampling(ScheduledExecutorService executor, Channel listener) {
    Future<?> sampling =
        executor.scheduleWithFixedDelay(
            this::updateBudget,
            SAMPLE_INTERVAL_MILLIS,
            SAMPLE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    listener.closeFuture().addListener(unused -> sampling.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel socket = (Channel) message;
    if (!addSocket(socket)) {
      socket.unsafe().closeForcibly();
      return;
    }
    if (isExcess(socket)) {
      context
          .executor()
          .schedule(
              () -> {
                if (isExcess(socket)) {
                  socket.close();
                }
              },
              NettyTransport.CONNECT_TIMEOUT.toMillis(),
              TimeUnit.MILLISECONDS);
    }
    context.fireChannelRead(socket);
    socket.closeFuture().addListener(unused -> removeSocket(socket));
  }

  private synchronized boolean addSocket(Channel socket) {
    if (admittedSockets.size() < maxConnectionCount) {
      return admittedSockets.add(socket);
    }
    return excessSockets.size() < reserveCount / 4 && excessSockets.add(socket);
  }

  private synchronized boolean isExcess(Channel socket) {
    return excessSockets.contains(socket);
  }

  private synchronized void removeSocket(Channel socket) {
    admittedSockets.remove(socket);
    applicationSockets.remove(socket);
    excessSockets.remove(socket);
  }

  /** Returns the failure of the first request on {@code socket}, if the caller must close it. */
  synchronized Optional<PhasegateException> classifySocket(Channel socket, boolean isApplication) {
    if (!isApplication) {
      if (excessSockets.remove(socket)) {
        admittedSockets.add(socket);
      }
    } else if (admittedSockets.contains(socket)) {
      applicationSockets.add(socket);
    } else {
      refusalCount++;
      return Optional.of(new PhasegateException(ErrorCode.UNAVAILABLE, describeBudget()));
    }
    return Optional.empty();
  }

  /**
   * Counts the process's other descriptors. Closes the newest connections of applications if files
   * or peers have taken half of the reserve.
   */
  void updateBudget() {
    long openFileCount = openFileCounter.getAsLong();
    List<Channel> evictedSockets = List.of();
    synchronized (this) {
      long otherCount = openFileCount - admittedSockets.size() - excessSockets.size();
      maxConnectionCount =
          Math.max(
              maxOpenFileCount / MIN_BUDGET_DIVISOR, maxOpenFileCount - reserveCount - otherCount);
      long surplusCount = admittedSockets.size() - maxConnectionCount - reserveCount / 2;
      if (surplusCount > 0) {
        List<Channel> sockets = new ArrayList<>(applicationSockets);
        evictedSockets =
            sockets.subList((int) Math.max(0, sockets.size() - surplusCount), sockets.size());
      }
      boolean isRefusing = refusalCount + evictedSockets.size() > 0;
      if (isRefusing && !wasRefusing) {
        LOGGER.warn("Refusing connections of applications: {}", describeBudget());
      }
      wasRefusing = isRefusing || (wasRefusing && admittedSockets.size() >= maxConnectionCount);
      refusalCount = 0;
    }
    for (Channel socket : evictedSockets) {
      socket.pipeline().fireExceptionCaught(new IOException("the node needs its file descriptor"));
    }
  }

  private String describeBudget() {
    return "the node's maxOpenFileCount=%d permits maxConnectionCount=%d; raise its limit of open files, or add relays"
        .formatted(maxOpenFileCount, maxConnectionCount);
  }
}
