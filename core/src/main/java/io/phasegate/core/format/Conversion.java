package io.phasegate.core.format;

import io.phasegate.protocol.Residual;
import io.phasegate.protocol.ResidualData;
import io.phasegate.protocol.ResidualField;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One direction between two adjacent versions. */
record Conversion(
    Version source,
    Version target,
    Converter<Object, Object> forward,
    Converter<Object, Object> backward) {
  private static final int RESIDUAL_ENCODING_VERSION = 1;

  Conversion reverse() {
    return new Conversion(target, source, backward, forward);
  }

  Object convertForward(Object sourceValue) {
    return Objects.requireNonNull(forward.function.apply(sourceValue), "a converter returned null");
  }

  Object convertBackward(Object targetValue) {
    return reverse().convertForward(targetValue);
  }

  /** Converts {@code sourceValue} and merges the target version's residual into the result. */
  Object convertAndMerge(Object sourceValue, @Nullable Residual targetResidual) throws IOException {
    Object converted = convertForward(sourceValue);
    if (targetResidual == null) {
      return converted;
    }
    ResidualData data = ResidualData.parseFrom(targetResidual.getData());
    if (data.getEncodingVersion() != RESIDUAL_ENCODING_VERSION) {
      throw new IOException(
          "the residual of version=%d has unknown encodingVersion=%d"
              .formatted(target.number(), data.getEncodingVersion()));
    }
    if (forward.merge != null) {
      Object previous = FieldPatch.applyFields(target.shape(), converted, data.getFieldsList());
      return Objects.requireNonNull(
          forward.merge.merge(converted, previous), "a merge function returned null");
    }
    return new ResidualMerge(this, sourceValue, converted).restoreFields(data.getFieldsList());
  }

  /** Returns what {@code targetValue} lacks of {@code sourceValue}, or null if it lacks nothing. */
  @Nullable Residual computeResidual(Object sourceValue, Object targetValue) throws IOException {
    List<ResidualField> fields =
        FieldDiff.findDifferences(source.shape(), sourceValue, convertBackward(targetValue));
    if (fields.isEmpty()) {
      return null;
    }
    if (forward.lossless) {
      throw new IOException(
          "the converter from version=%d to version=%d is declared lossless but loses field=%s"
              .formatted(source.number(), target.number(), fields.get(0).getPathList()));
    }
    return Residual.newBuilder()
        .setVersion(source.number())
        .setConvertedVersion(target.number())
        .setData(
            ResidualData.newBuilder()
                .setEncodingVersion(RESIDUAL_ENCODING_VERSION)
                .addAllFields(fields)
                .build()
                .toByteString())
        .build();
  }
}
