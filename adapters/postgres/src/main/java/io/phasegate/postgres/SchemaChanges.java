package io.phasegate.postgres;

import io.phasegate.protocol.FleetState;

/**
 * The DDL that accompanies a store's fence. The defaults suit a store whose tables never change.
 */
interface SchemaChanges {
  SchemaChanges NONE = new SchemaChanges() {};

  /** Throws FAILED_PRECONDITION if the tables cannot hold the versions of {@code state}. */
  default void checkProposal(Catalog catalog, FleetState state) {}

  /** Adds the DDL that must commit with the increase of the catalog's fence to {@code state}. */
  default void addExpansion(Pipeline pipeline, Catalog catalog, FleetState state) {}

  /** Adds the DDL that is safe once no transaction below the catalog's fence is in progress. */
  default void addContraction(Pipeline pipeline, Catalog catalog) {}
}
