package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.column.ColumnDependent;
import io.phasegate.internal.postgres.column.NameCaptures;
import io.phasegate.internal.postgres.column.RemovedPublishedColumns;
import io.phasegate.internal.postgres.column.RowTypeUsers;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableDdl;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks, adds and drops the columns of one format's versions. */
record VersionColumns(Pipeline pipeline, Catalog catalog, TableDefinition definition) {
  /** Returns the columns of {@code format}, unless it has no table yet. */
  static Optional<VersionColumns> load(Pipeline pipeline, String format) throws SQLException {
    Catalog catalog = Catalog.load(pipeline, StoreKind.TABLE);
    return catalog
        .findDefinition(format)
        .map(definition -> new VersionColumns(pipeline, catalog, definition));
  }

  /**
   * Throws FAILED_PRECONDITION, naming each object, unless the table can go from the versions of
   * the fence to {@code liveVersions}.
   */
  void checkChange(List<Integer> liveVersions) throws SQLException {
    TableMapping mapping = definition.mapping();
    definition.checkUsable(liveVersions);
    if (!definition.enforced()) {
      return;
    }
    List<String> problems = new ArrayList<>(TableProperties.listProblems(pipeline, mapping));
    problems.addAll(TableProperties.listTriggerProblems(pipeline, mapping));
    TableInspection inspection = new TableInspection(pipeline, mapping);
    problems.addAll(inspection.listColumnMismatches(getFencedVersions()));
    problems.addAll(
        inspection.listNewColumnProblems(
            getMissingColumns(liveVersions), definition.obsoleteColumns()));
    problems.addAll(
        TableProperties.listAdditionProblems(
            pipeline, mapping.toTableName(), getMissingColumns(liveVersions).size()));
    if (!getMissingColumns(liveVersions).isEmpty()) {
      problems.addAll(RowTypeUsers.listProblems(pipeline, mapping.toTableName()));
      problems.addAll(
          NameCaptures.listProblems(
              pipeline, mapping.toTableName(), getMissingColumns(liveVersions).keySet()));
    }
    if (Collections.max(liveVersions) > Collections.max(getFencedVersions())) {
      problems.addAll(new ApplicationTriggers(mapping.toTableName()).listRefusals(pipeline));
    }
    Set<String> droppedColumns =
        new TreeSet<>(mapping.subtractColumns(getFencedVersions(), liveVersions).keySet());
    droppedColumns.addAll(getReusedColumns(liveVersions));
    problems.addAll(listPublicationProblems(liveVersions, droppedColumns));
    ColumnDependent.listDependents(pipeline, mapping.toTableName(), droppedColumns)
        .forEach(
            dependent -> problems.add(dependent.describeDependency() + ", which would be dropped"));
    // Such a trigger would have no effect on the columns from which converted rows are read.
    listContractBlockers(Collections.max(liveVersions)).stream()
        .filter(
            dependent ->
                dependent.kind() == ColumnDependent.Kind.TRIGGER
                    && !droppedColumns.contains(dependent.column()))
        .forEach(dependent -> problems.add(dependent.describeDependency() + ", which is replaced"));
    TableProperties.checkProblems(ErrorCode.FAILED_PRECONDITION, mapping, problems);
  }

  /** Only the converter knows which new columns keep an old one's value, so all of them count. */
  private List<String> listPublicationProblems(
      List<Integer> liveVersions, Set<String> droppedColumns) throws SQLException {
    TableMapping mapping = definition.mapping();
    Publications publications = Publications.load(pipeline, mapping.toTableName());
    List<String> added = List.copyOf(getMissingColumns(liveVersions).keySet());
    Map<String, List<String>> successors = new TreeMap<>();
    mapping
        .subtractColumns(getFencedVersions(), List.of(Collections.max(liveVersions)))
        .keySet()
        .forEach(column -> successors.put(column, added));
    List<String> problems = new ArrayList<>(publications.listRefusals(added, added, successors));
    problems.addAll(
        publications.listContractBlockers(
            mapping
                .subtractColumns(
                    List.of(Collections.min(liveVersions)), List.of(getFencedVersions().get(0)))
                .keySet()));
    problems.addAll(publications.listDropBlockers(droppedColumns));
    problems.addAll(
        new RemovedPublishedColumns(pipeline, mapping.toTableName()).listRefusals(added));
    for (String column : publications.listSentColumns(getReusedColumns(liveVersions))) {
      problems.add(
          "the obsolete column=%s is published, and must be dropped before its name is used again; see `phasegate status`"
              .formatted(column));
    }
    return problems;
  }

