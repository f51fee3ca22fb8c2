package io.phasegate.marketplace;

/** What the programs use of an order, in any version. */
public interface Order {
  long id();

  long computeTotalCents();
}
