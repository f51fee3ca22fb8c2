package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Compares the source forms of a merge's candidates with each other and with the stored record. A
 * source form is what the source version would read if a candidate were stored.
 *
 * @param ignoresNotation true for a residual of a release up to 0.2.0, beside which PostgreSQL does
 *     not return the written notation
 */
record SourceComparison(Conversion conversion, Object sourceValue, boolean ignoresNotation) {
  /** A value of the target version, and its source form. */
  record Candidate(Object value, Object sourceForm) {}

  Candidate createCandidate(Object value) throws IOException {
    return new Candidate(value, conversion.computeSourceForm(value));
  }

  Predicate<List<String>> findPathsUnlikeStored(Object sourceForm) throws IOException {
    Set<List<String>> paths = findDifferingSourcePaths(sourceForm, sourceValue);
    Set<List<String>> ancestors = new HashSet<>();
    paths.forEach(path -> ancestors.addAll(FieldPaths.listPrefixes(path)));
    return path -> ancestors.contains(path) || FieldPaths.isCovered(path, paths);
  }

  /** Returns where {@code next} moves the source form away from the stored record. */
  Set<List<String>> findConflictingPaths(Candidate current, Candidate next) throws IOException {
    Set<List<String>> paths = findDifferingSourcePaths(next.sourceForm(), current.sourceForm());
    paths.removeIf(findPathsUnlikeStored(next.sourceForm()).negate());
    return paths;
  }

  /** Returns the source paths in which {@code next} may undo an edit that {@code current} has. */
  Set<List<String>> findChangedPaths(Candidate current, Candidate next) throws IOException {
    Object before = current.sourceForm();
    Object after = next.sourceForm();
    Set<List<String>> paths = findDifferingSourcePaths(after, before);
    if (!paths.isEmpty()) {
      // A change towards the stored value is harmless, and so is a field generated on every call.
      Predicate<List<String>> isUnlikeStored = findPathsUnlikeStored(after);
      if (paths.stream().anyMatch(isUnlikeStored)
          || !(omitsStoredInput(before, after)
              || mixesElements(before, after, paths, isUnlikeStored))) {
        paths.removeIf(isUnlikeStored.negate());
      }
      paths.removeAll(
          findDifferingSourcePaths(conversion.computeSourceForm(current.value()), before));
    }
    return paths;
  }

  /** Returns the paths in which the converter's results for two source values differ. */
  Set<List<String>> findDifferingResults(Object first, Object second) throws IOException {
    return findDifferingPaths(
        conversion.target().shape(),
        conversion.convertForward(first),
        conversion.convertForward(second));
  }

  /**
   * Returns whether {@code after} converts less like the stored record than {@code before} does. A
   * price can return to its stored value and so lose the rebate that was deducted from it.
   */
  private boolean omitsStoredInput(Object before, Object after) throws IOException {
    Set<List<String>> paths = findDifferingResults(sourceValue, after);
    if (paths.isEmpty()) {
      return false;
    }
    Set<List<String>> earlierPaths = findDifferingResults(sourceValue, before);
    paths.removeIf(path -> FieldPaths.isCovered(path, earlierPaths));
    return !paths.isEmpty() && Trial.runOrElse(() -> affectsSourceForm(after, paths), true);
  }

  /** A field that the converter only derives, and that never converts back, is no input. */
  private boolean affectsSourceForm(Object sourceForm, Set<List<String>> paths) throws IOException {
    Shape shape = conversion.target().shape();
    Object converted = conversion.convertForward(sourceForm);
    Object corrected =
        FieldPatch.applyFieldsAt(
            shape,
            converted,
            FieldDiff.findDifferences(shape, conversion.convertForward(sourceValue), converted),
            paths);
    return !findDifferingSourcePaths(
            conversion.computeSourceForm(converted), conversion.computeSourceForm(corrected))
        .isEmpty();
  }

  /**
   * Returns whether a list without a key has each index like the stored record or like {@code
   * before}, and yet has other elements than both. A converter that sorts gives the two different
   * orders.
   */
  private boolean mixesElements(
      Object before,
      Object after,
      Set<List<String>> changedPaths,
      Predicate<List<String>> isUnlikeStored)
      throws IOException {
    Set<List<String>> listPaths = new HashSet<>();
    for (List<String> path : changedPaths) {
      int index = path.indexOf(CollectionShape.ListShape.INDEX_KEY_SEGMENT);
      if (index >= 0 && isUnlikeStored.test(path.subList(0, index))) {
        listPaths.add(path.subList(0, index));
      }
    }
    if (listPaths.isEmpty()) {
      return false;
    }
    Object roundTripped = conversion.computeSourceForm(conversion.convertForward(after));
    for (Object reference : List.of(sourceValue, before)) {
      Set<List<String>> paths =
          findDifferingPaths(
              conversion.source().shape(),
              roundTripped,
              conversion.computeSourceForm(conversion.convertForward(reference)));
      listPaths.removeIf(path -> !FieldPaths.isCovered(path, paths));
    }
    return !listPaths.isEmpty();
  }

  private Set<List<String>> findDifferingSourcePaths(Object first, Object second)
      throws IOException {
    Shape shape = conversion.source().shape();
    return FieldPaths.listPaths(
        ignoresNotation
            ? FieldDiff.findEdits(shape, first, second, /* comparesByIndex= */ true)
            : FieldDiff.findDifferencesByIndex(shape, first, second));
  }

  Set<List<String>> findDifferingPaths(Shape shape, Object first, Object second)
      throws IOException {
    return FieldPaths.listPaths(
        ignoresNotation
            ? FieldDiff.findEdits(shape, first, second, /* comparesByIndex= */ false)
            : FieldDiff.findDifferences(shape, first, second));
  }
}