  /**
   * Implements {@link PostgresTable#inspectChange}. A change may start before enforce, and waits
   * for it.
   */
  List<String> inspectChange(int targetVersion) throws SQLException {
    Set<Integer> liveVersions = new TreeSet<>(getFencedVersions());
    int keptVersion = targetVersion == 0 ? Collections.max(liveVersions) : targetVersion;
    if (keptVersion < Collections.min(liveVersions)) {
      return List.of();
    }
    liveVersions.add(keptVersion);
    if (definition.enforced()) {
      checkChange(List.copyOf(liveVersions));
    }
    return listContractBlockers(keptVersion).stream()
        .map(ColumnDependent::describeDependency)
        .toList();
  }

  /** Returns the objects that depend on a live column that {@code targetVersion} lacks. */
  private List<ColumnDependent> listContractBlockers(int targetVersion) throws SQLException {
    return ColumnDependent.listDependents(
        pipeline,
        definition.mapping().toTableName(),
        definition.mapping().subtractColumns(getFencedVersions(), List.of(targetVersion)).keySet());
  }

  /** Adds the columns that {@code liveVersions} need, and returns whether any was missing. */
  boolean addMissingColumns(List<Integer> liveVersions) throws SQLException {
    Map<String, String> missingColumns = getMissingColumns(liveVersions);
    if (missingColumns.isEmpty()) {
      return false;
    }
    List<String> extensions =
        Publications.load(pipeline, definition.mapping().toTableName())
            .listExtensions(missingColumns.keySet());
    addRowCheck(getReusedColumns(liveVersions));
    TableDdl.addAlteration(
        pipeline,
        definition.mapping(),
        Stream.concat(
            getReusedColumns(liveVersions).stream().map(VersionColumns::createDropAction),
            missingColumns.entrySet().stream()
                .map(
                    column ->
                        Sql.of(
                            "ADD $1 $2",
                            Sql.quoteIdentifier(column.getKey()),
                            Sql.ofVerbatim(column.getValue())))));
    extensions.forEach(statement -> pipeline.addStatement(Sql.ofVerbatim(statement)));
    Set<String> preparedColumns = new TreeSet<>(definition.preparedColumns());
    preparedColumns.addAll(missingColumns.keySet());
    Set<String> obsoleteColumns = new TreeSet<>(definition.obsoleteColumns());
    obsoleteColumns.removeAll(preparedColumns);
    catalog.addRevisionIncrement(pipeline);
    definition.withUnusedColumns(preparedColumns, obsoleteColumns).addUpsert(pipeline);
    pipeline.commit();
    return true;
  }

  /**
   * Adds the updates that commit with the increase of the fence to {@code state}. They need no DDL.
   */
  void addFenceUpdate(FormatState state) {
    TableMapping mapping = definition.mapping();
    List<Integer> liveVersions = state.getLiveVersionsList();
    Set<String> preparedColumns = new TreeSet<>(definition.preparedColumns());
    preparedColumns.removeAll(mapping.getColumnTypes(liveVersions).keySet());
    Set<String> obsoleteColumns = new TreeSet<>(definition.obsoleteColumns());
    obsoleteColumns.addAll(mapping.subtractColumns(getFencedVersions(), liveVersions).keySet());
    definition.withUnusedColumns(preparedColumns, obsoleteColumns).addUpsert(pipeline);
    Set<String> convertedColumns = new TreeSet<>();
    liveVersions.forEach(
        version ->
            convertedColumns.addAll(
                mapping.subtractColumns(liveVersions, List.of(version)).keySet()));
    pipeline.addStatement(
        Sql.of(
            "UPDATE phasegate.formats SET write_version = $1, converted_columns = $2 WHERE format = $3",
            state.getWriteVersion(),
            Sql.bindTexts(convertedColumns),
            mapping.format()));
  }

  /**
   * Removes NOT NULL from the columns that writes no longer set after a rollback's switch. An
   * operator can have added it in preparation for the contract.
   */
  void allowNullInAbandonedColumns() throws SQLException {
    TableMapping mapping = definition.mapping();
    int writeVersion = catalog.getFence().getFormatsOrThrow(mapping.format()).getWriteVersion();
    List<Integer> writtenVersions =
        getFencedVersions().stream().filter(version -> version <= writeVersion).toList();
    Set<String> columns =
        new TreeSet<>(mapping.subtractColumns(getFencedVersions(), writtenVersions).keySet());
    columns.addAll(definition.obsoleteColumns());
    columns.retainAll(getExistingColumns().notNullNames());
    if (!columns.isEmpty()) {
      TableDdl.addAlteration(
          pipeline,
          mapping,
          columns.stream()
              .map(column -> Sql.of("ALTER $1 DROP NOT NULL", Sql.quoteIdentifier(column))));
      pipeline.commit();
    }
  }

