package io.phasegate.rpc.netty;

import com.google.protobuf.MessageLite;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Opens a connection on demand. All state is confined to one event loop. */
final class ReconnectingChannel implements RpcChannel {
  /** How long calls fail at once after a failed connection attempt. */
  private static final long RECONNECT_DELAY_NANOS = 50_000_000;

  /** The bound of the random delay after an attempt that timed out, as all do in a partition. */
  private static final long MAX_RECONNECT_DELAY_NANOS = 1_000_000_000;

  private static final Duration BULK_IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final NettyTransport transport;
  private final EventLoop eventLoop;
  private final Address address;
  private final RpcHandlers pushHandlers;
  private final @Nullable RpcChannel bulkChannel;
  private final boolean isBulk;
  private final List<Runnable> disconnectListeners = new CopyOnWriteArrayList<>();
  private @Nullable ClientConnection connection;
  private String failureReason = "";
  private long nextConnectNanos = System.nanoTime();
  private boolean closed;

  /** Creates a channel for background calls, which disconnects while it is idle. */
  ReconnectingChannel(NettyTransport transport, EventLoop bulkEventLoop, Address address) {
    this(transport, bulkEventLoop, address, new RpcHandlers(), null, /* isBulk= */ true);
  }

  /** Creates a channel that passes background calls to {@code bulkChannel}, if there is one. */
  ReconnectingChannel(
      NettyTransport transport,
      EventLoop eventLoop,
      Address address,
      RpcHandlers pushHandlers,
      @Nullable RpcChannel bulkChannel) {
    this(transport, eventLoop, address, pushHandlers, bulkChannel, /* isBulk= */ false);
  }

  private ReconnectingChannel(
      NettyTransport transport,
      EventLoop eventLoop,
      Address address,
      RpcHandlers pushHandlers,
      @Nullable RpcChannel bulkChannel,
      boolean isBulk) {
    this.bulkChannel = bulkChannel;
    this.isBulk = isBulk;
    this.transport = transport;
    this.eventLoop = eventLoop;
    this.address = address;
    this.pushHandlers = pushHandlers;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (bulkChannel != null && method.priority() == Priority.BACKGROUND) {
      return bulkChannel.call(method, request, timeout);
    }
    try {
      Limits.checkSize("frameBytes", request.getSerializedSize(), Limits.MAX_FRAME_BYTES);
    } catch (PhasegateException e) {
      return CompletableFuture.failedFuture(e);
    }
    PendingCall<R> call = new PendingCall<>(method, timeout);
    Frame frame = new Frame(Frame.REQUEST, method.id(), request);
    boolean submitted =
        NettyTransport.submitTask(
            eventLoop,
            () -> {
              ClientConnection current = getConnection();
              if (current == null) {
                call.failCall(ClientConnection.createUnavailable(address, failureReason));
              } else {
                current.startCall(call, frame);
              }
            });
    if (!submitted) {
      call.failCall(ClientConnection.createUnavailable(address, "the transport is closed"));
    }
    return call.result;
  }

  @Override
  public <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message) {
    Limits.checkSize("frameBytes", message.getSerializedSize(), Limits.MAX_FRAME_BYTES);
    Frame frame = new Frame(Frame.ONE_WAY, method.id(), message);
    NettyTransport.submitTask(
        eventLoop,
        () -> {
          ClientConnection current = getConnection();
          if (current != null) {
            current.sendOneWay(frame);
          }
        });
  }

  private @Nullable ClientConnection getConnection() {
    if (connection == null
        && !closed
        && !eventLoop.isShuttingDown()
        && System.nanoTime() - nextConnectNanos >= 0) {
      // On the event loop, Netty runs the initializer before connect returns.
      ChannelFuture attempt =
          transport.connectSocket(
              eventLoop, address, NettyTransport.CONNECT_TIMEOUT, this::initializeConnection);
      attempt.addListener(
          unused -> {
            if (!attempt.isSuccess()) {
              failureReason = String.valueOf(attempt.cause().getMessage());
              nextConnectNanos =
                  System.nanoTime()
                      + (attempt.cause() instanceof ConnectTimeoutException
                          ? ThreadLocalRandom.current()
                              .nextLong(RECONNECT_DELAY_NANOS, MAX_RECONNECT_DELAY_NANOS)
                          : RECONNECT_DELAY_NANOS);
              Connection.reportError(attempt);
            }
          });
    }
    return connection;
  }

  private void initializeConnection(Channel channel) {
    transport.addClientTls(channel, address);
    ClientConnection created =
        new ClientConnection(
            channel,
            address,
            pushHandlers,
            new AdmissionControl(AdmissionControl.PROCESS_MEMORY_BYTES));
    channel.pipeline().addLast(created);
    created.writer.writeFrame(
        new Frame(Frame.HELLO, isBulk ? Frame.BULK_HELLO_ID : 0, transport.getIdentity().cluster()),
        Frame.NO_CALL_ID);
    connection = created;
    if (isBulk) {
      created.runWhenIdle(
          BULK_IDLE_TIMEOUT,
          () -> {
            connection = null;
            channel.close();
          });
    }
    channel
        .closeFuture()
        .addListener(
            unused -> {
              if (created.equals(connection)) {
                connection = null;
              }
              if (created.wasEstablished() && !closed) {
                disconnectListeners.forEach(Runnable::run);
              }
            });
  }

  @Override
  public void execute(Runnable task) {
    if (!NettyTransport.submitTask(eventLoop, task)) {
      task.run();
    }
  }

  @Override
  public void addDisconnectListener(Runnable listener) {
    disconnectListeners.add(listener);
  }

  @Override
  public void close() {
    if (bulkChannel != null) {
      bulkChannel.close();
    }
    NettyTransport.submitTask(
        eventLoop,
        () -> {
          closed = true;
          failureReason = "the channel is closed";
          ClientConnection current = connection;
          if (current != null) {
            current.writer.flush();
            current.closeWithError(new IOException(failureReason));
          }
        });
  }
}
