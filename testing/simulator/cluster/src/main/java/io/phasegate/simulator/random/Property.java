package io.phasegate.simulator.random;

/** The promises of docs/reference/guarantees.md, and two conditions beneath them. */
enum Property {
  P1,
  P2,
  P3,
  P4,
  P5,
  P6,
  P7,
  P8,
  /** Once the faults end, every node recovers and every change and operation finishes. */
  LIVENESS,
  /** No task throws and no replica stops. */
  NO_EXCEPTION
}
