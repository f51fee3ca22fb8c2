package io.phasegate.spring;

import io.phasegate.client.Phasegate;

/** A bean that changes the session's builder after the properties have been applied. */
@FunctionalInterface
public interface PhasegateCustomizer {
  void customize(Phasegate.Builder builder);
}
