package io.phasegate.internal.membership;

import io.phasegate.core.config.Address;

/** The links of a transport that reaches some nodes through intermediate hops. */
public interface RoutedLinks extends Links {
  /** Returns whether {@link #checkLinks} covers the node at {@code address}. */
  boolean isRouted(Address address);
}
