package io.phasegate.internal.coordinator.backfill;

/** Something that the backfill can harm, and that therefore limits its usage of a resource. */
interface Signal {
  /** Ends a window, whose reports were measured under {@code usage}. */
  void closeWindow(Usage usage);

  /** Returns the highest harmless usage, or infinity. */
  double getMaxUsage();

  /** Describes the latest measurement, for an operator. */
  String describeMeasurement();

  /**
   * Tells a node's signal the smallest rise of p99 that the limit permits to any operation type of
   * the clients.
   */
  default void setClientMargin(double marginMicros) {}

  /** Discards what earlier work has shown of its harm. */
  void forgetHarm();
}
