package io.phasegate.internal.postgres;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.column.PlanUpgrade;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.schema.SchemaMigrator;
import io.phasegate.internal.postgres.table.PaddedColumns;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Refuses the unfinished changes of releases up to 0.2.0 that lack the data for a migration. */
final class UpgradeCheck {
  private static final int SCHEMA_VERSION_OF_0_2_0 = 10;

  private UpgradeCheck() {}

  /** Throws FAILED_PRECONDITION for such a change, and writes nothing. */
  static void checkDatabase(Pipeline pipeline) throws SQLException {
    int version = SchemaMigrator.readVersion(pipeline);
    if (version == 0 || version > SCHEMA_VERSION_OF_0_2_0) {
      return;
    }
    List<String> changes = new ArrayList<>(PaddedColumns.describeChanges(pipeline));
    if (version == SCHEMA_VERSION_OF_0_2_0) {
      changes.addAll(PlanUpgrade.describeUncorrectableChanges(pipeline));
    }
    if (!changes.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the upgrade cannot continue these unfinished changes: %s. Nothing was written. Start the earlier release, end each with `phasegate contract` or `phasegate rollback`, and upgrade again"
              .formatted(String.join("; ", changes)));
    }
  }
}
