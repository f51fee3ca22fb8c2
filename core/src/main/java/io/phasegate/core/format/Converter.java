package io.phasegate.core.format;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts values of one version to an adjacent version. Immutable. */
public final class Converter<S, T> {
  final Function<S, T> function;
  final @Nullable Merge<T> merge;
  final boolean lossless;

  private Converter(Function<S, T> function, @Nullable Merge<T> merge, boolean lossless) {
    this.function = function;
    this.merge = merge;
    this.lossless = lossless;
  }

  /** Wraps {@code function}, which must be thread-safe and must not modify its argument. */
  public static <S, T> Converter<S, T> of(Function<S, T> function) {
    return new Converter<>(function, null, false);
  }

  /** Replaces the built-in rule that restores the target version's residual after conversion. */
  public Converter<S, T> withMerge(Merge<T> merge) {
    return new Converter<>(function, merge, lossless);
  }

  /**
   * Declares that the opposite converter reproduces every source value, so that an opaque codec or
   * an unkeyed list needs no merge function. A value that contradicts this fails to convert.
   */
  public Converter<S, T> declareLossless() {
    return new Converter<>(function, merge, true);
  }

  /** Combines a converted value with what the opposite conversion lost earlier. */
  @FunctionalInterface
  public interface Merge<T> {
    /**
     * Returns the merged value, which must equal {@code previous} if the record was not edited.
     *
     * @param converted the converter's result, which has the edits made in the source version
     * @param previous {@code converted} with every lost field set to its earlier value; for an
     *     opaque codec, the whole earlier value
     */
    T merge(T converted, T previous);
  }
}
