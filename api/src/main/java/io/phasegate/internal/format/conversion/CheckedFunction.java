package io.phasegate.internal.format.conversion;

import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.shape.StructuralEquality;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A converter's function that verifies its own purity. Each call runs the function twice and
 * compares the results, and compares the argument before and after. Some calls also repeat an
 * earlier conversion, which reveals a dependence on a clock or a lookup. Thread-safe.
 */
public final class CheckedFunction implements Function<Object, Object> {
  private static final int REFERENCE_COUNT = 8;

  /** Each of the first calls repeats an earlier conversion; later, one in REPLAY_INTERVAL does. */
  private static final int INITIAL_CALL_COUNT = 1024;

  private static final int REPLAY_INTERVAL = 17;
  private static final int REFERENCE_INTERVAL = 4099;

  /** Has no common factor with the intervals, so threads that make one call each reach them too. */
  private static final int CALL_BLOCK_SIZE = 256;

  private static final String CHANGED_RESULT =
      "returns another value of field=%s than earlier for one argument";

  private final Version source;
  private final Version target;
  private final Function<Object, Object> function;

  /** The first element stays, so that it spans the life of the process. */
  private volatile List<Reference> references = List.of();

  private volatile @Nullable String permanentViolation;

  /** Not synchronized: a lost increment only shifts the next replay. */
  private int callCount;

  /**
   * A thread's next call index. A shared write for each call would move a cache line between cores.
   */
  @SuppressWarnings("ThreadLocalUsage") // A format and its functions last as long as the process.
  private final ThreadLocal<int[]> nextCallIndex = ThreadLocal.withInitial(() -> new int[1]);

  /**
   * A private copy of an argument, and the field digests of its first result.
   *
   * @param comparableResult that result, if it is immutable and {@code equals} compares it exactly
   */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record Reference(
      Object argument, long[] resultDigests, @Nullable Object comparableResult) {}

  /** A converter is not a pure function. */
  public static final class ImpurityException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ImpurityException(String message) {
      super(message);
    }

    @Override
    @SuppressWarnings("OverrideThrowableToString") // The class name means nothing to a user.
    public String toString() {
      return String.valueOf(getMessage());
    }
  }

  public CheckedFunction(Version source, Version target, Function<Object, Object> function) {
    this.source = source;
    this.target = target;
    this.function = function;
  }

  @Override
  public Object apply(Object argument) {
    return applyExpecting(argument, null);
  }

  /**
   * Applies the function, and skips the second call if the result equals {@code expected}: a round
   * trip that reproduces its input stores nothing that the function derived.
   */
  Object applyExpecting(Object argument, @Nullable Object expected) {
    Object result = applyChecked(argument, expected);
    int callIndex = takeCallIndex();
    if (callIndex < INITIAL_CALL_COUNT || callIndex % REPLAY_INTERVAL == 0) {
      replayReference(callIndex);
    }
    String violation = permanentViolation;
    if (violation != null) {
      throw new ImpurityException(violation);
    }
    if (callIndex < REFERENCE_COUNT || callIndex % REFERENCE_INTERVAL == 0) {
      addReference(argument);
    }
    return result;
  }

  /** Returns the function's result, or throws if it varies or {@code argument} is modified. */
  public Object applyTwice(Object argument) {
    return applyChecked(argument, null);
  }

  private int takeCallIndex() {
    if (callCount >= 0 && callCount < INITIAL_CALL_COUNT) {
      return callCount++;
    }
    int[] next = nextCallIndex.get();
    if (next[0] % CALL_BLOCK_SIZE == 0) {
      next[0] = callCount & -CALL_BLOCK_SIZE;
      callCount = next[0] + CALL_BLOCK_SIZE;
    }
    return next[0]++ & Integer.MAX_VALUE;
  }

  private Object applyChecked(Object argument, @Nullable Object expected) {
    ArgumentSnapshot snapshot =
        ValueDigests.isImmutable(argument) ? null : new ArgumentSnapshot(source.shape(), argument);
    Object result = applyOnce(argument);
    String modifiedField = snapshot == null ? null : snapshot.findModifiedField();
    if (modifiedField != null) {
      throw createImpurity("modifies field=%s of its argument", modifiedField);
    }
    boolean hasExactEquals = target.shape().hasExactEquals();
    if (expected != null && hasExactEquals && expected.equals(result)) {
      return expected;
    }
    Object repeated = applyOnce(argument);
    if (!(hasExactEquals
        ? result.equals(repeated)
        : StructuralEquality.isEqual(result, repeated))) {
      checkDigests(
          target,
          computeDigests(target, result),
          repeated,
          "returns different values of field=%s for one argument");
    }
    return result;
  }

  /** Keeps a copy of {@code argument} with its result, for {@link #replayReference}. */
  public void addReference(Object argument) {
    Reference reference;
    try {
      Object copy = source.codec().decode(source.codec().encode(argument));
      Object result = applyOnce(copy);
      boolean isComparable = target.shape().hasExactEquals() && ValueDigests.isImmutable(result);
      reference = new Reference(copy, computeDigests(target, result), isComparable ? result : null);
    } catch (IOException | RuntimeException notCopyable) {
      // An intermediate value of a conversion need not be encodable.
      return;
    }
    synchronized (this) {
      List<Reference> updated = new ArrayList<>(references);
      if (updated.size() == REFERENCE_COUNT) {
        updated.remove(1);
      }
      updated.add(reference);
      references = updated;
    }
  }

  /** A changed result makes every later result suspect, so the violation is permanent. */
  private void replayReference(int callIndex) {
    List<Reference> candidates = references;
    if (candidates.isEmpty()) {
      return;
    }
    Reference reference = candidates.get(callIndex % candidates.size());
    try {
      Object result = applyOnce(reference.argument());
      // The copied fields are the same objects, so this reads none of their content.
      if (reference.comparableResult() == null || !reference.comparableResult().equals(result)) {
        checkDigests(target, reference.resultDigests(), result, CHANGED_RESULT);
      }
    } catch (ImpurityException e) {
      permanentViolation = e.getMessage();
    } catch (RuntimeException failure) {
      // A failure stores nothing, and says nothing about the result for another argument.
    }
  }

  /** Throws unless the result for {@code argument} still has {@code resultDigests}. */
  public void checkUnchangedResult(Object argument, long[] resultDigests) {
    checkDigests(target, resultDigests, applyOnce(argument), CHANGED_RESULT);
  }

  private Object applyOnce(Object argument) {
    return Objects.requireNonNull(function.apply(argument), "a converter returned null");
  }

  private void checkDigests(Version version, long[] expected, Object value, String violation) {
    Optional<String> field =
        ValueDigests.findDifferingField(version.shape(), expected, computeDigests(version, value));
    if (field.isPresent()) {
      throw createImpurity(violation, field.get());
    }
  }

  private ImpurityException createImpurity(String violation, String field) {
    return new ImpurityException(
        "the converter from version=%d to version=%d %s; its result must depend only on its argument, which it must not modify"
            .formatted(source.number(), target.number(), violation.formatted(field)));
  }

  private static long[] computeDigests(Version version, Object value) {
    return ValueDigests.computeFieldDigests(version.shape(), value);
  }
}
