package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.merge.FieldEffects.Effect;
import io.phasegate.internal.format.merge.FieldRelations.Relation;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.NullableSource;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the residual fields that alone determine a field of the older version, as cents do dollars.
 * Restoring such a field would undo any edit of that source, so old code removes it with the edit.
 */
final class Refinements {
  private record Refinement(ResidualField field, Relation relation) {}

  private Refinements() {}

  static List<NullableSource> findSources(
      Conversion down, List<ResidualField> fields, ValueNode newer, ValueNode older) {
    if (down.backward().merge != null) {
      return List.of();
    }
    FieldRelations relations = new FieldRelations(down, newer, older);
    Map<List<String>, List<Refinement>> batches = new LinkedHashMap<>();
    for (ResidualField field : fields) {
      if (!down.samples().isHidden(newer, field.getPathList())) {
        for (Relation relation :
            relations.listScalarRelations(field.getPathList(), Effect::isDetermined)) {
          // The merge can restore parts of an untyped value.
          if (relation.reverseEffect().isScalar()) {
            batches
                .computeIfAbsent(relation.effect().template(), unused -> new ArrayList<>())
                .add(new Refinement(field, relation));
          }
        }
      }
    }
    List<NullableSource> sources = new ArrayList<>();
    for (List<Refinement> batch : batches.values()) {
      List<ResidualField> remaining = listRemainingFields(fields, batch, batches.values());
      sources.addAll(
          Trial.runOrElse(() -> confirmSources(down, batch, remaining, older), List.of()));
    }
    return sources;
  }

  /** Returns the fields that an edit of the sources of {@code batch} would not remove. */
  private static List<ResidualField> listRemainingFields(
      List<ResidualField> fields, List<Refinement> batch, Collection<List<Refinement>> allBatches) {
    Set<List<String>> sourcePaths = new HashSet<>();
    batch.forEach(refinement -> sourcePaths.add(refinement.relation().source().path()));
    Set<List<String>> removedPaths =
        allBatches.stream()
            .flatMap(List::stream)
            .filter(refinement -> sourcePaths.contains(refinement.relation().source().path()))
            .<List<String>>map(refinement -> refinement.field().getPathList())
            .collect(Collectors.toSet());
    return fields.stream().filter(field -> !removedPaths.contains(field.getPathList())).toList();
  }

  /** Returns whether {@code written} has another value at the source of a refinement. */
  static boolean isEdited(NullableSource source, ValueNode written) {
    return ScalarDigests.computeDigest(written.findNode(source.getSourcePathList()))
        != source.getSourceDigest();
  }

  /**
   * A converter can take another branch for this record than for the samples. So a trial edits each
   * source, and requires that the edit reaches the field and that restoring the field undoes it. It
   * must reach no {@code remaining} field: once the edit is reversed, the merge would take that one
   * for unedited, and restore it without the removed field that it complements.
   */
  private static List<NullableSource> confirmSources(
      Conversion down, List<Refinement> batch, List<ResidualField> remaining, ValueNode older)
      throws IOException {
    List<ResidualField> edits = new ArrayList<>();
    for (Refinement refinement : batch) {
      edits.add(createEdit(refinement.relation(), older));
    }
    Object edited = FieldPatch.applyFields(older.getShape(), older.getValue(), edits);
    ValueNode converted = new ValueNode(down.source().shape(), down.convertBackward(edited));
    for (ResidualField field : remaining) {
      if (!FieldDiff.hasRoundTripValue(converted, field)) {
        return List.of();
      }
    }
    Object restored =
        FieldPatch.applyFields(
            converted.getShape(),
            converted.getValue(),
            batch.stream().map(Refinement::field).toList());
    ValueNode restoredForm = new ValueNode(older.getShape(), down.convertForward(restored));
    List<NullableSource> sources = new ArrayList<>();
    for (Refinement refinement : batch) {
      SourceCandidates.Source source = refinement.relation().source();
      int digest = ScalarDigests.computeDigest(older.findNode(source.path()));
      if (ScalarDigests.computeDigest(restoredForm.findNode(source.path())) == digest
          && !FieldDiff.hasRoundTripValue(converted, refinement.field())) {
        sources.add(
            NullableSource.newBuilder()
                .addAllPath(refinement.field().getPathList())
                .addAllSourcePath(source.path())
                .setElementDepth(source.elementDepth())
                .setSourceDigest(digest)
                .build());
      }
    }
    return sources;
  }

  private static ResidualField createEdit(Relation relation, ValueNode older) throws IOException {
    List<String> path = relation.source().path();
    int checksum = FieldDiff.computeChecksum(older.findNode(path));
    ResidualField.Builder edit = ResidualField.newBuilder().addAllPath(path);
    for (ByteString value : relation.effect().values()) {
      if (FieldDiff.computeChecksum(value) != checksum) {
        edit.setValue(value);
      }
    }
    return edit.build();
  }
}
