package io.phasegate.core.format;

import io.phasegate.core.Internal;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.VersionLayout;
import java.util.function.UnaryOperator;

/**
 * A PostgreSQL table that the application uses with its own SQL, and the column changes that this
 * build knows. The build's SQL uses the columns of the newest version. Immutable and thread-safe.
 *
 * <pre>{@code
 * SqlTable products =
 *     SqlTable.of("products").addVersion(2, columns -> columns.renameColumn("title", "name"));
 * }</pre>
 *
 * <p>An invalid declaration throws a {@link PhasegateException} with INVALID_ARGUMENT.
 */
public final class SqlTable {
  private final FormatCapability capability;

  private SqlTable(FormatCapability.Builder builder) {
    capability = builder.build();
    SqlTableRules.checkCapability(capability);
  }

  /** Declares {@code TABLE} of the schema public, or {@code SCHEMA.TABLE}, at version 1. */
  public static SqlTable of(String name) {
    return of(name, 1);
  }

  /** Declares a table whose changes up to {@code version} are contracted. */
  public static SqlTable of(String name, int version) {
    return new SqlTable(
        FormatCapability.newBuilder()
            .setFormat(name)
            .setSqlTable(true)
            .addVersions(VersionLayout.newBuilder().setVersion(version)));
  }

  /** Returns this table with the next {@code version}, which differs by {@code declaration}. */
  public SqlTable addVersion(int version, UnaryOperator<ColumnChanges> declaration) {
    ColumnChanges changes = declaration.apply(new ColumnChanges(version));
    return new SqlTable(
        capability.toBuilder()
            .addVersions(
                VersionLayout.newBuilder()
                    .setVersion(version)
                    .setColumnChange(changes.toMessage())));
  }

  /** Returns the table's name, which commands take as the name of a format. */
  public String getName() {
    return capability.getFormat();
  }

  /** Returns the version whose columns this build uses. */
  public int getVersion() {
    return SqlTableRules.getUsedVersion(capability);
  }

  @Internal
  public FormatCapability getCapability() {
    return capability;
  }

  @Override
  public String toString() {
    return getName() + " at version=" + getVersion();
  }
}
