package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the logical subscribers of a table complete while its columns change. A subscriber gets a
 * new column's values from the updates of the backfill, so a publication must send the column from
 * the transaction that adds it, or never.
 */
public final class Publications {
  private final List<Publication> publications;

  private Publications(List<Publication> publications) {
    this.publications = publications;
  }

  public static Publications load(Pipeline pipeline, TableName table) throws SQLException {
    // to_jsonb reads the column list and the row filter, which PostgreSQL 14 lacks.
    Sql query =
        Sql.of(
            """
            SELECT pubname, schemaname, tablename,
              EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid IN $1),
              coalesce(obj_description(p.oid, 'pg_publication'), ''),
              ARRAY(SELECT jsonb_array_elements_text(to_jsonb(t) -> 'attnames') FROM pg_publication_rel r
                WHERE prpubid = p.oid AND prrelid = c.oid AND to_jsonb(r) ->> 'prattrs' IS NOT NULL),
              coalesce(to_jsonb(t) ->> 'rowfilter', ''), pubupdate,
              NOT EXISTS (SELECT FROM pg_class leaf WHERE relkind = 'r' AND relreplident <> 'f'
                AND leaf.oid IN (SELECT c.oid UNION SELECT relid FROM pg_partition_tree(c.oid))
                AND pg_get_replica_identity_index(leaf.oid) IS NULL),
              ARRAY(SELECT DISTINCT attname::text FROM pg_index
                  JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey[0:indnkeyatts - 1])
                WHERE (pubupdate OR pubdelete) AND indexrelid = pg_get_replica_identity_index(indrelid)
                  AND indrelid IN (SELECT c.oid UNION SELECT relid FROM pg_partition_tree(c.oid))),
              EXISTS (SELECT FROM pg_class member WHERE (pubupdate OR pubdelete) AND relreplident = 'f'
                AND member.oid IN (SELECT c.oid UNION SELECT relid FROM pg_partition_tree(c.oid))),
              pg_has_role(pubowner, 'USAGE')
            FROM pg_publication p JOIN pg_publication_tables t USING (pubname)
              JOIN pg_namespace n ON nspname = schemaname
              JOIN pg_class c ON relnamespace = n.oid AND relname = tablename
            WHERE c.oid IN $1 ORDER BY 1, 2, 3
            """,
            table.selectTree());
    return new Publications(
        pipeline.commitQuery(
            query,
            row ->
                new Publication(
                    row.getString(1),
                    table,
                    TableName.read(row, 2),
                    row.getBoolean(4),
                    parseColumns(Publication.COMMENT_PREFIX, table, row.getString(5))
                        .orElse(Set.of()),
                    parseColumns(Publication.KEY_COMMENT_PREFIX, table, row.getString(5)),
                    ResultColumns.readList(row, 6, String[].class),
                    row.getString(7),
                    row.getBoolean(8),
                    row.getBoolean(9),
                    ResultColumns.readList(row, 10, String[].class),
                    row.getBoolean(11),
                    row.getBoolean(12))));
  }

  /** Returns nothing if {@code comment} has no statement with {@code prefix} about the table. */
  private static Optional<Set<String>> parseColumns(
      String prefix, TableName table, String comment) {
    Set<String> columns =
        Pattern.compile(
                "%s\\s+(?:%s\\.)?%s\\s*\\(([^)]*)\\)"
                    .formatted(prefix, Pattern.quote(table.schema()), Pattern.quote(table.table())))
            .matcher(comment)
            .results()
            .flatMap(match -> Stream.of(match.group(1).split(",", -1)))
            .map(column -> column.replace("\"", "").strip())
            .collect(Collectors.toSet());
    return Optional.of(columns).filter(names -> !names.isEmpty());
  }

  /**
   * Returns why a subscriber would stop, or lack values, if the columns were added.
   *
   * @param filled those of {@code added} that a backfill writes
   * @param successors for each column that will be dropped, the columns that keep its value
   */
  public List<String> listRefusals(
      Collection<String> added, Collection<String> filled, Map<String, List<String>> successors) {
    return collectTexts(publication -> publication.listRefusals(added, filled, successors));
  }

  /** Names the publications that someone else has made send one of {@code added}. */
  public List<String> listContractBlockers(Collection<String> added) {
    return collectTexts(publication -> publication.findContractBlocker(added).stream().toList());
  }

  /**
   * Returns why a subscriber would no longer find its rows if the columns were dropped. It keeps
   * them until it has applied the earlier changes, and takes an unsent column for NULL.
   */
  public List<String> listDropBlockers(Collection<String> dropped) {
    return collectTexts(publication -> publication.listDropBlockers(dropped));
  }

  /** Returns those of {@code columns} that some publication sends. */
  public List<String> listSentColumns(Collection<String> columns) {
    return collectTexts(publication -> columns.stream().filter(publication::sendsColumn).toList());
  }

  /** Returns the statements that belong in the transaction which adds the columns. */
  public List<String> listExtensions(Collection<String> added) {
    return collectTexts(publication -> publication.listExtensions(added));
  }

  /** Returns the statements that undo {@link #listExtensions}. */
  public List<String> listReductions(Collection<String> added) {
    return collectTexts(publication -> publication.listReductions(added));
  }

  /** Names the publications that will send one of the added or widened {@code columns}. */
  public List<String> describeSentColumns(Collection<String> columns) {
    return collectTexts(
        publication ->
            columns.stream()
                .filter(publication::sendsColumn)
                .map(
                    column ->
                        "publication=%s sends column=%s, which each subscriber needs in its new type"
                            .formatted(publication.name(), column))
                .toList());
  }

  public boolean hasColumnList() {
    return publications.stream().anyMatch(publication -> !publication.columnList().isEmpty());
  }

  private List<String> collectTexts(Function<Publication, List<String>> listTexts) {
    return publications.stream().map(listTexts).flatMap(List::stream).distinct().toList();
  }
}
