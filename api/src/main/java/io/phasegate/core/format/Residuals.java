package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.NotationDifference;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.WrittenDefault;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Residual;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The residuals of one envelope while it is rewritten, in ascending version order. */
final class Residuals {
  static final int ENCODING_VERSION = 1;
  private static final int DIGEST_BYTES = 16;

  private interface Update {
    /** {@code payloadVersion} is 0 for the version to which the residual's own was converted. */
    ResidualData updateData(ResidualData data, int payloadVersion) throws IOException;
  }

  private final List<Residual> residuals = new ArrayList<>();
  private final int oldestLiveVersion;

  /**
   * Omits the residuals of versions below {@code oldestLiveVersion}, unless converting {@code
   * stored} passes through them. A cache entry can outlive the contract of its version.
   */
  Residuals(Envelope stored, int oldestLiveVersion) {
    this.oldestLiveVersion = oldestLiveVersion;
    for (Residual residual : stored.getResidualsList()) {
      if (residual.getVersion() >= Math.min(oldestLiveVersion, stored.getVersion())) {
        residuals.add(residual);
      }
    }
  }

  static Residuals createEmpty(int oldestLiveVersion) {
    return new Residuals(Envelope.getDefaultInstance(), oldestLiveVersion);
  }

  Residuals copyResiduals() {
    Residuals copy = createEmpty(oldestLiveVersion);
    copy.residuals.addAll(residuals);
    return copy;
  }

  boolean hasVersionBelow(int version) {
    return !residuals.isEmpty() && residuals.get(0).getVersion() < version;
  }

  private @Nullable Residual findResidual(int version) {
    for (Residual residual : residuals) {
      if (residual.getVersion() == version) {
        return residual;
      }
    }
    return null;
  }

  /** Converts {@code sourceValue}, and consumes the residual of the target version. */
  Object convertAndMerge(Conversion conversion, Object sourceValue) throws IOException {
    Residual residual = findResidual(conversion.target().number());
    Object merged = conversion.convertAndMerge(sourceValue, parseData(residual));
    residuals.remove(residual);
    return merged;
  }

  /**
   * Like {@link #convertAndMerge}, for a read or a conversion, which unlike a put must not lose the
   * fields of a list whose key has changed.
   */
  Object convertStored(Conversion conversion, Object sourceValue) throws IOException {
    Residual residual = findResidual(conversion.target().number());
    ResidualData data = parseData(residual);
    ResidualKeys.checkKeysUnchanged(conversion, sourceValue, data);
    Object merged = conversion.convertAndMerge(sourceValue, data);
    residuals.remove(residual);
    return merged;
  }

  /**
   * Like {@link #convertAndMerge}, without the fields that would change {@code written} in a read.
   */
  Object convertWritten(Conversion down, Object written) throws IOException {
    ResidualData data = parseData(findResidual(down.target().number()));
    Object merged = convertAndMerge(down, written);
    WriteCheck check = new WriteCheck(down, written, data);
    return check.isOverridden(merged)
        ? down.convertAndMerge(written, check.removeOverriddenFields())
        : merged;
  }

  List<NotationDifference> getNotations(int version) throws IOException {
    return parseData(findResidual(version)).getNotationsList();
  }

  /** Adds {@code notations} to the residual of the conversion's source version. */
  void recordNotations(Conversion conversion, List<NotationDifference> notations)
      throws IOException {
    int version = conversion.source().number();
    if (!notations.isEmpty() && isLive(conversion.source())) {
      replaceResidual(
          conversion,
          parseData(findResidual(version)).toBuilder()
              .setEncodingVersion(ENCODING_VERSION)
              .addAllNotations(notations)
              .build());
    }
  }

  /**
   * Replaces the source version's residual by what {@code targetValue} lacks of {@code
   * sourceValue}.
   */
  void recordLoss(Conversion conversion, Object sourceValue, Object targetValue)
      throws IOException {
    if (isLive(conversion.source())) {
      replaceResidual(conversion, conversion.computeResidual(sourceValue, targetValue));
    }
    if (conversion.isUpward()) {
      removeErasedFields(conversion.target(), targetValue);
    } else {
      int version = conversion.source().number();
      updateHigherResiduals(
          version,
          (data, payloadVersion) ->
              new IndirectDependencies(
                      conversion, sourceValue, targetValue, parseData(findResidual(version)))
                  .extendDependencies(data, payloadVersion));
    }
  }

  /**
   * Adds the defaults that an application has written to the residual of the source version.
   *
   * @param previous names the fields that count as written, or is null if all do
   */
  void recordWrittenDefaults(
      Conversion down, Object sourceValue, Object targetValue, @Nullable ResidualData previous)
      throws IOException {
    int version = down.source().number();
    ResidualData data = parseData(findResidual(version));
    List<WrittenDefault> defaults =
        WrittenDefaults.listDefaults(down, sourceValue, targetValue, data, previous);
    if (!defaults.isEmpty()) {
      replaceResidual(
          down,
          data.toBuilder()
              .setEncodingVersion(ENCODING_VERSION)
              .addAllWrittenDefaults(defaults)
              .build());
    }
  }

  ResidualData getData(int version) throws IOException {
    return parseData(findResidual(version));
  }

