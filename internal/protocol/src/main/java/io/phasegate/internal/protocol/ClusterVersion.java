package io.phasegate.internal.protocol;

import io.phasegate.protocol.FleetState;

/**
 * The gate of every change to what Phasegate's processes send, log or store, and to how a replica
 * applies a command. Until {@code phasegate upgrade finalize}, a build must behave as the previous
 * release does, so each such change gets a constant here and is guarded by {@link #isActive}. The
 * changes of one release share its number. docs/internals/cluster-versions.md has the rules.
 */
public enum ClusterVersion {
  /** The formats with which the gate was introduced. */
  INITIAL(1),

  /** The coordinator logs a registration without the capabilities that a member already has. */
  REGISTRATION_REFERENCES(2),

  /**
   * PostgreSQL's triggers keep {@code lastval()}, and compare keys that are containers by value.
   */
  POSTGRES_KEY_FUNCTIONS(2),

  /** Coordinator, table and queue nodes have the methods of {@code phasegate backup}. */
  ONLINE_BACKUP(2),

  /** In PostgreSQL, a function's write of no row waits for the synchronous standby too. */
  POSTGRES_STANDBY_WAITS(3),

  /** Converters are also compared on round trips, and a seal names its builds if no sample can. */
  CONVERTER_EVIDENCE(3);

  private final int number;

  ClusterVersion(int number) {
    this.number = number;
  }

  public int getNumber() {
    return number;
  }

  /**
   * Returns whether every process that can still write in {@code state} has this change.
   *
   * @param state in a replica, its own fence or committed state, which is equal on all replicas at
   *     each log index; in any other process, a state that it has adopted
   */
  public boolean isActive(FleetState state) {
    return state.getClusterVersion() >= number;
  }
}
