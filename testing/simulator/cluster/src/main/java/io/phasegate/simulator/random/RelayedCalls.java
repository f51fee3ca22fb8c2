package io.phasegate.simulator.random;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.phasegate.core.config.Address;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.ForwardRequest;
import io.phasegate.internal.protocol.LeaderForwardRequest;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.SimulatedProcess;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Joins the two hops of a relayed call, so that the checkers see the application as its sender. */
final class RelayedCalls {
  private record Key(SimulatedProcess relay, String nodeHost, int methodId, ByteString request) {}

  private final RunContext run;
  private final Consumer<DeliveredCall> observer;
  private final Map<Key, SimulatedProcess> latestSenders = new HashMap<>();

  RelayedCalls(RunContext run, Consumer<DeliveredCall> observer) {
    this.run = run;
    this.observer = observer;
  }

  void observeCall(DeliveredCall call) {
    if (call.request() instanceof ForwardRequest forward) {
      String nodeHost = Address.parse(forward.getAddress()).host();
      latestSenders.put(
          new Key(call.receiver(), nodeHost, forward.getMethodId(), forward.getRequest()),
          call.sender());
    } else if (isRelayed(call)) {
      run.incrementCount("relay.forwardedCalls");
      Key key =
          new Key(
              call.sender(),
              call.receiver().getHost(),
              call.method().id(),
              call.request().toByteString());
      SimulatedProcess sender = requireNonNull(latestSenders.get(key), call.method().name());
      if (call.request() instanceof LeaderForwardRequest nested) {
        // The network reports the nested call next, also as the relay's.
        latestSenders.put(
            new Key(key.relay, key.nodeHost, nested.getMethodId(), nested.getRequest()), sender);
      }
      observer.accept(
          new DeliveredCall(
              sender, call.receiver(), call.method(), call.request(), call.response()));
    } else {
      observer.accept(call);
    }
  }

  /** A peer check and a request for the placement name no sender, and a relay sends its own. */
  private static boolean isRelayed(DeliveredCall call) {
    return NodeGroups.isRelayHost(call.sender().getHost())
        && call.method().id() != SessionMethods.CHECK_PEER.id()
        && call.method().id() != PlacementMethods.GET.id();
  }
}
