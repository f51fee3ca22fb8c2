package io.phasegate.internal.format.identity;

import io.phasegate.internal.format.conversion.CheckedFunction;
import io.phasegate.internal.format.conversion.Version;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.protocol.ConverterIdentity;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the part of a {@link ConverterIdentity} for the samples of one converter. */
final class SampleDigests {
  private static final List<Integer> INDEXES_BY_NUMBER_BOUND =
      IntStream.range(0, SampleGenerator.SAMPLE_COUNT)
          .boxed()
          .sorted(Comparator.comparingLong(SampleGenerator::getNumberBound))
          .toList();

  private final Version source;
  private final Version target;
  private final CheckedFunction forward;
  private final SampleLimits limits;
  private final Function<Object, Object> limitedForward;
  private final Function<Object, Object> limitedBackward;

  /** The version whose samples are generated. Those of the target are first converted back. */
  private final Version generated;

  private final int[] resultDigests = new int[SampleGenerator.SAMPLE_COUNT];
  private final int[] singletonDigests = new int[SampleGenerator.SAMPLE_COUNT];
  private final int[] roundTripDigests = new int[SampleGenerator.SAMPLE_COUNT];
  private @Nullable Runnable firstSampleCheck;

  SampleDigests(
      Version source,
      Version target,
      CheckedFunction forward,
      CheckedFunction backward,
      SampleLimits limits) {
    this.source = source;
    this.target = target;
    this.forward = forward;
    this.limits = limits;
    this.limitedForward = limits.limitResults(source, target, forward::applyTwice);
    this.limitedBackward = limits.limitResults(target, source, backward::applyTwice);
    Version sampleSource =
        source.codec() instanceof StructuredCodec || target.codec() instanceof StructuredCodec
            ? source
            : OpaqueTypes.findSampleSource(source).orElse(source);
    this.generated = sampleSource.codec() instanceof StructuredCodec ? sampleSource : target;
  }

  /** A sample whose numbers exceed the limits has the digest 0, like one that is rejected. */
  void addDigests(ConverterIdentity.Builder identity, List<Integer> allRoundTripDigests) {
    for (int index : INDEXES_BY_NUMBER_BOUND) {
      if (SampleGenerator.getNumberBound(index) <= limits.getNumberBound()) {
        computeDigests(index);
      }
    }
    if (firstSampleCheck != null) {
      firstSampleCheck.run();
    }
    IntStream.of(resultDigests).forEach(identity::addSampleDigests);
    IntStream.of(singletonDigests).forEach(identity::addSingletonDigests);
    IntStream.of(roundTripDigests).forEach(allRoundTripDigests::add);
  }

  private void computeDigests(int index) {
    Object original = SampleGenerator.generateSample(generated, index, /* elementCount= */ 0);
    Object sample = convertToSource(original);
    Object result = convertSample(limitedForward, sample);
    if (hasUnstableOrder(generated, original)) {
      singletonDigests[index] = computeDigest(target, convertSingleton(index));
    } else {
      resultDigests[index] = computeDigest(target, result);
      // The order of a set or map in the result can differ between processes.
      Object ordered = hasSetOrMap(result) ? convertSingleton(index) : result;
      if (!hasSetOrMap(ordered)) {
        roundTripDigests[index] = computeDigest(source, convertSample(limitedBackward, ordered));
      }
    }
    if (firstSampleCheck == null && sample != null && result != null) {
      long[] fieldDigests = ValueDigests.computeFieldDigests(target.shape(), result);
      firstSampleCheck = () -> forward.checkUnchangedResult(sample, fieldDigests);
      forward.addReference(sample);
    }
  }

  private @Nullable Object convertSingleton(int index) {
    return convertSample(
        limitedForward, convertToSource(SampleGenerator.generateSample(generated, index, 1)));
  }

  private boolean hasSetOrMap(@Nullable Object result) {
    return IterationOrders.hasSetOrMapWithSeveralElements(target.shape(), result);
  }

  private @Nullable Object convertToSource(@Nullable Object value) {
    return generated.equals(target) ? convertSample(limitedBackward, value) : value;
  }

  private static boolean hasUnstableOrder(Version version, @Nullable Object value) {
    return value != null
        && !version.isProtobuf()
        && IterationOrders.hasUnstableOrder(version.shape(), value);
  }

  private static int computeDigest(Version version, @Nullable Object value) {
    return value == null
        ? 0
        : Long.hashCode(ValueDigests.computeDigest(version.shape(), value)) | 1;
  }

  /** Returns null if the converter rejects {@code sample}, which need not be valid data. */
  private static @Nullable Object convertSample(
      Function<Object, Object> converter, @Nullable Object sample) {
    try {
      return sample == null ? null : converter.apply(sample);
    } catch (CheckedFunction.ImpurityException e) {
      throw e;
    } catch (RuntimeException | AssertionError | StackOverflowError rejectedSample) {
      return null;
    }
  }
}
