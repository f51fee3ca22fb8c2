package io.phasegate.rpc.netty;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.internal.OutOfDirectMemoryError;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.BackgroundThreads;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.internal.rpc.MessageBody;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.PeerRefusals;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of a TCP connection: decodes frames and serves the requests among them. */
class Connection extends ByteToMessageDecoder implements Peer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
  private static final int MAX_UNCOUNTED_BODY_BYTES = 16 << 10;
  private static final int STALL_CHECK_SECONDS = 5;

  final Channel channel;
  final FrameWriter writer;
  private final RpcHandlers handlers;
  private final AdmissionControl admissionControl;
  private final AdmissionControl.Share memoryShare;
  private final LoadShedder.Share passShare = new LoadShedder.Share();
  private final Executor backgroundExecutor;
  private final EventLoop bulkEventLoop;
  private final ReadThrottle readThrottle;
  private final PeerIdentityCheck identityCheck;
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();
  private boolean hasReceivedFrame;
  private boolean isClassified;
  private boolean isBulk;
  private boolean changingEventLoop;

  /** Releases the memory of the large request that has partly arrived. */
  private @Nullable Runnable releasePartialRequest;

  private @Nullable Future<?> stallCheck;

  /** The rest of a refused request, which is discarded as it arrives. */
  private int discardedBytes;

  private volatile Set<Role> roles;
  private volatile @Nullable String localCloseReason;

  Connection(
      Channel channel,
      RpcHandlers handlers,
      AdmissionControl admissionControl,
      Executor backgroundExecutor,
      EventLoop bulkEventLoop,
      Supplier<LocalIdentity> localIdentity) {
    this.bulkEventLoop = bulkEventLoop;
    this.identityCheck = new PeerIdentityCheck(localIdentity);
    this.channel = channel;
    this.backgroundExecutor = backgroundExecutor;
    this.handlers = handlers;
    this.admissionControl = admissionControl;
    this.memoryShare = admissionControl.createShare();
    this.writer = new FrameWriter(channel);
    this.readThrottle = new ReadThrottle(channel, () -> decodeFrames(internalBuffer()));
    this.roles =
        channel.pipeline().get(SslHandler.class) == null ? EnumSet.allOf(Role.class) : Set.of();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess()) {
        roles =
            EnumSet.of(
                TlsCredentials.getPeerRole(
                    channel.pipeline().get(SslHandler.class).engine().getSession()));
      } else {
        closeWithError(handshake.cause());
      }
    }
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    BackgroundThreads.yieldIfDue();
    decodeFrames(input);
  }

  private void decodeFrames(ByteBuf input) {
    discardInput(input);
    try {
      while (localCloseReason == null
          && !changingEventLoop
          && readThrottle.isReading()
          && input.readableBytes() >= Frame.HEADER_BYTES) {
        Frame.Header header = Frame.Header.parse(input);
        if (input.readableBytes() < Frame.HEADER_BYTES + header.bodyBytes()) {
          admitPartialRequest(header, input);
          return;
        }
        endPartialRequest();
        MessageBody body =
            new MessageBody(
                ByteBufUtil.getBytes(
                    input, input.readerIndex() + Frame.HEADER_BYTES, header.bodyBytes()),
                /* isAliased= */ isBulk);
        input.skipBytes(Frame.HEADER_BYTES + header.bodyBytes());
        BackgroundThreads.yieldIfDue();
        if (header.type() == Frame.REQUEST || header.type() == Frame.ONE_WAY) {
          handleRequest(header, body);
        } else if (header.type() == Frame.HELLO) {
          identityCheck.readHello(body);
          isBulk = header.methodId() == Frame.BULK_HELLO_ID;
          if (isBulk && !hasReceivedFrame && !bulkEventLoop.inEventLoop()) {
            moveToBulkEventLoop();
          }
        } else {
          handleResponse(header, body);
        }
        hasReceivedFrame = true;
      }
    } catch (PhasegateException e) {
      LOGGER.warn(
          "Closing the connection to address={}: {}", channel.remoteAddress(), e.getMessage());
      writer.writeFrame(new Frame(Frame.FAILURE, 0, e.getFailure()), Frame.NO_CALL_ID);
      writer.flush();
      closeWithError(e);
    }
  }

  /** Counts a large request before its body is buffered, or refuses it and discards the body. */
  private void admitPartialRequest(Frame.Header header, ByteBuf input) {
    if (header.type() != Frame.REQUEST
        || header.bodyBytes() <= MAX_UNCOUNTED_BODY_BYTES
        || releasePartialRequest != null) {
      return;
    }
    try {
      releasePartialRequest =
          memoryShare.admitRequest(
              authorizeRequest(header).method().priority(), header.bodyBytes());
      scheduleStallCheck(input.readableBytes(), 0);
    } catch (PhasegateException e) {
      discardedBytes = Frame.HEADER_BYTES + header.bodyBytes();
      discardInput(input);
      sendFailure(header, e);
    }
  }

  /**
   * A paused sender would hold its request's memory for ever. One check without progress is not
   * enough, because it can directly follow a pause of this process.
   */
  private void scheduleStallCheck(int previousBytes, int stalledCount) {
    stallCheck =
        channel
            .eventLoop()
            .schedule(
                () -> checkStall(previousBytes, stalledCount),
                STALL_CHECK_SECONDS,
                TimeUnit.SECONDS);
  }

  private void checkStall(int previousBytes, int stalledCount) {
    int bufferedBytes = actualReadableBytes();
    if (bufferedBytes != previousBytes) {
      scheduleStallCheck(bufferedBytes, 0);
    } else if (stalledCount == 0) {
      scheduleStallCheck(bufferedBytes, 1);
    } else {
      closeWithError(
          new PhasegateException(
              ErrorCode.TIMEOUT, "a request has stalled after receivedBytes=" + bufferedBytes));
    }
  }

  private void endPartialRequest() {
    if (releasePartialRequest != null) {
      releasePartialRequest.run();
      releasePartialRequest = null;
      Objects.requireNonNull(stallCheck).cancel(/* mayInterruptIfRunning= */ false);
    }
  }

  private void discardInput(ByteBuf input) {
    int byteCount = Math.min(discardedBytes, input.readableBytes());
    input.skipBytes(byteCount);
    discardedBytes -= byteCount;
  }

  private RpcHandlers.Binding<?, ?> authorizeRequest(Frame.Header header) {
    identityCheck.checkPeer();
    return handlers.getAuthorizedBinding(header.methodId(), this);
  }

  /** Precedes the first request, so no task of this connection remains on the former loop. */
  private void moveToBulkEventLoop() {
    changingEventLoop = true;
    channel
        .deregister()
        .addListener(
            unused ->
                bulkEventLoop
                    .register(channel)
                    .addListener((ChannelFutureListener) this::resumeDecoding));
  }

  private void resumeDecoding(ChannelFuture registration) {
    changingEventLoop = false;
    if (registration.isSuccess()) {
      decodeFrames(internalBuffer());
    } else {
      channel.unsafe().closeForcibly();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // The superclass would request more input even while the throttle has stopped reading.
    discardSomeReadBytes();
  }

  /** Handles a RESPONSE or FAILURE frame, which only a client can receive. */
  void handleResponse(Frame.Header header, MessageBody body) {
    throw new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "malformed frame: a server does not accept frameType=" + header.type());
  }

  private void handleRequest(Frame.Header header, MessageBody body) {
    readThrottle.paceRequest();
    try {
      RpcHandlers.Binding<?, ?> binding = authorizeRequest(header);
      if (!isClassified && !admitFirstRequest(header, binding.method())) {
        return;
      }
      if (binding.method().priority() == Priority.FOREGROUND) {
        LoadShedder.getForCurrentThread().admitRequest(passShare, header.bodyBytes());
      }
      Runnable releaseMemory =
          memoryShare.admitRequest(binding.method().priority(), header.bodyBytes());
      Runnable invocation = () -> invokeHandler(binding, header, body, releaseMemory);
      if (binding.method().priority() == Priority.BACKGROUND) {
        NettyTransport.submitTask(backgroundExecutor, invocation);
      } else {
        invocation.run();
      }
    } catch (PhasegateException e) {
      sendFailure(header, e);
    }
  }

  /** Without TLS a peer has every role, so only the method shows that it is a node. */
  private boolean admitFirstRequest(Frame.Header header, RpcMethod<?, ?> method) {
    isClassified = true;
    boolean isApplication =
        hasRole(Role.APPLICATION) && method.allowedRoles().contains(Role.APPLICATION);
    Optional<PhasegateException> refusal =
        Optional.ofNullable(channel.parent())
            .map(listener -> listener.pipeline().get(ConnectionLimiter.class))
            .flatMap(limiter -> limiter.classifySocket(channel, isApplication));
    refusal.ifPresent(
        failure -> {
          sendFailure(header, failure);
          writer.flush();
          closeWithError(failure);
        });
    return refusal.isEmpty();
  }

  private void invokeHandler(
      RpcHandlers.Binding<?, ?> binding,
      Frame.Header header,
      MessageBody body,
      Runnable releaseMemory) {
    CompletableFuture<? extends MessageLite> result = binding.invokeHandler(this, body);
    if (binding.method().priority() == Priority.FOREGROUND
        && result.isDone()
        && !result.isCompletedExceptionally()) {
      LoadShedder.getForCurrentThread()
          .recordServedRequest(channel.eventLoop(), header.bodyBytes());
    }
    result.whenComplete(
        (response, error) -> {
          if (error == null) {
            queueResponse(binding.method().priority(), header, response, releaseMemory);
          } else {
            queueFailure(header, PhasegateException.from(error), releaseMemory);
          }
        });
  }

  /** A small request can have a large response, which is dropped if too many are unsent. */
  private void queueResponse(
      Priority priority, Frame.Header header, MessageLite response, Runnable releaseMemory) {
    Frame reply = new Frame(Frame.RESPONSE, header.methodId(), response);
    int replyBytes = reply.getSize();
    boolean isLarge = replyBytes > AdmissionControl.REQUEST_OVERHEAD_BYTES;
    if (isLarge && !admissionControl.tryQueueResponse(priority, replyBytes)) {
      queueFailure(header, createOverloadFailure(header, replyBytes), releaseMemory);
      return;
    }
    runInEventLoop(
        () -> {
          releaseMemory.run();
          if (isLarge) {
            admissionControl.releaseResponse(priority, replyBytes);
          }
          if (isLarge && writer.isOverloaded()) {
            sendFailure(header, createOverloadFailure(header, replyBytes));
          } else {
            readThrottle.recordAcceptedRequest();
            sendResponse(header, reply);
          }
        });
  }

  private void sendResponse(Frame.Header header, Frame response) {
    try {
      sendReply(header, response);
    } catch (OutOfDirectMemoryError e) {
      sendFailure(header, createOverloadFailure(header, response.getSize()));
    }
  }

  private void queueFailure(
      Frame.Header header, PhasegateException failure, Runnable releaseMemory) {
    runInEventLoop(
        () -> {
          releaseMemory.run();
          sendFailure(header, failure);
        });
  }

  private PhasegateException createOverloadFailure(Frame.Header header, int responseBytes) {
    PhasegateException failure =
        new PhasegateException(
            ErrorCode.OVERLOADED,
            "the unsent responses leave no memory for responseBytes=" + responseBytes);
    return handlers.isReadMethod(header.methodId()) ? failure : failure.withUnknownOutcome();
  }

  private void sendFailure(Frame.Header header, PhasegateException failure) {
    if (failure.getCode() == ErrorCode.INTERNAL) {
      LOGGER.error("The handler of methodId={} failed", header.methodId(), failure);
    } else if (failure.getCode() == ErrorCode.STALE_EPOCH) {
      readThrottle.recordStaleRequest();
    }
    sendReply(header, new Frame(Frame.FAILURE, header.methodId(), failure.getFailure()));
  }

  private void sendReply(Frame.Header header, Frame reply) {
    if (header.type() == Frame.REQUEST && channel.isActive()) {
      writer.writeFrame(reply, header.callId());
    }
  }

  @Override
  public <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message) {
    Frame frame = new Frame(Frame.ONE_WAY, method.id(), message);
    runInEventLoop(() -> sendOneWay(frame));
  }

  /** Drops {@code frame} if the connection is congested. Call it on the event loop. */
  final void sendOneWay(Frame frame) {
    if (channel.isWritable()) {
      writer.writeFrame(frame, Frame.NO_CALL_ID);
    }
  }

  private void runInEventLoop(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else {
      NettyTransport.submitTask(channel.eventLoop(), task);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    readThrottle.updateReading();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    closeWithError(error);
  }

  /** Closes the connection of {@code operation} if that operation failed. */
  static void reportError(ChannelFuture operation) {
    Connection connection =
        operation.isSuccess() ? null : operation.channel().pipeline().get(Connection.class);
    if (connection != null) {
      connection.closeWithError(operation.cause());
    }
  }

  final void closeWithError(Throwable error) {
    if (localCloseReason == null && !closeReason.isDone()) {
      localCloseReason = PeerRefusals.describeCloseReason(error);
      LOGGER.debug("The connection to address={} failed", channel.remoteAddress(), error);
    }
    channel.close();
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    if (!changingEventLoop) {
      endPartialRequest();
      closeReason.complete(
          Objects.requireNonNullElse(localCloseReason, "closed by the remote process"));
    }
  }

  final CompletableFuture<String> getCloseReason() {
    return closeReason;
  }

  @Override
  public boolean hasRole(Role role) {
    return roles.contains(role);
  }

  @Override
  public void addCloseListener(Runnable listener) {
    closeReason.thenRun(listener);
  }

  @Override
  public boolean isClosedByRemoteProcess() {
    return closeReason.isDone() && localCloseReason == null;
  }
}
