package io.phasegate.internal.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The rules of a format that is a SQL table. Every row has the columns of all live versions, and a
 * build uses those of one. A version is expanded only when its columns are ready, and its builds
 * are admitted from its switch until its contract or rollback.
 */
public final class SqlTableRules {
  private static final Pattern NAME_PATTERN = Pattern.compile("(?=.{1,64}$)(\\w+\\.)?\\w{1,63}");
  private static final int MAX_IDENTIFIER_BYTES = 63;

  /** A change is part of every state that the fleet receives. */
  private static final int MAX_CHANGE_BYTES = 16 * 1024;

  private SqlTableRules() {}

  public static String getSchema(String format) {
    return format.contains(".") ? format.substring(0, format.indexOf('.')) : "public";
  }

  public static String getTableName(String format) {
    return format.substring(format.indexOf('.') + 1);
  }

  public static String quoteIdentifier(String name) {
    return "\"" + name.replace("\"", "\"\"") + "\"";
  }

  public static boolean isSqlTable(FleetState state, String format) {
    return state.getFormatsOrDefault(format, FormatState.getDefaultInstance()).getSqlTable();
  }

  /** Throws UNAVAILABLE while a query could read columns that a restore has left unfilled. */
  public static void checkColumnsVerified(FleetState state) {
    for (String table : state.getUnverifiedSqlTablesList()) {
      if (state.containsFormats(table)) {
        throw new PhasegateException(
            ErrorCode.UNAVAILABLE,
            "the database was restored, and the columns of table=" + table + " are not ready");
      }
    }
  }

  /** Returns whether the type of a column can change at any moment. */
  public static boolean hasPendingWidening(FleetState state) {
    return state.getWideningEpoch() > 0
        && state.getFormatsMap().values().stream()
            .anyMatch(
                format ->
                    format.getColumnChangesList().stream()
                        .anyMatch(
                            change ->
                                change.getVersion() > format.getWriteVersion()
                                    && change.getWidenedColumnsCount() > 0));
  }

  /** Returns the version whose columns the build's SQL names. */
  public static int getUsedVersion(FormatCapability capability) {
    return capability.getVersions(capability.getVersionsCount() - 1).getVersion();
  }

  public static Optional<ColumnChange> findChange(FormatState state, int version) {
    return state.getColumnChangesList().stream()
        .filter(change -> change.getVersion() == version)
        .findFirst();
  }

  /** Returns whether {@code state} has an attempt of exactly {@code declared}. */
  public static boolean isStarted(FormatState state, ColumnChange declared) {
    return findChange(state, declared.getVersion())
        .filter(started -> started.toBuilder().clearStartEpoch().build().equals(declared))
        .isPresent();
  }

  /** Returns why a build with {@code capability} cannot run in {@code state}, if it cannot. */
  public static Optional<String> findIncompatibility(
      FleetState state, FormatCapability capability) {
    return state.containsFormats(capability.getFormat())
        ? findConflict(state, capability).or(() -> findUnreadyVersion(state, capability))
        : Optional.empty();
  }

  /** Returns an incompatibility that no forward change removes. */
  public static Optional<String> findConflict(FleetState state, FormatCapability capability) {
    String table = capability.getFormat();
    FormatState format = state.getFormatsMap().get(table);
    if (format == null || (!format.getSqlTable() && !capability.getSqlTable())) {
      return Optional.empty();
    }
    if (format.getSqlTable() != capability.getSqlTable()) {
      return Optional.of(
          "name=%s is registered as a %s"
              .formatted(table, format.getSqlTable() ? "SqlTable" : "Format"));
    }
    if (getUsedVersion(capability) < format.getLiveVersions(0)) {
      return Optional.of(
          "the build uses version=%d of table=%s, which is below liveVersions=%s"
              .formatted(getUsedVersion(capability), table, format.getLiveVersionsList()));
    }
    return capability.getVersionsList().stream()
        .filter(
            layout ->
                layout.hasColumnChange()
                    && format.getLiveVersionsList().contains(layout.getVersion())
                    && findChange(format, layout.getVersion()).isPresent()
                    && !isStarted(format, layout.getColumnChange()))
        .map(
            layout ->
                "the build's column changes of version=%d of table=%s differ from those that were applied"
                    .formatted(layout.getVersion(), table))
        .findFirst();
  }

