package io.phasegate.core.format;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts values of one version to an adjacent version. Immutable. */
public final class Converter<S, T> {
  final Function<S, T> function;
  final @Nullable Merge<T> merge;
  final boolean lossless;
  final int revision;

  private Converter(
      Function<S, T> function, @Nullable Merge<T> merge, boolean lossless, int revision) {
    this.function = function;
    this.merge = merge;
    this.lossless = lossless;
    this.revision = revision;
  }

  /**
   * Wraps {@code function}, which must be thread-safe and pure: its result depends only on its
   * argument, which it does not modify.
   */
  public static <S, T> Converter<S, T> of(Function<S, T> function) {
    return new Converter<>(function, null, false, 0);
  }

  /** Replaces the built-in rule that restores the target version's residual after conversion. */
  public Converter<S, T> withMerge(Merge<T> merge) {
    return new Converter<>(function, merge, lossless, revision);
  }

  /**
   * Declares that the opposite converter reproduces every source value, so that an opaque codec or
   * an unkeyed list needs no merge function. A value that contradicts this fails to convert.
   */
  public Converter<S, T> declareLossless() {
    return new Converter<>(function, merge, true, revision);
  }

  /**
   * Declares a revision, which is 0 by default. A converter is identified by its results on
   * generated samples and by this number. Raise it with a correction that only particular values
   * reveal.
   */
  public Converter<S, T> withRevision(int revision) {
    if (revision < 0) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "revision=" + revision + " must not be negative");
    }
    return new Converter<>(function, merge, lossless, revision);
  }

  Converter<S, T> withFunction(Function<S, T> replacement) {
    return new Converter<>(replacement, merge, lossless, revision);
  }

  /** Combines a converted value with what the opposite conversion lost earlier. */
  @FunctionalInterface
  public interface Merge<T> {
    /**
     * Returns the merged value, which must equal {@code previous} if the record was not edited.
     *
     * @param converted the converter's result, which has the edits made in the source version
     * @param previous {@code converted} with every lost field set to its earlier value, except
     *     those that its constructor then rejects; for an opaque codec, the whole earlier value
     */
    T merge(T converted, T previous);
  }
}
