package io.phasegate.internal.postgres.recovery;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.recovery.Heartbeat.FormerServer;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Renews the primary's lease, and finds out what ends that of a former one. Thread-safe. */
final class LeaseRenewals {
  private final StoreKind kind;
  private final FormerPrimaries formerPrimaries;

  /** The last serving primary whose lease any coordinator has renewed; null if it is unknown. */
  private volatile @Nullable String renewedRunId;

  LeaseRenewals(StoreKind kind, FormerPrimaries formerPrimaries) {
    this.kind = kind;
    this.formerPrimaries = formerPrimaries;
  }

  /** Another leader may have polled until now. */
  void forgetRenewals() {
    renewedRunId = null;
  }

  /** Lets the server answer reads by itself for some seconds. */
  void renewLease(Pipeline pipeline, Heartbeat stored, ServerRun currentRun) throws SQLException {
    if (stored.isServing(currentRun)) {
      renewedRunId = currentRun.runId();
      formerPrimaries.forgetFence();
    }
    pipeline.addSetting("synchronous_commit", "off");
    pipeline.addStatement(Sql.of("SELECT phasegate.renew_lease($1)", kind.name()));
    try {
      pipeline.commit();
    } catch (SQLException e) {
      // The caller's next statement reports a read-only server.
      if (!SqlErrors.isReadOnlyViolation(e)) {
        throw e;
      }
    }
  }

  /** Also tries to fence a former server that may serve. */
  FormerServer checkFormerServer(
      Pipeline pipeline, Heartbeat stored, ServerRun currentRun, @Nullable Heartbeat previous)
      throws SQLException {
    if (stored.isOfFormerPrimary(currentRun, previous)) {
      return StandbyRecords.loadRole(pipeline, kind, stored.lacksManyHeartbeats(previous))
              == StandbyRecords.Role.UNKNOWN
          ? FormerServer.UNKNOWN
          : FormerServer.KNEW_THIS_STANDBY;
    }
    String runId = renewedRunId;
    return stored.succession().formerServerMayServe()
            && runId != null
            && !runId.equals(currentRun.runId())
            && formerPrimaries.confirmFence(runId)
        ? FormerServer.FENCED
        : FormerServer.UNKNOWN;
  }
}
