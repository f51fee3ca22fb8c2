package io.phasegate.internal.postgres.recovery;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a database that can lack acknowledged commits, until the operator accepts that. No
 * generation begins meanwhile, so the former primary can still return. Thread-safe.
 */
final class SuccessorCheck {
  /** A new leader recognizes each backup that is older than this. */
  private static final Duration LOG_INTERVAL = Duration.ofMinutes(1);

  private static final String REFUSED_RUN = "refused";

  private final StoreKind kind;
  private final Environment environment;
  private final boolean acceptsDataLoss;
  private long requiredCount;
  private long requiredCountNanos;

  SuccessorCheck(StoreKind kind, Environment environment, boolean acceptsDataLoss) {
    this.kind = kind;
    this.environment = environment;
    this.acceptsDataLoss = acceptsDataLoss;
    this.requiredCountNanos = environment.getMonotonicNanos();
  }

  /**
   * Returns a heartbeat count for the coordinator's log, or 0. A successor must have that
   * heartbeat, also if another leader finds it. A standby's own copy does not show that it has
   * ceased to be synchronous.
   *
   * @param count that of the heartbeat that has just committed
   * @param formerNames of the synchronous standbys in the heartbeat before it
   */
  synchronized long recordHeartbeat(long count, List<String> formerNames, List<String> names) {
    long nowNanos = environment.getMonotonicNanos();
    if (!names.containsAll(formerNames) || nowNanos - requiredCountNanos > LOG_INTERVAL.toNanos()) {
      requiredCount = count;
      requiredCountNanos = nowNanos;
    }
    return Math.min(requiredCount, count);
  }

  /**
   * Throws unless the database has every acknowledged commit, or has only crashed or restarted.
   *
   * @param loggedCount that of a heartbeat in the coordinator's log
   * @param lacksFence whether the database lacks a fence that it has confirmed
   */
  void checkDatabase(
      Pipeline pipeline,
      Heartbeat stored,
      ServerRun currentRun,
      @Nullable Heartbeat previous,
      long loggedCount,
      boolean lacksFence)
      throws SQLException {
    if (acceptsDataLoss
        || stored.succession().checkedGeneration() == Heartbeat.Succession.ACCEPTED_GENERATION) {
      return;
    }
    Optional<String> reason =
        lacksFence || stored.lacksHeartbeat(previous, loggedCount)
            ? Optional.of("it lacks a commit of the coordinator")
            : findDoubt(pipeline, stored, currentRun);
    if (reason.isPresent()) {
      stopServing(pipeline, stored, currentRun);
      throw SqlErrors.createWrongServerError(
          "the database can lack acknowledged commits, because %s; bring back the former primary or promote its synchronous standby, or to accept the loss run SELECT phasegate.accept_data_loss()"
              .formatted(reason.get()));
    }
  }

  private Optional<String> findDoubt(Pipeline pipeline, Heartbeat stored, ServerRun currentRun)
      throws SQLException {
    if (stored.count() == 0 || stored.run().hasSameHistory(currentRun)) {
      return Optional.empty();
    }
    if (!stored.run().databaseId().equals(currentRun.databaseId())) {
      return Optional.of("it is a dump or a logical copy");
    }
    return !stored.run().timeline().equals(REFUSED_RUN)
            && StandbyRecords.loadRole(pipeline, kind, /* lacksManyHeartbeats= */ false)
                == StandbyRecords.Role.SYNCHRONOUS
        ? Optional.empty()
        : Optional.of(
            "it is a backup or a standby that was not known as synchronous by its application_name");
  }

  /**
   * A dump has a lease, with which an application's own SQL would run. If the database itself shows
   * no other history, the row is marked as another server's for the next leader.
   */
  private void stopServing(Pipeline pipeline, Heartbeat stored, ServerRun currentRun)
      throws SQLException {
    pipeline.addSetting("synchronous_commit", "local");
    pipeline.addStatement(
        Sql.of("DELETE FROM phasegate.primary_leases WHERE store = $1", kind.name()));
    if (stored.run().hasSameHistory(currentRun) || !currentRun.reportsTimeline()) {
      pipeline.addStatement(
          Sql.of(
              "UPDATE phasegate.heartbeats SET run_id = $3, timeline = $3 WHERE store = $1 AND heartbeat_count = $2 AND timeline <> $3",
              kind.name(),
              stored.count(),
              REFUSED_RUN));
    }
    pipeline.commit();
  }
}