  /** Returns the path hashes of the written defaults of the versions up to {@code maxVersion}. */
  Set<Integer> listWrittenDefaultHashes(int maxVersion) throws IOException {
    Set<Integer> hashes = new TreeSet<>();
    for (Residual residual : residuals) {
      if (residual.getVersion() <= maxVersion
          && residual.getVersion() > residual.getConvertedVersion()) {
        parseData(residual)
            .getWrittenDefaultsList()
            .forEach(written -> hashes.addAll(written.getPathHashesList()));
      }
    }
    return hashes;
  }

  boolean hasVersionWithin(int lowerBound, int maxVersion) {
    return residuals.stream().anyMatch(residual -> isWithin(residual, lowerBound, maxVersion));
  }

  /** Removes the residuals of the versions above {@code lowerBound}, up to {@code maxVersion}. */
  void removeVersionsWithin(int lowerBound, int maxVersion) {
    residuals.removeIf(residual -> isWithin(residual, lowerBound, maxVersion));
  }

  private static boolean isWithin(Residual residual, int lowerBound, int maxVersion) {
    return residual.getVersion() > lowerBound && residual.getVersion() <= maxVersion;
  }

  /** Returns whether release 0.2.0 or an earlier one stored the fields of {@code data}. */
  static boolean isReleased(ResidualData data) {
    return data.getConverterChecksum() == 0 && data.getWrittenDefaultsCount() == 0;
  }

  private static boolean isEmpty(ResidualData data) {
    return data.getFieldsCount() == 0
        && data.getNotationsCount() == 0
        && data.getWrittenDefaultsCount() == 0;
  }

  /** Applies the erasures in {@code written} to the residuals of versions above {@code version}. */
  void removeErasedFields(Version version, Object written) throws IOException {
    updateHigherResiduals(
        version.number(),
        (data, payloadVersion) -> {
          ValueNode root = new ValueNode(version.shape(), written);
          ResidualData remaining =
              SourceDependencies.removeErasedFields(
                  NullableSources.removeErasedFields(data, payloadVersion, root),
                  payloadVersion,
                  root);
          return remaining.getFieldsCount() == data.getFieldsCount()
              ? remaining
              : SourceDependencies.removeUnusedDependencies(remaining);
        });
  }

  private void updateHigherResiduals(int version, Update update) throws IOException {
    for (int index = residuals.size() - 1; index >= 0; index--) {
      Residual residual = residuals.get(index);
      if (residual.getHasDependencies() && residual.getConvertedVersion() >= version) {
        int payloadVersion = residual.getConvertedVersion() == version ? 0 : version;
        ResidualData data =
            update.updateData(
                IndirectDependencies.removeLowerVersions(parseData(residual), payloadVersion),
                payloadVersion);
        if (isEmpty(data)) {
          residuals.remove(index);
        } else {
          residuals.set(
              index,
              residual.toBuilder()
                  .setData(data.toByteString())
                  .setHasDependencies(hasDependencies(data))
                  .build());
        }
      }
    }
  }

  private static boolean hasDependencies(ResidualData data) {
    return data.getDependenciesCount() > 0 || data.getNullableSourcesCount() > 0;
  }

  boolean isLive(Version version) {
    return version.number() >= oldestLiveVersion;
  }

  private void replaceResidual(Conversion conversion, ResidualData data) {
    residuals.remove(findResidual(conversion.source().number()));
    if (!isEmpty(data)) {
      residuals.add(
          Residual.newBuilder()
              .setVersion(conversion.source().number())
              .setConvertedVersion(conversion.target().number())
              .setHasDependencies(hasDependencies(data))
              .setData(data.toByteString())
              .build());
      residuals.sort(Comparator.comparingInt(Residual::getVersion));
    }
  }

  private static ResidualData parseData(@Nullable Residual residual) throws IOException {
    if (residual == null) {
      return ResidualData.getDefaultInstance();
    }
    ResidualData data = ResidualData.parseFrom(residual.getData());
    if (data.getEncodingVersion() != ENCODING_VERSION) {
      throw new IOException(
          "the residual of version=%d has unknown encodingVersion=%d"
              .formatted(residual.getVersion(), data.getEncodingVersion()));
    }
    return data;
  }

  /**
   * Returns a truncated SHA-256 hash of these residuals, as those of a record of {@code version}.
   */
  ByteString computeDigest(int version) {
    Envelope content = Envelope.newBuilder().setVersion(version).addAllResiduals(residuals).build();
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(content.toByteArray());
      return ByteString.copyFrom(hash, 0, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JVM lacks the mandatory algorithm=SHA-256", e);
    }
  }

  /** Returns the residuals without a part that a record can lack, to keep it within its limit. */
  List<Residual> listReduced(UnaryOperator<ResidualData.Builder> reduction) {
    List<Residual> reduced = new ArrayList<>();
    for (Residual residual : residuals) {
      try {
        ResidualData data = reduction.apply(parseData(residual).toBuilder()).build();
        if (!isEmpty(data)) {
          reduced.add(
              residual.toBuilder()
                  .setData(data.toByteString())
                  .setHasDependencies(hasDependencies(data))
                  .build());
        }
      } catch (IOException unreadable) {
        reduced.add(residual);
      }
    }
    return reduced;
  }

  List<Residual> toList() {
    return residuals;
  }
}
