package io.phasegate.internal.postgres.store;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.protocol.FleetState;
import java.sql.SQLException;

/**
 * The DDL that accompanies a store's fence. The defaults suit a store whose tables never change.
 */
public interface SchemaChanges {
  SchemaChanges NONE = new SchemaChanges() {};

  /** Makes the tables ready for {@code state}, or throws FAILED_PRECONDITION. */
  default void prepareProposal(Pipeline pipeline, FleetState state) throws SQLException {}

  /** Adds the columns of {@code state} that no proposal has added. */
  default void prepareFence(Pipeline pipeline, FleetState state) throws SQLException {}

  /** Adds what must commit with the increase of the catalog's fence to {@code state}. */
  default void addFenceUpdate(Pipeline pipeline, Catalog catalog, FleetState state) {}

  /** Tries the DDL that follows the draining of the catalog's fence. The fence needs none of it. */
  default void completeFence(Pipeline pipeline, Catalog catalog) {}
}
