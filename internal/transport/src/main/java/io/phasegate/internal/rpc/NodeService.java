package io.phasegate.internal.rpc;

import java.util.Optional;

/** A running coordinator, table, queue, cache or relay node. */
public interface NodeService extends AutoCloseable {
  /** Returns why the node cannot serve requests, or empty if it can. */
  Optional<String> findUnreadyReason();

  @Override
  void close();
}
