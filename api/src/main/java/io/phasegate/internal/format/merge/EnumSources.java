package io.phasegate.internal.format.merge;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.protocol.EnumSource;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects an edit from one constant of an enum to another that the converter maps to the same
 * value. The converted record cannot show it, so the residual has a checksum of the constant.
 */
public final class EnumSources {
  private final Conversion conversion;
  private final ValueNode source;
  private final ValueNode converted;
  private final Map<List<String>, Boolean> refinesByNames = new HashMap<>();

  EnumSources(Conversion conversion, Object sourceValue, Object converted) {
    this.conversion = conversion;
    this.source = new ValueNode(conversion.source().shape(), sourceValue);
    this.converted = new ValueNode(conversion.target().shape(), converted);
  }

  /** Returns the enums that the payload has in the same object as an enum of the residual. */
  public static List<EnumSource> findSources(Conversion conversion, Conversion.Loss loss)
      throws IOException {
    ValueNode roundTripped = new ValueNode(conversion.source().shape(), loss.roundTripped());
    ValueNode payload = new ValueNode(conversion.target().shape(), loss.targetValue());
    List<EnumSource> sources = new ArrayList<>();
    for (ResidualField field : loss.fields()) {
      if (field.getPathCount() > 0
          && !listConstants(roundTripped.findNode(field.getPathList())).isEmpty()) {
        sources.addAll(listSiblingEnums(roundTripped, payload, field.getPathList()));
      }
    }
    return sources;
  }

  /** Returns the enums of the object in {@code payload} that corresponds to that of a field. */
  static List<EnumSource> listSiblingEnums(
      ValueNode roundTripped, ValueNode payload, List<String> fieldPath) throws IOException {
    List<EnumSource> sources = new ArrayList<>();
    List<String> parentPath =
        roundTripped.addKeySegments(fieldPath.subList(0, fieldPath.size() - 1));
    ValueNode parent = payload.findNode(parentPath);
    if (parent != null && parent.getShape() instanceof StructShape struct) {
      for (StructShape.Field sibling : struct.getComparedFields()) {
        ValueNode node = parent.findNode(List.of(sibling.name()));
        if (!listConstants(node).isEmpty()) {
          sources.add(
              EnumSource.newBuilder()
                  .addAllPath(fieldPath)
                  .addAllSourcePath(parentPath)
                  .addSourcePath(sibling.name())
                  .setChecksum(FieldDiff.computeChecksum(node))
                  .build());
        }
      }
    }
    return sources;
  }

  /** Returns the constants of the node's type, or none if it is no enum. */
  static List<?> listConstants(@Nullable ValueNode node) {
    Object value = node == null ? null : node.getValue();
    if (value instanceof Enum<?> constant) {
      return List.of(constant.getDeclaringClass().getEnumConstants());
    }
    return value instanceof EnumValueDescriptor constant
        ? constant.getType().getValues()
        : List.of();
  }

  /** Returns the patterns of the sources of {@code data} if none of them is edited. */
  Set<String> listUneditedPatterns(ResidualData data) throws IOException {
    Set<String> patterns = new HashSet<>();
    Set<String> editedPatterns = new HashSet<>();
    for (EnumSource entry : data.getEnumSourcesList()) {
      String pattern = ValuePatterns.findPattern(source, entry.getSourcePathList());
      if (pattern != null) {
        (isEdited(entry) ? editedPatterns : patterns).add(pattern);
      }
    }
    patterns.removeAll(editedPatterns);
    return patterns;
  }

  /** Returns the fields of {@code data} without the enums that an edit has overridden. */
  List<ResidualField> removeOverriddenFields(ResidualData data) throws IOException {
    List<EnumSource> edited = new ArrayList<>();
    Set<List<String>> paths = new HashSet<>();
    for (EnumSource entry : data.getEnumSourcesList()) {
      if (isEdited(entry)) {
        edited.add(entry);
        paths.add(entry.getPathList());
      }
    }
    List<ResidualField> fields =
        data.getFieldsList().stream().filter(field -> paths.contains(field.getPathList())).toList();
    if (fields.isEmpty()) {
      return data.getFieldsList();
    }
    Set<List<String>> overridden = Trial.runOrElse(() -> listOverridden(edited, fields), Set.of());
    return data.getFieldsList().stream()
        .filter(field -> !overridden.contains(field.getPathList()))
        .toList();
  }

  private Set<List<String>> listOverridden(List<EnumSource> edited, List<ResidualField> fields)
      throws IOException {
    ValueNode restored =
        new ValueNode(
            source.getShape(),
            conversion.computeSourceForm(
                FieldPatch.applyFields(converted.getShape(), converted.getValue(), fields)));
    Set<List<String>> overridden = new HashSet<>();
    for (EnumSource entry : edited) {
      List<String> sourcePath = entry.getSourcePathList();
      if (FieldDiff.computeChecksum(restored.findNode(sourcePath))
              != FieldDiff.computeChecksum(source.findNode(sourcePath))
          && isRefinement(entry)) {
        overridden.add(entry.getPathList());
      }
    }
    return overridden;
  }

  private boolean isEdited(EnumSource entry) throws IOException {
    ValueNode node = source.findNode(entry.getSourcePathList());
    return node != null && FieldDiff.computeChecksum(node) != entry.getChecksum();
  }

  /** Returns whether each of the two enums is converted to the other. */
  private boolean isRefinement(EnumSource entry) {
    List<String> path = entry.getPathList();
    List<String> sourcePath = entry.getSourcePathList();
    return refinesByNames.computeIfAbsent(
        Arrays.asList(
            ValuePatterns.findPattern(converted, path),
            ValuePatterns.findPattern(source, sourcePath)),
        unused ->
            affectsResult(conversion, source, sourcePath, path)
                && affectsResult(conversion.reverse(), converted, path, sourcePath));
  }

  /** Returns whether the enum at {@code path} affects the part at {@code resultPath}. */
  static boolean affectsResult(
      Conversion conversion, ValueNode argument, List<String> path, List<String> resultPath) {
    Set<Integer> checksums = new HashSet<>();
    for (Object constant : listConstants(argument.findNode(path))) {
      Trial.runOrElse(
          () -> {
            Object result = conversion.convertForward(argument.replacePart(path, constant));
            return checksums.add(
                FieldDiff.computeChecksum(
                    new ValueNode(conversion.target().shape(), result).findNode(resultPath)));
          },
          false);
      if (checksums.size() > 1) {
        return true;
      }
    }
    return false;
  }
}
