package io.phasegate.rpc.netty;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.util.concurrent.Future;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.internal.rpc.MessageBody;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connecting end of a connection: matches responses to calls. Confined to the event loop. */
final class ClientConnection extends Connection {
  /** How late a call may time out. It bounds how often the pending calls are scanned. */
  private static final long TIMEOUT_SLACK_NANOS = 5_000_000;

  private final Address address;
  private final Map<Integer, PendingCall<?>> pendingCalls = new HashMap<>();
  private int lastCallId;
  private boolean established;

  /** Whether a call was sent since the latest response, and when the first such call was. */
  private boolean silent;

  private long silenceStartNanos;

  // One timer serves all calls, because nearly every call is answered before its timeout.
  private @Nullable Future<?> timeoutTimer;
  private long timerDeadlineNanos;

  ClientConnection(
      Channel channel,
      Address address,
      RpcHandlers pushHandlers,
      AdmissionControl admissionControl) {
    super(
        channel,
        pushHandlers,
        admissionControl,
        channel.eventLoop(),
        channel.eventLoop(),
        () -> LocalIdentity.UNKNOWN);
    this.address = address;
    getCloseReason().thenAccept(this::failPendingCalls);
  }

  /**
   * Runs {@code task} once a whole {@code interval} has passed with no call, unless closed before.
   */
  void runWhenIdle(Duration interval, Runnable task) {
    int startCallId = lastCallId;
    channel
        .eventLoop()
        .schedule(
            () -> {
              if (!channel.isOpen()) {
                return;
              }
              if (lastCallId == startCallId && pendingCalls.isEmpty()) {
                task.run();
              } else {
                runWhenIdle(interval, task);
              }
            },
            interval.toNanos(),
            TimeUnit.NANOSECONDS);
  }

  boolean wasEstablished() {
    return established;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    established = true;
    writer.flush();
  }

  void startCall(PendingCall<?> call, Frame request) {
    if (!channel.isWritable()) {
      call.failCall(
          createUnavailable(
              address,
              channel.isOpen()
                  ? "unsent data exceeds maxUnsentBytes="
                      + channel.config().getWriteBufferHighWaterMark()
                  : "the socket is closed"));
      return;
    }
    lastCallId = lastCallId % Integer.MAX_VALUE + 1;
    int callId = lastCallId;
    pendingCalls.put(callId, call);
    call.deadlineNanos = System.nanoTime() + call.timeout.toNanos();
    if (!silent) {
      silent = true;
      silenceStartNanos = call.deadlineNanos - call.timeout.toNanos();
    }
    scheduleTimeoutCheck(call.deadlineNanos);
    writer.writeFrame(request, callId);
  }

  private void scheduleTimeoutCheck(long deadlineNanos) {
    if (timeoutTimer == null || deadlineNanos - timerDeadlineNanos < 0) {
      cancelTimeoutCheck();
      timerDeadlineNanos = deadlineNanos;
      long delayNanos = deadlineNanos - System.nanoTime() + TIMEOUT_SLACK_NANOS;
      timeoutTimer =
          channel.eventLoop().schedule(this::failExpiredCalls, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void cancelTimeoutCheck() {
    if (timeoutTimer != null) {
      timeoutTimer.cancel(false);
      timeoutTimer = null;
    }
  }

  private void failExpiredCalls() {
    timeoutTimer = null;
    long nowNanos = System.nanoTime();
    List<PendingCall<?>> expiredCalls = new ArrayList<>();
    for (Iterator<PendingCall<?>> calls = pendingCalls.values().iterator(); calls.hasNext(); ) {
      PendingCall<?> call = calls.next();
      if (call.deadlineNanos - nowNanos > 0) {
        scheduleTimeoutCheck(call.deadlineNanos);
      } else {
        calls.remove();
        expiredCalls.add(call);
      }
    }
    for (PendingCall<?> call : expiredCalls) {
      call.failCall(
          PhasegateException.createUnknownOutcome(
              ErrorCode.TIMEOUT,
              "method="
                  + call.method.name()
                  + " got no response from address="
                  + address
                  + " within timeoutMillis="
                  + call.timeout.toMillis()));
    }
    if (!expiredCalls.isEmpty()
        && silent
        && !SocketOptions.hasUserTimeout(channel)
        && nowNanos - silenceStartNanos >= SocketOptions.USER_TIMEOUT.toNanos()) {
      // A reset, because the coordinator takes a FIN as evidence that a process has exited.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      closeWithError(
          new IOException(
              "no response within timeoutMillis=" + SocketOptions.USER_TIMEOUT.toMillis()));
    }
  }

  @Override
  void handleResponse(Frame.Header header, MessageBody body) {
    silent = false;
    PhasegateException failure = header.type() == Frame.FAILURE ? parseFailure(body) : null;
    PendingCall<?> call = pendingCalls.remove(header.callId());
    if (call == null) {
      if (failure != null && header.callId() == Frame.NO_CALL_ID) {
        closeWithError(failure);
      }
    } else if (failure == null) {
      call.completeCall(body);
    } else {
      call.failCall(failure);
    }
  }

  private static PhasegateException parseFailure(MessageBody body) {
    try {
      return new PhasegateException(body.parseMessage(Failure.parser()));
    } catch (InvalidProtocolBufferException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "malformed failure frame: " + e.getMessage());
    }
  }

  private void failPendingCalls(String reason) {
    PhasegateException failure = createUnavailable(address, reason);
    List<PendingCall<?>> calls = List.copyOf(pendingCalls.values());
    pendingCalls.clear();
    cancelTimeoutCheck();
    calls.forEach(call -> call.failCall(established ? failure.withUnknownOutcome() : failure));
  }

  static PhasegateException createUnavailable(Address address, String reason) {
    return new PhasegateException(
        ErrorCode.UNAVAILABLE, "no connection to address=" + address + ": " + reason);
  }
}
