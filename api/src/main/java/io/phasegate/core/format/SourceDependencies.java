package io.phasegate.core.format;

import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.internal.protocol.SourceDependency;
import java.io.IOException;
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
final class SourceDependencies {
  private static final Pattern KEY_SEPARATOR = Pattern.compile("[,;|\\s]+");

  private interface Finder {
    List<SourceDependency> findDependencies(Conversion down, Conversion.Loss loss)
        throws IOException;
  }

  private SourceDependencies() {}

  /** A merge function can restore any field, so its residuals have no dependencies. */
  static List<SourceDependency> findDependencies(Conversion conversion, Conversion.Loss loss) {
    if (conversion.isUpward() || conversion.backward().merge != null) {
      return List.of();
    }
    List<SourceDependency> dependencies = new ArrayList<>();
    for (Finder finder :
        List.<Finder>of(TextCopies::findDependencies, SharedCollections::findDependencies)) {
      try {
        dependencies.addAll(finder.findDependencies(conversion, loss));
      } catch (CheckedFunction.ImpurityException e) {
        throw e;
      } catch (IOException | RuntimeException | AssertionError | StackOverflowError rejected) {
        // A trial value need not be valid data. The fields then stay until a merge.
      }
    }
    return dependencies;
  }

  /**
   * Returns {@code data} without the texts and elements that occur nowhere in {@code writtenTexts}.
   * One that the write only moved still occurs.
   */
  static ResidualData removeErasedFields(ResidualData data, List<String> writtenTexts) {
    String writtenText = String.join("\n", writtenTexts);
    Set<List<String>> erasedPaths = new HashSet<>();
    Set<Integer> erasedGroups = new HashSet<>();
    Set<String> segments = null;
    for (SourceDependency dependency : data.getDependenciesList()) {
      if (!dependency.hasText()) {
        segments = segments == null ? listKeySegments(writtenTexts) : segments;
        erasedPaths.addAll(listErasedElementFields(data, dependency.getPathList(), segments));
      } else if (!writtenText.contains(dependency.getText())) {
        erasedPaths.add(dependency.getPathList());
        erasedGroups.add(dependency.getGroup());
      }
    }
    ResidualData.Builder result = data.toBuilder().clearFields().clearDependencies();
    Set<List<String>> siblingPaths = new HashSet<>();
    for (SourceDependency dependency : data.getDependenciesList()) {
      if (dependency.hasText() && erasedGroups.contains(dependency.getGroup())) {
        siblingPaths.add(dependency.getPathList());
      }
      if (!erasedPaths.contains(dependency.getPathList())) {
        result.addDependencies(dependency);
      }
    }
    for (ResidualField field : data.getFieldsList()) {
      if (!erasedPaths.contains(field.getPathList())) {
        result.addFields(siblingPaths.contains(field.getPathList()) ? markEdited(field) : field);
      }
    }
    return result.build();
  }

  /** Without the erased part of its text, the merge could take {@code field} for unedited. */
  private static ResidualField markEdited(ResidualField field) {
    return field.toBuilder().setRoundTripChecksum(field.getRoundTripChecksum() + 1).build();
  }

  /** Returns the path segments of all elements whose key is one of {@code texts} or within one. */
  private static Set<String> listKeySegments(List<String> texts) {
    Set<String> keys = new HashSet<>(texts);
    texts.forEach(text -> KEY_SEPARATOR.splitAsStream(text).forEach(keys::add));
    Set<String> segments = new HashSet<>(keys);
    keys.forEach(key -> segments.add(CollectionShape.ListShape.hashKeyText(key)));
    return segments;
  }

  private static List<List<String>> listErasedElementFields(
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

  static boolean isWithin(ResidualField field, List<String> path) {
    return field.getPathCount() >= path.size()
        && field.getPathList().subList(0, path.size()).equals(path);
  }
}
