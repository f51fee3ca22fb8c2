package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.Exposures.Destination;
import io.phasegate.internal.postgres.statement.Exposures.Exposure;
import io.phasegate.internal.postgres.statement.QueryTree.Source;
import io.phasegate.internal.postgres.statement.QueryTree.SourceKind;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Where the hidden columns go if the asterisks of a statement stay as they are.
 *
 * @param exposures those of the relations that have hidden columns
 * @param indirectExposures those of subqueries and WITH queries, if any can have such a column
 */
record ColumnFlow(
    Set<String> hiddenNames, List<Exposure> exposures, List<Exposure> indirectExposures) {

  static ColumnFlow of(QueryTree tree, Map<Source, Relation> relations) {
    Set<String> hiddenNames = new HashSet<>();
    relations.values().forEach(relation -> hiddenNames.addAll(relation.getInvisibleNames()));
    List<Exposure> exposures =
        Exposures.listExposures(
            tree,
            source -> {
              Relation relation = relations.get(source);
              return relation == null ? Set.of() : relation.getInvisibleNames();
            });
    boolean hasInnerList =
        exposures.stream()
            .filter(Exposure::isList)
            .anyMatch(list -> !list.isInResult() && list.destination() != Destination.STORAGE);
    return new ColumnFlow(
        hiddenNames,
        exposures,
        hasInnerList
            ? Exposures.listExposures(
                tree, source -> source.kind == SourceKind.OTHER ? hiddenNames : Set.of())
            : List.of());
  }

  /** Returns whether each asterisk only passes its columns on, to a table or to the result. */
  boolean onlyPassesColumns() {
    return exposures.stream().filter(Exposure::isList).allMatch(ColumnFlow::passesColumns)
        && indirectExposures.stream().allMatch(ColumnFlow::passesColumns);
  }

  private static boolean passesColumns(Exposure exposure) {
    return exposure.destination() != Destination.OTHER;
  }
}
