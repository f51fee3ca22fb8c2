package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValueTexts;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.internal.protocol.SourceDependency;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Lets a build that lacks a residual's version remove the fields that it has erased itself: a text
 * that it saw whole, and the content of an element. That build cannot run the merge, and no trial
 * shows what a merge keeps after every possible edit. So it removes no other field.
 */
public final class SourceDependencies {
  private static final Pattern KEY_SEPARATOR = Pattern.compile("[,;|\\s]+");

  private SourceDependencies() {}

  public static List<SourceDependency> findDependencies(
      Conversion conversion, Conversion.Loss loss) {
    List<SourceDependency> dependencies =
        new ArrayList<>(
            Trial.runOrElse(() -> TextCopies.findDependencies(conversion, loss), List.of()));
    dependencies.addAll(
        Trial.runOrElse(() -> SharedCollections.findDependencies(conversion, loss), List.of()));
    return dependencies;
  }

  /** {@code payloadVersion} is 0 for the version to which the residual's own was converted. */
  static boolean holdsForVersion(SourceDependency dependency, int payloadVersion) {
    int minVersion = dependency.getMinPayloadVersion();
    return payloadVersion == 0 || (minVersion > 0 && minVersion <= payloadVersion);
  }

  /**
   * Returns {@code data} without the texts and elements that occur nowhere in {@code written}. One
   * that the write only moved still occurs.
   */
  static ResidualData removeErasedFields(ResidualData data, int payloadVersion, ValueNode written) {
    List<String> writtenTexts = ValueTexts.listKeyTexts(written.getShape(), written.getValue());
    String writtenText = String.join("\n", writtenTexts);
    Set<List<String>> erasedPaths = new HashSet<>();
    Set<Integer> erasedGroups = new HashSet<>();
    Set<String> segments = null;
    for (SourceDependency dependency : data.getDependenciesList()) {
      if (!holdsForVersion(dependency, payloadVersion)) {
        continue;
      }
      if (!dependency.hasText()) {
        segments = segments == null ? listKeySegments(writtenTexts) : segments;
        erasedPaths.addAll(listErasedElementFields(data, dependency.getPathList(), segments));
      } else if (!writtenText.contains(dependency.getText())) {
        erasedPaths.add(dependency.getPathList());
        erasedGroups.add(dependency.getGroup());
      }
    }
    ResidualData.Builder result = data.toBuilder().clearFields();
    Set<List<String>> siblingPaths = new HashSet<>();
    for (SourceDependency dependency : data.getDependenciesList()) {
      if (dependency.hasText() && erasedGroups.contains(dependency.getGroup())) {
        siblingPaths.add(dependency.getPathList());
      }
    }
    for (ResidualField field : data.getFieldsList()) {
      if (!erasedPaths.contains(field.getPathList())) {
        // Without the erased part of its text, the merge could take a sibling for unedited.
        result.addFields(
            siblingPaths.contains(field.getPathList()) ? FieldDiff.markEdited(field) : field);
      }
    }
    return result.build();
  }

  /** Removes the dependencies and sources of removed fields, which hold texts and their hashes. */
  static ResidualData removeUnusedDependencies(ResidualData data) {
    Set<List<String>> paths = new HashSet<>();
    data.getFieldsList()
        .forEach(field -> paths.addAll(FieldPaths.listPrefixes(field.getPathList())));
    return data.toBuilder()
        .clearDependencies()
        .addAllDependencies(
            data.getDependenciesList().stream()
                .filter(dependency -> paths.contains(dependency.getPathList()))
                .toList())
        .clearEnumSources()
        .addAllEnumSources(
            data.getEnumSourcesList().stream()
                .filter(source -> paths.contains(source.getPathList()))
                .toList())
        .clearFlagSources()
        .addAllFlagSources(
            data.getFlagSourcesList().stream()
                .filter(source -> paths.contains(source.getPathList()))
                .toList())
        .clearVisibleObjectHashes()
        .addAllVisibleObjectHashes(VisibleObjects.filterHashes(data, paths))
        .clearNullableSources()
        .addAllNullableSources(
            data.getNullableSourcesList().stream()
                .filter(source -> paths.contains(source.getPathList()))
                .toList())
        .build();
  }

  /** Returns the path segments of all elements whose key is one of {@code texts} or within one. */
  static Set<String> listKeySegments(List<String> texts) {
    Set<String> keys = new HashSet<>(texts);
    texts.forEach(text -> KEY_SEPARATOR.splitAsStream(text).forEach(keys::add));
    Set<String> segments = new HashSet<>(keys);
    keys.forEach(key -> segments.add(CollectionShape.ListShape.hashKeyText(key)));
    return segments;
  }

  static List<List<String>> listErasedElementFields(
      ResidualData data, List<String> collectionPath, Set<String> segments) {
    int depth = collectionPath.size();
    return data.getFieldsList().stream()
        .filter(
            field ->
                field.getPathCount() > depth + 1
                    && isWithin(field, collectionPath)
                    && !segments.contains(field.getPath(depth)))
        .<List<String>>map(ResidualField::getPathList)
        .toList();
  }

  private static boolean isWithin(ResidualField field, List<String> path) {
    return field.getPathCount() >= path.size()
        && field.getPathList().subList(0, path.size()).equals(path);
  }
}
