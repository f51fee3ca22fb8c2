package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.conversion.Version;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.NotationDifference;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.internal.protocol.WrittenDefault;
import io.phasegate.internal.spi.EnvelopeDigests;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Residual;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The residuals of one envelope while it is rewritten, in ascending version order. */
public final class Residuals {
  public static final int ENCODING_VERSION = 1;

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
  public Residuals(Envelope stored, int oldestLiveVersion) {
    this.oldestLiveVersion = oldestLiveVersion;
    for (Residual residual : stored.getResidualsList()) {
      if (residual.getVersion() >= Math.min(oldestLiveVersion, stored.getVersion())) {
        residuals.add(residual);
      }
    }
  }

  public static Residuals createEmpty(int oldestLiveVersion) {
    return new Residuals(Envelope.getDefaultInstance(), oldestLiveVersion);
  }

  public Residuals copyResiduals() {
    Residuals copy = createEmpty(oldestLiveVersion);
    copy.residuals.addAll(residuals);
    return copy;
  }

  public boolean hasVersionBelow(int version) {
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
  public Object convertAndMerge(Conversion conversion, Object sourceValue) throws IOException {
    Residual residual = findResidual(conversion.target().number());
    Object merged = conversion.convertAndMerge(sourceValue, parseData(residual));
    residuals.remove(residual);
    return merged;
  }

  /**
   * Like {@link #convertAndMerge}, for a conversion. Unlike a read it would discard the fields of a
   * list whose key has changed, so it fails if that is likely.
   */
  public Object convertStored(Conversion conversion, Object sourceValue) throws IOException {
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
  public Object convertWritten(Conversion down, Object written) throws IOException {
    ResidualData data = parseData(findResidual(down.target().number()));
    Object merged = convertAndMerge(down, written);
    WriteCheck check = new WriteCheck(down, written, data);
    return check.isOverridden(merged)
        ? down.convertAndMerge(written, check.removeOverriddenFields())
        : merged;
  }

  public List<NotationDifference> getNotations(int version) throws IOException {
    return parseData(findResidual(version)).getNotationsList();
  }

  /** Adds {@code notations} to the residual of the conversion's source version. */
  public void recordNotations(Conversion conversion, List<NotationDifference> notations)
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
  public void recordLoss(Conversion conversion, Object sourceValue, Object targetValue)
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
  public void recordWrittenDefaults(
      Conversion down, Object sourceValue, Object targetValue, @Nullable ResidualData previous)
      throws IOException {
    recordWrittenDefaults(down, sourceValue, targetValue, previous, path -> true);
  }

  /** Selects the fields of {@code value} that its residual has, and that {@code up} hides. */
  public Predicate<List<String>> selectHiddenPaths(Conversion up, Object value) throws IOException {
    Set<List<String>> paths = new HashSet<>();
    getData(up.source().number()).getFieldsList().forEach(field -> paths.add(field.getPathList()));
    ValueNode root = new ValueNode(up.source().shape(), value);
    return path -> FieldPaths.isCovered(path, paths) && up.samples().isHidden(root, path);
  }

  /**
   * The same, for a write that states only some fields of the source version.
   *
   * @param isCarriedOver selects the others, to which {@code previous} applies
   */
  public void recordWrittenDefaults(
      Conversion down,
      Object sourceValue,
      Object targetValue,
      @Nullable ResidualData previous,
      Predicate<List<String>> isCarriedOver)
      throws IOException {
    int version = down.source().number();
    ResidualData data = parseData(findResidual(version));
    List<WrittenDefault> defaults =
        WrittenDefaults.listDefaults(down, sourceValue, targetValue, data, previous, isCarriedOver);
    if (defaults.isEmpty()) {
      return;
    }
    List<ResidualField> snapshots =
        ListSnapshots.createSnapshots(down, sourceValue, data, defaults);
    ResidualData.Builder result =
        (snapshots.isEmpty() ? data : down.computeResidual(sourceValue, targetValue, snapshots))
            .toBuilder();
    if (defaults.stream()
        .anyMatch(written -> written.getPattern().contains(StructuredCodec.ELEMENT_SUFFIX))) {
      result.setListKeys(ResidualKeys.describeAllKeys(down.source()));
    }
    replaceResidual(
        down, result.setEncodingVersion(ENCODING_VERSION).addAllWrittenDefaults(defaults).build());
  }

  public ResidualData getData(int version) throws IOException {
    return parseData(findResidual(version));
  }

  /** Returns the path hashes of the written defaults of the versions up to {@code maxVersion}. */
  public Set<Integer> listWrittenDefaultHashes(int maxVersion) throws IOException {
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

  public boolean hasVersionWithin(int lowerBound, int maxVersion) {
    return residuals.stream().anyMatch(residual -> isWithin(residual, lowerBound, maxVersion));
  }

  /** Removes the residuals of the versions above {@code lowerBound}, up to {@code maxVersion}. */
  public void removeVersionsWithin(int lowerBound, int maxVersion) {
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
  public void removeErasedFields(Version version, Object written) throws IOException {
    updateHigherResiduals(
        version.number(),
        (data, payloadVersion) -> {
          ValueNode root = new ValueNode(version.shape(), written);
          ResidualData remaining =
              SourceDependencies.removeErasedFields(
                  NullableSources.removeErasedFields(data, payloadVersion, root),
                  payloadVersion,
                  root);
          if (payloadVersion == 0 && remaining.getFlagSourcesCount() > 0) {
            remaining = FlagSources.markEditedSources(remaining, root);
          }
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
          residuals.set(index, buildResidual(residual.toBuilder(), data));
        }
      }
    }
  }

  private static Residual buildResidual(Residual.Builder residual, ResidualData data) {
    boolean isOfNewerVersion = residual.getVersion() > residual.getConvertedVersion();
    return residual
        .setData(data.toByteString())
        .setHasDependencies(
            data.getDependenciesCount() > 0
                || data.getNullableSourcesCount() > 0
                || (isOfNewerVersion && data.getFlagSourcesCount() > 0))
        .build();
  }

  public boolean isLive(Version version) {
    return version.number() >= oldestLiveVersion;
  }

  private void replaceResidual(Conversion conversion, ResidualData data) {
    residuals.remove(findResidual(conversion.source().number()));
    if (!isEmpty(data)) {
      residuals.add(
          buildResidual(
              Residual.newBuilder()
                  .setVersion(conversion.source().number())
                  .setConvertedVersion(conversion.target().number()),
              data));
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
  public ByteString computeDigest(int version) {
    return EnvelopeDigests.computeDigest(
        Envelope.newBuilder().setVersion(version).addAllResiduals(residuals).build());
  }

  /** Returns the residuals without a part that a record can lack, to keep it within its limit. */
  public List<Residual> listReduced(UnaryOperator<ResidualData.Builder> reduction) {
    List<Residual> reduced = new ArrayList<>();
    for (Residual residual : residuals) {
      try {
        ResidualData data = reduction.apply(parseData(residual).toBuilder()).build();
        if (!isEmpty(data)) {
          reduced.add(buildResidual(residual.toBuilder(), data));
        }
      } catch (IOException unreadable) {
        reduced.add(residual);
      }
    }
    return reduced;
  }

  public List<Residual> toList() {
    return residuals;
  }
}
