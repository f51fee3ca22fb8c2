package io.phasegate.internal.membership;

/** Service names that have a meaning to the coordinator. */
public final class ReservedServices {
  /** The service of {@code phasegate worker}. Its last build is not remembered after it stops. */
  public static final String WORKER = "phasegate-worker";

  private ReservedServices() {}
}
