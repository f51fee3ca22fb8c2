package io.phasegate.internal.membership;

import io.phasegate.core.config.Address;
import io.phasegate.internal.protocol.DelegatedProbe;
import io.phasegate.internal.protocol.ProbeReport;
import io.phasegate.internal.protocol.ProbeReport.Outcome;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.rpc.Transport;
import java.time.Duration;

/** Probes other members of this member's {@code host} for the coordinator, and no other host. */
record ProbeDelegate(Transport transport, String host) {
  void runProbe(Peer coordinator, DelegatedProbe probe) {
    if (probe.getHost().equals(host)) {
      transport
          .probe(new Address(host, probe.getPort()), Duration.ofMillis(probe.getTimeoutMillis()))
          .thenApply(result -> describeResult(result).setProbeId(probe.getProbeId()).build())
          .thenAccept(report -> coordinator.send(SessionMethods.REPORT_PROBE, report));
    }
  }

  private static ProbeReport.Builder describeResult(ProbeResult result) {
    ProbeReport.Builder report = ProbeReport.newBuilder();
    if (result instanceof ProbeResult.Answered answered) {
      return report.setOutcome(Outcome.ANSWERED).setAnsweredSessionId(answered.sessionId());
    }
    if (result instanceof ProbeResult.Silent) {
      return report.setOutcome(Outcome.SILENT);
    }
    return report.setOutcome(
        result instanceof ProbeResult.Refused ? Outcome.REFUSED : Outcome.UNREACHABLE);
  }
}
