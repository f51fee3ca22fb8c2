package io.phasegate.core.format;

import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ColumnChange;

/**
 * Collects the differences between two versions of a {@link SqlTable}. Column names are exact and
 * unquoted. Expressions are immutable SQL over the columns of one row. Not thread-safe.
 */
public final class ColumnChanges {
  private final ColumnChange.Builder change;

  ColumnChanges(int version) {
    change = ColumnChange.newBuilder().setVersion(version);
  }

  /** Replaces {@code oldName} by a column of the same type. */
  public ColumnChanges renameColumn(String oldName, String newName) {
    change.addAddedColumnsBuilder().setName(newName).setUp(oldName);
    return dropColumn(oldName, SqlTableRules.quoteIdentifier(newName));
  }

  /**
   * Adds a column.
   *
   * @param definition the type, and optionally COLLATE, NOT NULL, DEFAULT, CHECK and UNIQUE
   * @param up its value, from the columns of the previous version
   */
  public ColumnChanges addColumn(String name, String definition, String up) {
    SqlTableRules.checkSqlText("definition", name, definition);
    change.addAddedColumnsBuilder().setName(name).setDefinition(definition).setUp(up);
    return this;
  }

  /**
   * Drops a column at the contract.
   *
   * @param down its value until then, from the columns of this version
   */
  public ColumnChanges dropColumn(String name, String down) {
    change.addDroppedColumnsBuilder().setName(name).setDown(down);
    return this;
  }

  /**
   * Like {@link #dropColumn}, but permits the loss of values that {@code down} does not restore.
   */
  public ColumnChanges dropColumnAcceptingLoss(String name, String down) {
    change.addDroppedColumnsBuilder().setName(name).setDown(down).setAcceptsLoss(true);
    return this;
  }

  /** Changes a column's type in place. PostgreSQL must be able to do so without a rewrite. */
  public ColumnChanges widenColumn(String name, String type) {
    change.addWidenedColumnsBuilder().setName(name).setType(type);
    return this;
  }

  ColumnChange toMessage() {
    return change.build();
  }
}
