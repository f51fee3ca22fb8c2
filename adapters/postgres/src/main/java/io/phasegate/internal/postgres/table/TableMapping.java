package io.phasegate.internal.postgres.table;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Declares an existing table as the rows of a format. It has either {@code payloadColumn} or {@code
 * versions}. The constructor throws an IllegalArgumentException that names an invalid setting.
 *
 * @param schema the table's schema; by default {@code public}
 * @param keyColumns the columns of a primary key or a unique index
 * @param baselineVersion the version of the existing rows
 * @param payloadColumn the column that holds the payload of every version
 * @param versions for each version, the column of each top-level field of its JSON payload
 */
public record TableMapping(
    String format,
    String schema,
    String table,
    List<String> keyColumns,
    int baselineVersion,
    @Nullable String payloadColumn,
    Map<Integer, Map<String, Column>> versions) {

  /**
   * The column of one field, with a {@code type} such as {@code numeric(12,2)} or {@code text[]}.
   *
   * @param convertedInPlace whether the conversion to this version may change the value of a column
   *     that the previous version has too
   */
  public record Column(
      String column,
      String type,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean convertedInPlace) {
    private static final Pattern TYPE_SYNTAX =
        Pattern.compile(
            "(?i)%1$s(\\.%1$s)?( varying| precision)?(\\([0-9]+(, ?[0-9]+)?\\))?( with(out)? time zone)?(\\[])*"
                .formatted("([\\p{L}_][\\p{L}0-9_]*|(\"[^\"]+\")+)"));

    public Column(String column, String type) {
      this(column, type, /* convertedInPlace= */ false);
    }

    public Column {
      checkSetting(column != null, "column is required");
      checkSetting(
          type != null && TYPE_SYNTAX.matcher(type).matches(),
          "type=" + type + " is not the name of a SQL type");
    }
  }

  public TableMapping {
    checkSetting(format != null && !format.isEmpty(), "format is required");
    checkSetting(table != null, "table is required");
    checkSetting(
        keyColumns != null
            && !keyColumns.isEmpty()
            && keyColumns.stream().allMatch(Objects::nonNull),
        "keyColumns must list at least one column");
    checkSetting(baselineVersion > 0, "baselineVersion=" + baselineVersion + " must be positive");
    schema = requireNonNullElse(schema, "public");
    keyColumns = List.copyOf(keyColumns);
    versions = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(versions, Map.of())));
    checkSetting(
        (payloadColumn == null) != versions.isEmpty(),
        "exactly one of payloadColumn and versions is required");
    if (payloadColumn == null) {
      checkSetting(
          versions.containsKey(baselineVersion),
          "versions lacks baselineVersion=" + baselineVersion);
      checkColumns(keyColumns, versions);
    } else {
      checkSetting(
          !keyColumns.contains(payloadColumn),
          "payloadColumn=" + payloadColumn + " is a key column");
    }
  }

  public TableName toTableName() {
    return new TableName(schema, table);
  }

  public Sql quoteTableName() {
    return toTableName().quoteTableName();
  }

  /** Returns the table's regclass, which is NULL if the table does not exist. */
  Sql getTableId() {
    return toTableName().getTableId();
  }

  /** Returns the declared type of each column of {@code selectedVersions}, sorted by name. */
  Map<String, String> getColumnTypes(Collection<Integer> selectedVersions) {
    Map<String, String> types = new TreeMap<>();
    for (int version : selectedVersions) {
      versions
          .getOrDefault(version, Map.of())
          .values()
          .forEach(field -> types.put(field.column(), field.type()));
    }
    return types;
  }

  /** Like {@link #getColumnTypes}, without the columns of {@code excludedVersions}. */
  Map<String, String> subtractColumns(
      Collection<Integer> selectedVersions, Collection<Integer> excludedVersions) {
    Map<String, String> types = getColumnTypes(selectedVersions);
    types.keySet().removeAll(getColumnTypes(excludedVersions).keySet());
    return types;
  }

  /** Returns the columns of both versions whose values their conversion must keep. */
  Set<String> listUnchangedColumns(int sourceVersion, int targetVersion) {
    Set<String> columns = new TreeSet<>(getColumnTypes(List.of(sourceVersion)).keySet());
    columns.retainAll(getColumnTypes(List.of(targetVersion)).keySet());
    versions.forEach(
        (version, fields) -> {
          if (version > Math.min(sourceVersion, targetVersion)
              && version <= Math.max(sourceVersion, targetVersion)) {
            fields.values().stream()
                .filter(Column::convertedInPlace)
                .forEach(field -> columns.remove(field.column()));
          }
        });
    return columns;
  }

  /** Returns whether this has each version of {@code other}, with the same columns and types. */
  boolean hasVersionsOf(TableMapping other) {
    return other.versions.keySet().stream()
        .allMatch(version -> getLayout(version).equals(other.getLayout(version)));
  }

  private Map<String, Column> getLayout(int version) {
    Map<String, Column> layout = new HashMap<>(versions.getOrDefault(version, Map.of()));
    layout.replaceAll((name, field) -> new Column(field.column(), field.type()));
    return layout;
  }

  private static void checkColumns(
      List<String> keyColumns, Map<Integer, Map<String, Column>> versions) {
    Map<String, String> types = new HashMap<>();
    versions.forEach(
        (version, fields) -> {
          checkSetting(
              fields != null
                  && !fields.isEmpty()
                  && fields.values().stream().allMatch(Objects::nonNull),
              "version=" + version + " must map each field to a column");
          Set<String> usedColumns = new HashSet<>(keyColumns);
          for (Column field : fields.values()) {
            checkSetting(
                usedColumns.add(field.column()),
                "column="
                    + field.column()
                    + " of version="
                    + version
                    + " is a key column, or is mapped twice");
            checkSetting(
                types.computeIfAbsent(field.column(), unused -> field.type()).equals(field.type()),
                "column="
                    + field.column()
                    + " has another type in version="
                    + version
                    + "; a new type needs a new column");
          }
        });
  }

  private static void checkSetting(boolean valid, String problem) {
    if (!valid) {
      throw new IllegalArgumentException(problem);
    }
  }
}
