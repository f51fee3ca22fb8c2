package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The conflicts that a residual has with its unedited payload, because that payload has fields of
 * its own residual. Such a conflict is no evidence of an edit.
 *
 * @param hashes one for the path and value of each such part, and then one for the whole payload
 * @param changesPayload whether the residual's fields move a part away from its stored value
 */
public record Contradictions(List<Integer> hashes, boolean changesPayload) {
  private static final Contradictions NONE = new Contradictions(List.of(), false);

  public static Contradictions findContradictions(Conversion conversion, Conversion.Loss loss) {
    return Trial.runOrElse(
        () -> compareForms(conversion, loss), new Contradictions(List.of(), true));
  }

  private static Contradictions compareForms(Conversion conversion, Conversion.Loss loss)
      throws IOException {
    Conversion opposite = conversion.withoutReplays().reverse();
    Shape shape = conversion.target().shape();
    Object restoredForm = opposite.computeSourceForm(loss.sourceValue());
    if (FieldDiff.findDifferencesByIndex(shape, restoredForm, loss.targetValue()).isEmpty()) {
      return NONE;
    }
    List<List<String>> changedPaths =
        FieldDiff.findDifferencesByIndex(
                shape, restoredForm, opposite.computeSourceForm(loss.roundTripped()))
            .stream()
            .<List<String>>map(ResidualField::getPathList)
            .toList();
    if (changedPaths.isEmpty()) {
      return NONE;
    }
    SourceComparison comparison =
        new SourceComparison(opposite, loss.targetValue(), /* ignoresNotation= */ false);
    Predicate<List<String>> isUnlikeStored = comparison.findPathsUnlikeStored(restoredForm);
    // A change towards the stored value conflicts only if the result converts unlike the payload.
    List<List<String>> paths =
        comparison.findDifferingResults(loss.targetValue(), restoredForm).isEmpty()
            ? changedPaths.stream().filter(isUnlikeStored).toList()
            : changedPaths;
    if (paths.isEmpty()) {
      return NONE;
    }
    ValueNode payload = new ValueNode(shape, loss.targetValue());
    List<Integer> hashes = new ArrayList<>();
    paths.forEach(path -> hashes.add(hashPart(payload, path)));
    hashes.add(hashPart(payload, List.of()));
    return new Contradictions(hashes, paths.stream().anyMatch(isUnlikeStored));
  }

  static int hashPart(ValueNode root, List<String> path) {
    return 31 * path.hashCode() + ScalarDigests.computeDigest(root.findNode(path));
  }
}
