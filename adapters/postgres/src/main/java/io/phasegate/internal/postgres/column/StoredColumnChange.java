package io.phasegate.internal.postgres.column;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;

/** A row of {@code phasegate.column_changes}: one attempt of a change, and how far it has come. */
record StoredColumnChange(String format, long startEpoch, Stage stage, ColumnPlan plan) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The next thing to do, in order. The names are stored. */
  enum Stage {
    CHECK_ROWS,
    ADD_COLUMNS,
    BACKFILL,
    BUILD_INDEXES,
    VALIDATE_CONSTRAINTS,
    ATTACH_CONSTRAINTS,
    READY,
    CONTRACTED
  }

  /** Returns the changes of {@code format}, ascending. Only the first can be CONTRACTED. */
  static List<StoredColumnChange> loadAll(Pipeline pipeline, String format) throws SQLException {
    return pipeline.commitQuery(
        Sql.of(
            "SELECT start_epoch, stage, plan FROM phasegate.column_changes WHERE format = $1 ORDER BY version",
            format),
        row ->
            new StoredColumnChange(
                format,
                row.getLong(1),
                Stage.valueOf(row.getString(2)),
                parsePlan(row.getString(3))));
  }

  private static ColumnPlan parsePlan(String json) {
    try {
      return MAPPER.readValue(json, ColumnPlan.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Excludes other steps on the table, and fails unless its changes are still {@code expected}. */
  static void addUnchangedCondition(
      Pipeline pipeline, String format, List<StoredColumnChange> expected) {
    pipeline.addStatement(
        Sql.of(
            "SELECT pg_advisory_xact_lock(hashtextextended('phasegate.column_changes ' || $1, 0))",
            format));
    pipeline.addCondition(
        "another process advanced the column changes",
        Sql.of(
            "ARRAY(SELECT start_epoch || stage || coalesce(plan::json ->> 'revision', '0') FROM phasegate.column_changes WHERE format = $1 ORDER BY version) = $2",
            format,
            Sql.bindTexts(
                expected.stream()
                    .map(
                        change ->
                            change.startEpoch() + change.stage().name() + change.plan().revision())
                    .toList())));
  }

  int getVersion() {
    return plan.version();
  }

  boolean hasColumns() {
    return stage.compareTo(Stage.ADD_COLUMNS) > 0 && stage != Stage.CONTRACTED;
  }

  boolean isBackfilled() {
    return stage.compareTo(Stage.BACKFILL) > 0;
  }

  /** Returns whether builds may use the columns. */
  boolean isReady() {
    return hasAllObjects() || plan.rebuild().isNeeded();
  }

  boolean hasAllObjects() {
    return stage.compareTo(Stage.READY) >= 0;
  }

  StoredColumnChange withStage(Stage nextStage) {
    return new StoredColumnChange(
        format,
        startEpoch,
        nextStage,
        nextStage == Stage.READY ? plan.withRebuild(ColumnPlan.Rebuild.NONE) : plan);
  }

  StoredColumnChange withUnvalidatedKeys(List<KeyReplacement.ForeignKey> keys) {
    return new StoredColumnChange(
        format, startEpoch, stage, plan.withKey(plan.key().withUnvalidatedKeys(keys)));
  }

  /** Returns the condition that this attempt is still at this stage. */
  Sql createCurrentCondition() {
    return Sql.of(
        "EXISTS (SELECT FROM phasegate.column_changes WHERE format = $1 AND start_epoch = $2 AND stage = $3)",
        format,
        startEpoch,
        stage.name());
  }

  void addUpsert(Pipeline pipeline) {
    addDeletion(pipeline);
    pipeline.addStatement(
        Sql.of(
            "INSERT INTO phasegate.column_changes VALUES ($1, $2, $3, $4, $5)",
            format,
            getVersion(),
            startEpoch,
            stage.name(),
            MAPPER.valueToTree(plan).toString()));
  }

  void addUpdate(Pipeline pipeline) {
    pipeline.addStatement(
        Sql.of(
            "UPDATE phasegate.column_changes SET stage = $1, plan = $2 WHERE format = $3 AND version = $4",
            stage.name(),
            MAPPER.valueToTree(plan).toString(),
            format,
            getVersion()));
  }

  void addDeletion(Pipeline pipeline) {
    pipeline.addStatement(
        Sql.of(
            "DELETE FROM phasegate.column_changes WHERE format = $1 AND version = $2",
            format,
            getVersion()));
    pipeline.addStatement(
        Sql.of("DELETE FROM phasegate.remaining_pages WHERE start_epoch = $1", startEpoch));
  }
}
