package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a publication of logical replication sends one table or partition. Does no I/O.
 *
 * @param namesTable false if it has the table only as one of all tables, or of a schema's. Its
 *     subscribers then receive every new table and column.
 * @param preparedColumns those that its comment says the subscribers have; {@code *} for any
 * @param subscriberKey the columns by which its comment says the subscribers find a row
 * @param columnList empty if it sends every column
 * @param rowFilter empty if it sends every row
 * @param identityColumns those of the replica identity's index, if it sends updates or deletes
 * @param hasFullIdentity whether it sends updates or deletes with all old values
 * @param isOwned whether the role may alter it
 */
record Publication(
    String name,
    TableName table,
    TableName relation,
    boolean namesTable,
    Set<String> preparedColumns,
    Optional<Set<String>> subscriberKey,
    List<String> columnList,
    String rowFilter,
    boolean publishesUpdates,
    boolean hasReplicaIdentity,
    List<String> identityColumns,
    boolean hasFullIdentity,
    boolean isOwned) {
  static final String COMMENT_PREFIX = "phasegate: subscribers have";
  static final String KEY_COMMENT_PREFIX = "phasegate: subscribers identify";

  /** Returns whether it sends {@code column} from the transaction that adds the column. */
  boolean sendsColumn(String column) {
    return columnList.isEmpty() || columnList.contains(column) || preparedColumns.contains(column);
  }

  /** Implements {@link Publications#listRefusals}. */
  List<String> listRefusals(
      Collection<String> added, Collection<String> filled, Map<String, List<String>> successors) {
    List<String> problems = new ArrayList<>();
    List<String> unprepared = listUnpreparedColumns(added);
    if (!unprepared.isEmpty()) {
      problems.add(
          "would send columns=%s, which stops a subscriber that lacks them; add them to each subscriber, and %s"
              .formatted(unprepared, formatCommentAdvice(unprepared)));
    }
    successors.forEach(
        (dropped, inputs) -> {
          List<String> unsent = inputs.stream().filter(input -> !sendsColumn(input)).toList();
          if (sendsColumn(dropped) && !unsent.isEmpty()) {
            problems.add(
                added.containsAll(unsent)
                    ? "sends column=%s, which columns=%s replace; add them to each subscriber, and %s"
                        .formatted(dropped, unsent, formatCommentAdvice(unsent))
                    : "sends column=%s, which columns=%s replace; add those that exist to its column list, and copy the table to each subscriber again"
                        .formatted(dropped, unsent));
          }
        });
    if (!isOwned && !listExtensions(added).isEmpty()) {
      problems.add("needs the new columns in its column list; make the table's owner its owner");
    }
    if (!publishesUpdates && filled.stream().anyMatch(this::sendsColumn)) {
      problems.add("would not send the backfill; add update to its option publish");
    }
    if (publishesUpdates && !hasReplicaIdentity && !filled.isEmpty()) {
      problems.add(
          "makes the backfill fail; give table=%s a replica identity".formatted(relation.table()));
    }
    return problems.stream().map(problem -> "publication=" + name + " " + problem).toList();
  }

  /** Implements {@link Publications#listContractBlockers}. */
  Optional<String> findContractBlocker(Collection<String> added) {
    return Optional.of(listUnpreparedColumns(added))
        .filter(columns -> !columns.isEmpty())
        .map(
            columns ->
                "publication=%s began to send columns=%s after they were added, so its subscribers can lack their values; copy the table to each again, and %s"
                    .formatted(name, columns, formatCommentAdvice(columns)));
  }

  /** Implements {@link Publications#listDropBlockers}. */
  List<String> listDropBlockers(Collection<String> dropped) {
    List<String> blockers = new ArrayList<>();
    for (String column : dropped) {
      if (identityColumns.contains(column)) {
        blockers.add(
            "publication=%s identifies rows by column=%s, so its subscribers would stop; set REPLICA IDENTITY FULL on table=%s, and then give each subscriber a replica identity without that column"
                .formatted(name, column, relation.table()));
      } else if (hasFullIdentity
          && sendsColumn(column)
          && subscriberKey.map(key -> key.contains(column)).orElse(true)) {
        blockers.add(
            "publication=%s sends column=%s in REPLICA IDENTITY FULL, so a subscriber without a key would skip later updates and deletes; give each subscriber a primary key or a replica identity index without that column and put `%s %s(KEY_COLUMNS)` in the publication's comment, or remove the table from the publication and copy it again afterwards"
                .formatted(name, column, KEY_COMMENT_PREFIX, table.table()));
      }
    }
    return blockers;
  }

  /** Returns the statements that add the prepared ones of {@code added} to the column list. */
  List<String> listExtensions(Collection<String> added) {
    return listReplacements(
        Stream.concat(columnList.stream(), added.stream().filter(this::sendsColumn))
            .distinct()
            .toList());
  }

  List<String> listReductions(Collection<String> removed) {
    return listReplacements(
        columnList.stream().filter(column -> !removed.contains(column)).toList());
  }

  /** SET TABLE would replace the publication's other tables too. */
  private List<String> listReplacements(List<String> columns) {
    if (columnList.isEmpty() || columns.equals(columnList)) {
      return List.of();
    }
    String prefix = "ALTER PUBLICATION " + SqlNames.quoteName(name);
    return List.of(
        "%s DROP TABLE ONLY %s".formatted(prefix, relation),
        "%s ADD TABLE ONLY %s (%s)%s"
            .formatted(
                prefix,
                relation,
                columns.stream().map(SqlNames::quoteName).collect(Collectors.joining(", ")),
                rowFilter.isEmpty() ? "" : " WHERE (" + rowFilter + ")"));
  }

  private List<String> listUnpreparedColumns(Collection<String> added) {
    if (!namesTable || (columnList.isEmpty() && preparedColumns.contains("*"))) {
      return List.of();
    }
    return added.stream()
        .filter(column -> sendsColumn(column) && !preparedColumns.contains(column))
        .toList();
  }

  private String formatCommentAdvice(List<String> columns) {
    return "put `%s %s(%s)` in the publication's comment"
        .formatted(COMMENT_PREFIX, table.table(), String.join(", ", columns));
  }
}
