package io.phasegate.simulator;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The sockets of one simulated process. */
final class SimulatedTransport implements Transport {
  private final KnownPlacement placement = new KnownPlacement();
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final List<Listener> listeners = new ArrayList<>();
  private final List<RpcChannel> channels = new ArrayList<>();

  SimulatedTransport(SimulatedNetwork network, SimulatedProcess process) {
    this.network = network;
    this.process = process;
  }

  @Override
  public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
    RpcChannel channel = new Channel(address, pushHandlers);
    channels.add(channel);
    return channel;
  }

  @Override
  public Listener listen(Address address, RpcHandlers handlers) {
    return bindPort(address, handlers, new ProbeResult.Silent());
  }

  @Override
  public Listener listenForProbes(Address address, long sessionId) {
    return bindPort(address, new RpcHandlers(), new ProbeResult.Answered(sessionId));
  }

  private Listener bindPort(Address address, RpcHandlers handlers, ProbeResult probeResult) {
    if (!address.host().equals(process.getHost())) {
      throw new IllegalArgumentException(
          "a process on host=" + process.getHost() + " cannot listen on address=" + address);
    }
    SimulatedListener listener =
        new SimulatedListener(network, process, address, handlers, probeResult);
    network.addListener(listener);
    listeners.add(listener);
    return listener;
  }

  @Override
  public CompletableFuture<ProbeResult> probe(Address address, Duration timeout) {
    ProbeResult result = computeProbeResult(address);
    boolean timesOut =
        result instanceof ProbeResult.Silent || result instanceof ProbeResult.Unreachable;
    CompletableFuture<ProbeResult> future = new CompletableFuture<>();
    process.schedule(
        timesOut ? timeout : SimulatedNetwork.LATENCY.multipliedBy(2),
        () -> future.complete(result));
    return future;
  }

  private ProbeResult computeProbeResult(Address address) {
    if (network.isRejected(process.getHost(), address.host())) {
      return new ProbeResult.Refused();
    }
    if (!network.isReachable(process.getHost(), address.host())
        || !network.isReachable(address.host(), process.getHost())) {
      return network.hasProxy(process.getHost(), address)
          ? new ProbeResult.Silent()
          : new ProbeResult.Unreachable();
    }
    SimulatedListener listener = network.findListener(address);
    return listener == null ? new ProbeResult.Refused() : listener.answerProbe();
  }

  @Override
  public KnownPlacement getPlacement() {
    return placement;
  }

  @Override
  public void close() {
    listeners.forEach(Listener::close);
    channels.forEach(RpcChannel::close);
  }

  private final class Channel implements RpcChannel {
    private final Address address;
    private final RpcHandlers pushHandlers;
    private final List<Runnable> disconnectListeners = new ArrayList<>();
    private @Nullable SimulatedSocket socket;
    private boolean closed;

    Channel(Address address, RpcHandlers pushHandlers) {
      this.address = address;
      this.pushHandlers = pushHandlers;
    }

    private SimulatedSocket getSocket() {
      if (socket == null || socket.isClosed()) {
        SimulatedSocket created = new SimulatedSocket(network, process, address, pushHandlers);
        created.addCloseListener(
            () -> {
              if (created.wasEstablished() && !closed) {
                List.copyOf(disconnectListeners).forEach(Runnable::run);
              }
            });
        socket = created;
      }
      return socket;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        RpcMethod<Q, R> method, Q request, Duration timeout) {
      return closed
          ? CompletableFuture.failedFuture(
              new PhasegateException(
                  ErrorCode.UNAVAILABLE, "the channel to address=" + address + " is closed"))
          : getSocket().call(method, request, timeout);
    }

    @Override
    public <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message) {
      if (!closed) {
        getSocket().send(method, message);
      }
    }

    @Override
    public void execute(Runnable task) {
      process.schedule(Duration.ZERO, task);
    }

    @Override
    public void addDisconnectListener(Runnable listener) {
      disconnectListeners.add(listener);
    }

    @Override
    public void close() {
      closed = true;
      if (socket != null) {
        socket.close();
      }
    }
  }
}