  /** Names the version of {@code capability} if it has not been switched to. */
  public static Optional<String> findUnreadyVersion(FleetState state, FormatCapability capability) {
    if (!capability.getSqlTable()) {
      return Optional.empty();
    }
    FormatState format = state.getFormatsMap().get(capability.getFormat());
    int readyVersion =
        format == null ? capability.getVersions(0).getVersion() : format.getWriteVersion();
    return getUsedVersion(capability) > readyVersion
        ? Optional.of(
            "the columns of version=%d of table=%s are not ready until `phasegate apply` of the build has succeeded"
                .formatted(getUsedVersion(capability), capability.getFormat()))
        : Optional.empty();
  }

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED if the declaration of a SQL table is malformed. */
  public static void checkCapability(FormatCapability capability) {
    String table = capability.getFormat();
    checkArgument(
        NAME_PATTERN.matcher(table).matches(),
        "table="
            + table
            + " must be TABLE or SCHEMA.TABLE, with at most 64 letters, digits and underscores");
    // Two names of one table would have separate versions.
    checkArgument(!table.startsWith("public."), "table=" + table + " must omit the schema public");
    int firstVersion = capability.getVersions(0).getVersion();
    checkArgument(
        firstVersion > 0, "version=%d of table=%s must be positive".formatted(firstVersion, table));
    for (int index = 1; index < capability.getVersionsCount(); index++) {
      VersionLayout layout = capability.getVersions(index);
      String subject = "version=%d of table=%s".formatted(layout.getVersion(), table);
      checkArgument(
          layout.getVersion() == firstVersion + index
              && layout.getColumnChange().getVersion() == layout.getVersion(),
          subject + " must be a column change to version=" + (firstVersion + index));
      checkChange(subject, layout.getColumnChange());
    }
  }

  private static void checkChange(String subject, ColumnChange change) {
    Limits.checkSize("columnChangeBytes", change.getSerializedSize(), MAX_CHANGE_BYTES);
    List<String> names = new ArrayList<>();
    for (ColumnChange.AddedColumn column : change.getAddedColumnsList()) {
      names.add(column.getName());
      if (!column.getDefinition().isEmpty()) {
        checkSqlText("definition", column.getName(), column.getDefinition());
        checkSqlText("up", column.getName(), column.getUp());
      }
    }
    for (ColumnChange.DroppedColumn column : change.getDroppedColumnsList()) {
      names.add(column.getName());
      checkSqlText("down", column.getName(), column.getDown());
    }
    for (ColumnChange.WidenedColumn column : change.getWidenedColumnsList()) {
      names.add(column.getName());
      checkSqlText("type", column.getName(), column.getType());
    }
    checkArgument(!names.isEmpty(), subject + " changes no column");
    for (String name : names) {
      checkArgument(
          !name.isEmpty()
              && name.indexOf(0) < 0
              && name.getBytes(UTF_8).length <= MAX_IDENTIFIER_BYTES
              && !name.startsWith("phasegate_"),
          "column=\"%s\" must have 1 to %d bytes, no NUL, and not the prefix phasegate_"
              .formatted(name, MAX_IDENTIFIER_BYTES));
      checkArgument(
          Collections.frequency(names, name) == 1,
          "%s changes column=%s twice; a column that replaces another needs a new name"
              .formatted(subject, name));
    }
  }

  /** Refuses text that would not stay one clause of the statement in which it is inserted. */
  public static void checkSqlText(String parameter, String column, String text) {
    String subject = "%s=\"%s\" of column=%s".formatted(parameter, text, column);
    checkArgument(!text.isBlank() && text.indexOf(0) < 0, subject + " is blank or has a NUL");
    String unquoted =
        text.replaceAll(
            "(?s)\\b[Ee]'(?:[^'\\\\]++|\\\\.|'')*+'|(?<!\\b[Ee])'[^']*'|\"[^\"]*\"", "_");
    checkArgument(
        Stream.of(";", "--", "/*", "$", "'", "\"").noneMatch(unquoted::contains),
        subject + " has a semicolon, a comment, a dollar sign or an unclosed quote");
    int depth = 0;
    for (int index = 0; index < unquoted.length() && depth >= 0; index++) {
      switch (unquoted.charAt(index)) {
        case '(', '[' -> depth++;
        case ')', ']' -> depth--;
        case ',' -> checkArgument(depth > 0, subject + " has a comma outside parentheses");
        default -> {}
      }
    }
    checkArgument(depth == 0, subject + " has unbalanced parentheses");
  }

  private static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }
}
