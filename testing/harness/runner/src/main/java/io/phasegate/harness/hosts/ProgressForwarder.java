package io.phasegate.harness.hosts;

import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.rpc.Transport;

/** Passes the reports of other hosts to host 0, over one connection. Thread-safe. */
final class ProgressForwarder {
  private volatile boolean used;

  /** Listens on {@code address} until {@code transport} closes. */
  ProgressForwarder(Transport transport, Address address, Address serverAddress) {
    RpcChannel server = transport.openChannel(serverAddress);
    RpcHandlers handlers = new RpcHandlers();
    handlers.register(
        ProgressExchange.REPORT_PROGRESS,
        (peer, report) -> {
          used = true;
          return server.call(ProgressExchange.REPORT_PROGRESS, report, ProgressClient.CALL_TIMEOUT);
        });
    transport.listen(address, handlers);
  }

  /** Lets the other hosts learn of the last barrier before this host exits. */
  void waitForLastReports() throws InterruptedException {
    if (used) {
      Thread.sleep(ProgressExchange.HEARTBEAT_INTERVAL.toMillis());
    }
  }
}
