package io.phasegate.core.format;

import io.phasegate.protocol.ConverterIdentity;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The converters between two adjacent versions, with purity checks, and their identity.
 *
 * @param upConversion the conversion to the newer version
 */
record ConverterPair(
    Conversion upConversion, Conversion downConversion, ConverterIdentity identity) {
  /** Runs the converters of {@code declared} on the seeded samples of both versions. */
  static ConverterPair create(Conversion declared) {
    Version older = declared.source();
    Version newer = declared.target();
    CheckedFunction up = new CheckedFunction(older, newer, declared.forward().function);
    CheckedFunction down = new CheckedFunction(newer, older, declared.backward().function);
    ConverterIdentity.Builder identity =
        ConverterIdentity.newBuilder()
            .setSourceVersion(older.number())
            .setUpRevision(declared.forward().revision)
            .setDownRevision(declared.backward().revision);
    try {
      identity.addAllSampleDigests(computeSampleDigests(older, newer, up, down));
      identity.addAllSampleDigests(computeSampleDigests(newer, older, down, up));
    } catch (CheckedFunction.ImpurityException e) {
      identity.clearSampleDigests().setImpurity(e.toString());
    }
    Converter<Object, Object> checkedUp = declared.forward().withFunction(up);
    Converter<Object, Object> checkedDown = declared.backward().withFunction(down);
    return new ConverterPair(
        new Conversion(older, newer, checkedUp, checkedDown),
        new Conversion(newer, older, checkedDown, checkedUp),
        identity.build());
  }

  private static List<Integer> computeSampleDigests(
      Version source, Version target, CheckedFunction forward, CheckedFunction backward) {
    List<Integer> digests = new ArrayList<>();
    Runnable firstSampleCheck = null;
    boolean isTargetStructured = target.codec() instanceof StructuredCodec;
    Version sampleSource =
        source.codec() instanceof StructuredCodec || isTargetStructured
            ? source
            : OpaqueTypes.findSampleSource(source).orElse(source);
    for (int index = 0; index < SampleGenerator.SAMPLE_COUNT; index++) {
      Object sample =
          sampleSource.codec() instanceof StructuredCodec
              ? SampleGenerator.generateSample(sampleSource, index)
              : convertSample(backward, SampleGenerator.generateSample(target, index));
      Object result = convertSample(forward, sample);
      digests.add(
          result == null
              ? 0
              : Long.hashCode(ValueDigests.computeDigest(target.shape(), result)) | 1);
      if (firstSampleCheck == null && sample != null && result != null) {
        long[] resultDigests = ValueDigests.computeFieldDigests(target.shape(), result);
        firstSampleCheck = () -> forward.checkUnchangedResult(sample, resultDigests);
        forward.addReference(sample);
      }
    }
    if (firstSampleCheck != null) {
      firstSampleCheck.run();
    }
    return digests;
  }

  /** Returns null if the converter rejects {@code sample}, which need not be valid data. */
  private static @Nullable Object convertSample(CheckedFunction function, @Nullable Object sample) {
    try {
      return sample == null ? null : function.applyTwice(sample);
    } catch (CheckedFunction.ImpurityException e) {
      throw e;
    } catch (RuntimeException | AssertionError | StackOverflowError rejectedSample) {
      return null;
    }
  }
}
