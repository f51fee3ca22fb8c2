package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.RelationCache.Name;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Remembers how this process has created a table with the columns of a changing one. The catalog
 * lacks a table that a string or a batch has yet to create, and the origin of any. Thread-safe.
 */
final class TableCopies {
  private static final int MAX_COPY_COUNT = 10_000;

  private final Map<Name, Relation> copies = new LruMap<>(MAX_COPY_COUNT);

  /** By unqualified name, because a result reports a schema that the creation may not name. */
  private final Map<String, Relation> ownCopies = new LruMap<>(MAX_COPY_COUNT);

  /**
   * @param expected stands for the relation until the catalog has it. It is a SUPERSET if the
   *     statement itself asks for the columns of other versions.
   * @param ownCopy present if statements must not see its hidden columns
   */
  synchronized void recordCreation(
      Name name, Optional<Relation> expected, Optional<Relation> ownCopy) {
    copies.compute(normalizeName(name), (unused, previous) -> expected.orElse(null));
    ownCopies.compute(name.name(), (unused, previous) -> ownCopy.orElse(null));
  }

  /** After ALTER TABLE has dropped or renamed columns, only the hidden ones identify a copy. */
  synchronized void recordAlteration(String name) {
    ownCopies.computeIfPresent(name, (unused, copy) -> copy.createOwnCopy(List.of()));
  }

  /** Returns the copy that the relation {@code name} is, if it still has hidden columns. */
  synchronized Optional<Relation> findOwnCopy(Name name, List<String> columns) {
    return Optional.ofNullable(ownCopies.get(name.name()))
        .filter(
            copy ->
                Collections.indexOfSubList(columns, copy.columns()) >= 0
                    && !Collections.disjoint(columns, copy.hiddenNames()));
  }

  synchronized Optional<Relation> findCopy(Name name) {
    return Optional.ofNullable(copies.get(normalizeName(name)));
  }

  static Name normalizeName(Name name) {
    return name.schema().equals("pg_temp") ? new Name("", name.name(), name.isFunction()) : name;
  }
}
