package io.phasegate.core.format;

import io.phasegate.internal.protocol.EnumSource;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The enums of a payload from which the converter derives booleans of the residual, such as a role
 * and its flags. Their checksums prove an edit for which {@link MaskedFields} can only search.
 */
final class FlagSources {
  private final Map<List<String>, List<EnumSource>> sourcesByPath = new HashMap<>();

  FlagSources(List<EnumSource> sources) {
    for (EnumSource source : sources) {
      sourcesByPath.computeIfAbsent(source.getPathList(), unused -> new ArrayList<>()).add(source);
    }
  }

  /** Omits an unrelated enum, because its checksum would reveal it after its erasure. */
  static List<EnumSource> findSources(Conversion conversion, Conversion.Loss loss)
      throws IOException {
    ValueNode roundTripped = new ValueNode(conversion.source().shape(), loss.roundTripped());
    ValueNode payload = new ValueNode(conversion.target().shape(), loss.targetValue());
    Map<List<String>, Boolean> isRelatedByPatterns = new HashMap<>();
    List<EnumSource> sources = new ArrayList<>();
    for (ResidualField field : loss.fields()) {
      List<String> path = field.getPathList();
      ValueNode flag = path.isEmpty() ? null : roundTripped.findNode(path);
      if (flag == null || !(flag.getValue() instanceof Boolean)) {
        continue;
      }
      String pattern = Objects.requireNonNull(ValuePatterns.findPattern(roundTripped, path));
      if (conversion.samples().getHiddenPatterns().contains(pattern)) {
        continue;
      }
      for (EnumSource source : EnumSources.listSiblingEnums(roundTripped, payload, path)) {
        List<String> sourcePath = source.getSourcePathList();
        if (isRelatedByPatterns.computeIfAbsent(
            List.of(pattern, sourcePath.get(sourcePath.size() - 1)),
            unused -> EnumSources.affectsResult(conversion.reverse(), payload, sourcePath, path))) {
          sources.add(source);
        }
      }
    }
    return sources;
  }

  /**
   * Returns whether restoring {@code fields} would replace an edited source of one of them.
   *
   * @param before the source form without {@code fields}
   * @param after the source form with them
   */
  boolean undoesEdit(
      List<ResidualField> fields, ValueNode stored, ValueNode before, ValueNode after)
      throws IOException {
    for (ResidualField field : fields) {
      for (EnumSource source : sourcesByPath.getOrDefault(field.getPathList(), List.of())) {
        List<String> path = source.getSourcePathList();
        int storedChecksum = FieldDiff.computeChecksum(stored.findNode(path));
        int restoredChecksum = FieldDiff.computeChecksum(after.findNode(path));
        if (storedChecksum != source.getChecksum()
            && restoredChecksum != storedChecksum
            && restoredChecksum != FieldDiff.computeChecksum(before.findNode(path))) {
          return true;
        }
      }
    }
    return false;
  }
}