  /** Drops the obsolete columns, unless a row or an object needs one. Reads the whole table. */
  void dropObsoleteColumns() throws SQLException {
    TableMapping mapping = definition.mapping();
    // Until the fence is drained, a transaction of an older epoch can use them.
    if (definition.obsoleteColumns().isEmpty()
        || catalog.drainedFence().getEpoch() < catalog.getFence().getEpoch()) {
      return;
    }
    Publications publications = Publications.load(pipeline, mapping.toTableName());
    List<String> problems =
        new ArrayList<>(publications.listDropBlockers(definition.obsoleteColumns()));
    ColumnDependent.listDependents(pipeline, mapping.toTableName(), definition.obsoleteColumns())
        .stream()
        .filter(
            dependent ->
                dependent.kind() == ColumnDependent.Kind.TRIGGER
                    || dependent.kind() == ColumnDependent.Kind.OTHER
                    || isOfOlderVersion(dependent.column()))
        .forEach(dependent -> problems.add(dependent.describeDependency() + ", which is obsolete"));
    TableProperties.checkProblems(ErrorCode.FAILED_PRECONDITION, mapping, problems);
    addRowCheck(definition.obsoleteColumns());
    publications.listSentColumns(definition.obsoleteColumns()).stream()
        .filter(getExistingColumns().types()::containsKey)
        .forEach(
            new RemovedPublishedColumns(pipeline, mapping.toTableName())::addInsertionIfFilled);
    TableDdl.addAlteration(
        pipeline,
        mapping,
        definition.obsoleteColumns().stream().map(VersionColumns::createDropAction));
    catalog.addRevisionIncrement(pipeline);
    definition.withUnusedColumns(definition.preparedColumns(), Set.of()).addUpsert(pipeline);
    pipeline.commit();
  }

  /**
   * Aborts the transaction if a row needs one of the obsolete {@code columns}. The scan precedes
   * the table's lock, because the fence lets no such row appear.
   */
  private void addRowCheck(Collection<String> columns) {
    TableMapping mapping = definition.mapping();
    List<Integer> versions =
        mapping.versions().keySet().stream()
            .filter(
                version ->
                    !Collections.disjoint(
                        mapping.getColumnTypes(List.of(version)).keySet(), columns))
            .toList();
    if (!versions.isEmpty()) {
      pipeline.addSetting("enable_seqscan", "on");
      pipeline.addSetting("row_security", "off");
      pipeline.addStatement(
          Sql.of(
              "SELECT phasegate.refuse_column_drop(phasegate_version, $1) FROM $2 WHERE phasegate_version = ANY($3) LIMIT 1",
              columns.toString(),
              mapping.quoteTableName(),
              Sql.bindIntegers(versions)));
    }
  }

  /**
   * The constraints on the columns of a newer version were added for a change that is rolled back.
   */
  private boolean isOfOlderVersion(String column) {
    List<Integer> olderVersions =
        definition.mapping().versions().keySet().stream()
            .filter(version -> version < getFencedVersions().get(0))
            .toList();
    return definition.mapping().getColumnTypes(olderVersions).containsKey(column);
  }

  /** Before its registration, a format has the columns of its baseline. */
  List<Integer> getFencedVersions() {
    List<Integer> versions =
        Catalog.getLiveVersions(catalog.getFence(), definition.mapping().format());
    return versions.isEmpty() ? List.of(definition.mapping().baselineVersion()) : versions;
  }

  private TableColumns getExistingColumns() {
    return catalog.columnsByFormat().getOrDefault(definition.mapping().format(), TableColumns.NONE);
  }

  private Map<String, String> getMissingColumns(List<Integer> liveVersions) {
    Map<String, String> columns =
        definition.mapping().subtractColumns(liveVersions, getFencedVersions());
    columns.keySet().removeAll(definition.preparedColumns());
    return columns;
  }

  /** Returns the obsolete columns that must be replaced, because their values are outdated. */
  private List<String> getReusedColumns(List<Integer> liveVersions) {
    return getMissingColumns(liveVersions).keySet().stream()
        .filter(definition.obsoleteColumns()::contains)
        .toList();
  }

  private static Sql createDropAction(String column) {
    return Sql.of("DROP IF EXISTS $1", Sql.quoteIdentifier(column));
  }
}
