package io.phasegate.rpc.netty;

import com.google.protobuf.InvalidProtocolBufferException;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.internal.rpc.MessageBody;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.ErrorCode;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compares a peer's HELLO frame with the local identity. Confined to the connection's loop. */
final class PeerIdentityCheck {
  private final Supplier<LocalIdentity> localIdentity;
  private ClusterIdentity peerIdentity = ClusterIdentity.getDefaultInstance();
  private @Nullable LocalIdentity matchedIdentity;

  PeerIdentityCheck(Supplier<LocalIdentity> localIdentity) {
    this.localIdentity = localIdentity;
  }

  void readHello(MessageBody body) {
    try {
      peerIdentity = body.parseMessage(ClusterIdentity.parser());
      matchedIdentity = null;
    } catch (InvalidProtocolBufferException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "malformed hello frame: " + e.getMessage());
    }
  }

  /** Runs for each request, because a node can learn its cluster ID after a peer has connected. */
  @SuppressWarnings("ReferenceEquality") // An equal instance only repeats the comparison.
  void checkPeer() {
    LocalIdentity current = localIdentity.get();
    if (current != matchedIdentity) {
      Optional<PhasegateException> refusal = current.findRefusal(peerIdentity);
      if (refusal.isPresent()) {
        throw refusal.get();
      }
      matchedIdentity = current;
    }
  }
}
