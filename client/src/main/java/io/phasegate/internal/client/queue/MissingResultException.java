package io.phasegate.internal.client.queue;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.Set;

/** The cause of a step's failure if a build that stores no such result has committed the step. */
final class MissingResultException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String resultName;

  MissingResultException(String step, String format) {
    super("step=" + step + " has no stored result of format=" + format, null, false, false);
    this.resultName = step + ":" + format;
  }

  /** Returns the name in a {@code ConsumerRequirement} of the result that caused {@code error}. */
  static Optional<String> findResultName(Throwable error) {
    Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Throwable cause = error; cause != null && visited.add(cause); cause = cause.getCause()) {
      if (cause instanceof MissingResultException missing) {
        return Optional.of(missing.resultName);
      }
    }
    return Optional.empty();
  }
}
