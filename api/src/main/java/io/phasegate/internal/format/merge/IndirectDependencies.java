package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValueTexts;
import io.phasegate.internal.protocol.NullableSource;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.SourceDependency;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Follows the dependencies of a higher version's residual through one further downward conversion
 * of a record, so that a build of the lower version can erase too. It needs no codec of the
 * residual's version. A {@code payloadVersion} of 0 stands for the residual's converted version.
 */
final class IndirectDependencies {
  private final Conversion down;
  private final ValueNode newer;
  private final ValueNode older;
  private final ResidualData newerResidual;

  IndirectDependencies(
      Conversion down, Object sourceValue, Object targetValue, ResidualData newerResidual) {
    this.down = down;
    this.newer = new ValueNode(down.source().shape(), sourceValue);
    this.older = new ValueNode(down.target().shape(), targetValue);
    this.newerResidual = newerResidual;
  }

  /** Returns {@code data} without what it states of versions below {@code payloadVersion}. */
  static ResidualData removeLowerVersions(ResidualData data, int payloadVersion) {
    ResidualData.Builder result = data.toBuilder().clearNullableSources();
    for (SourceDependency.Builder dependency : result.getDependenciesBuilderList()) {
      if (SourceDependencies.holdsForVersion(dependency.build(), payloadVersion)) {
        dependency.setMinPayloadVersion(payloadVersion);
      }
    }
    data.getNullableSourcesList().stream()
        .filter(
            source ->
                source.getPayloadVersion() == 0
                    || (payloadVersion > 0 && source.getPayloadVersion() >= payloadVersion))
        .forEach(result::addNullableSources);
    return result.build();
  }

  /**
   * Extends to the conversion's target what {@code data} states of {@code payloadVersion}, its
   * source.
   */
  ResidualData extendDependencies(ResidualData data, int payloadVersion) {
    ResidualData.Builder result = data.toBuilder();
    if (data.getDependenciesCount() > 0) {
      Predicate<SourceDependency> isVisible = createVisibilityTest(data);
      for (int index = 0; index < data.getDependenciesCount(); index++) {
        SourceDependency dependency = data.getDependencies(index);
        if (SourceDependencies.holdsForVersion(dependency, payloadVersion)
            && isVisible.test(dependency)) {
          result.getDependenciesBuilder(index).setMinPayloadVersion(down.target().number());
        }
      }
    }
    Map<List<String>, List<NullableSource>> sourcesByPath = new LinkedHashMap<>();
    for (NullableSource source : data.getNullableSourcesList()) {
      if (source.getPayloadVersion() == payloadVersion && source.getErasingChecksumsCount() == 0) {
        sourcesByPath
            .computeIfAbsent(source.getSourcePathList(), unused -> new ArrayList<>())
            .add(source);
      }
    }
    SourceCandidates candidates = new SourceCandidates(down, older, newer);
    sourcesByPath.keySet().forEach(candidates::addPath);
    for (NullableSource lower :
        NullableSources.createSources(candidates.listConfirmed(newerResidual), older)) {
      for (NullableSource source : sourcesByPath.getOrDefault(lower.getPathList(), List.of())) {
        result.addNullableSources(
            lower.toBuilder()
                .clearPath()
                .addAllPath(source.getPathList())
                .setPayloadVersion(down.target().number()));
      }
    }
    return result.build();
  }

  /**
   * A text or key is visible if the older version shows it wherever the newer does, and returns it.
   */
  private Predicate<SourceDependency> createVisibilityTest(ResidualData data) {
    List<String> olderTexts = ValueTexts.listTexts(older.getShape(), older.getValue());
    List<String> returnedTexts =
        ValueTexts.listTexts(newer.getShape(), down.convertBackward(older.getValue()));
    String newerText = String.join("\n", ValueTexts.listTexts(newer.getShape(), newer.getValue()));
    String olderText = String.join("\n", olderTexts);
    String returnedText = String.join("\n", returnedTexts);
    return dependency -> {
      if (!dependency.hasText()) {
        return Trial.runOrElse(() -> isSharedCollection(data, dependency.getPathList()), false);
      }
      String text = dependency.getText();
      return !text.isEmpty()
          && Math.min(countOccurrences(text, olderText), countOccurrences(text, returnedText))
              >= Math.max(1, countOccurrences(text, newerText));
    };
  }

  private boolean isSharedCollection(ResidualData data, List<String> path) throws IOException {
    ValueNode collection = older.findNode(path);
    if (collection == null) {
      return false;
    }
    Set<String> segments =
        SourceDependencies.listKeySegments(
            ValueTexts.listKeyTexts(collection.getShape(), collection.getValue()));
    return SourceDependencies.listErasedElementFields(data, path, segments).isEmpty()
        && SharedCollections.isEmptyAfterClearing(down, older, path, path);
  }

  private static int countOccurrences(String part, String text) {
    int count = 0;
    for (int index = text.indexOf(part); index >= 0; index = text.indexOf(part, index + 1)) {
      count++;
    }
    return count;
  }
}
