package io.phasegate.core.format;

import io.phasegate.core.Internal;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts values of one version to an adjacent version. Immutable. */
public final class Converter<S, T> {
  @Internal public final Function<S, T> function;
  @Internal public final @Nullable Merge<T> merge;
  @Internal public final boolean lossless;
  @Internal public final int revision;
  @Internal public final Set<String> removablePaths;

  private Converter(
      Function<S, T> function,
      @Nullable Merge<T> merge,
      boolean lossless,
      int revision,
      Set<String> removablePaths) {
    this.function = function;
    this.merge = merge;
    this.lossless = lossless;
    this.revision = revision;
    this.removablePaths = removablePaths;
  }

  /**
   * Wraps {@code function}, which must be thread-safe and pure: its result depends only on its
   * argument, which it does not modify.
   */
  public static <S, T> Converter<S, T> of(Function<S, T> function) {
    return new Converter<>(function, null, false, 0, Set.of());
  }

  /** Replaces the built-in rule that restores the target version's residual after conversion. */
  public Converter<S, T> withMerge(Merge<T> merge) {
    return new Converter<>(function, merge, lossless, revision, removablePaths);
  }

  /**
   * Declares that an edit after which this converter returns null for the object at {@code path}
   * has removed that object with its hidden fields. By default they stay.
   *
   * @param path a field of the target type, such as {@code card} or {@code lines[].discount}
   */
  public Converter<S, T> withRemovableObject(String path) {
    Set<String> paths = new HashSet<>(removablePaths);
    paths.add(path);
    return new Converter<>(function, merge, lossless, revision, Set.copyOf(paths));
  }

  /**
   * Declares that the opposite converter reproduces every source value, so that an opaque codec or
   * an unkeyed list needs no merge function. A value that contradicts this fails to convert.
   */
  public Converter<S, T> declareLossless() {
    return new Converter<>(function, merge, true, revision, removablePaths);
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
    return new Converter<>(function, merge, lossless, revision, removablePaths);
  }

  @Internal
  public Converter<S, T> withFunction(Function<S, T> replacement) {
    return new Converter<>(replacement, merge, lossless, revision, removablePaths);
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
