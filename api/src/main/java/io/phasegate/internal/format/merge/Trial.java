package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.CheckedFunction;
import java.io.IOException;

/** Runs converters on a modified copy of a record, which need not be valid data. */
@FunctionalInterface
public interface Trial<T> {
  T computeResult() throws IOException;

  /** Returns {@code fallback} if a constructor, converter or merge function rejects the copy. */
  static <T> T runOrElse(Trial<T> trial, T fallback) {
    try {
      return trial.computeResult();
    } catch (CheckedFunction.ImpurityException e) {
      throw e;
    } catch (IOException | RuntimeException | AssertionError | StackOverflowError rejected) {
      return fallback;
    }
  }
}
