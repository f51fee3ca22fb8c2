package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.internal.protocol.WrittenDefault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new field that an application wrote with the constant that the converter gives it. The
 * round trip does not lose that field, but a corrected converter would give it another value.
 */
final class WrittenDefaults {
  private WrittenDefaults() {}

  /**
   * Returns the hidden fields of {@code value} that are not among the fields of its residual.
   *
   * @param previous for an update, the residual of the record that it has read. A default of that
   *     record is still derived. Null for a write that states every field.
   */
  static List<WrittenDefault> listDefaults(
      Conversion down, Object value, ResidualData residual, @Nullable ResidualData previous) {
    if (down.forward().lossless || down.samples().getDefaults().isEmpty()) {
      return List.of();
    }
    ValueNode root = new ValueNode(down.source().shape(), value);
    Set<List<String>> lostPaths = listPathsAndAncestors(residual);
    Set<List<String>> earlierPaths = previous == null ? Set.of() : listPathsAndAncestors(previous);
    List<WrittenDefault> defaults = new ArrayList<>();
    for (Map.Entry<String, Optional<ByteString>> entry : down.samples().getDefaults().entrySet()) {
      String pattern = entry.getKey();
      boolean isWritten =
          previous == null
              || previous.getWrittenDefaultsList().stream()
                  .anyMatch(earlier -> earlier.getPattern().equals(pattern));
      List<List<String>> paths =
          ValuePatterns.listPaths(root, pattern).stream()
              .filter(path -> !lostPaths.contains(path))
              .toList();
      if (paths.stream().anyMatch(path -> isWritten || earlierPaths.contains(path))
          && paths.stream().allMatch(path -> hasValue(root.findNode(path), entry.getValue()))) {
        WrittenDefault.Builder written =
            WrittenDefault.newBuilder().setPattern(pattern).setRevision(down.backward().revision);
        entry.getValue().ifPresent(written::setValue);
        defaults.add(written.build());
      }
    }
    return defaults;
  }

  /** Returns {@code residual} with a field for each default that {@code up} may not reproduce. */
  static ResidualData addFields(Conversion up, Object converted, ResidualData residual)
      throws IOException {
    ResidualData.Builder result = null;
    for (WrittenDefault written : residual.getWrittenDefaultsList()) {
      Optional<ByteString> value =
          written.hasValue() ? Optional.of(written.getValue()) : Optional.empty();
      if (written.getRevision() == up.forward().revision
          && Objects.equals(value, up.reverseSamples().getDefaults().get(written.getPattern()))) {
        continue;
      }
      ValueNode root = new ValueNode(up.target().shape(), converted);
      Set<List<String>> ancestors = listPathsAndAncestors(residual);
      Set<List<String>> subtrees = new HashSet<>();
      residual.getFieldsList().forEach(field -> subtrees.add(field.getPathList()));
      for (List<String> path : ValuePatterns.listPaths(root, written.getPattern())) {
        if (!ancestors.contains(path) && !ResidualMerge.isCovered(path, subtrees)) {
          result = result == null ? residual.toBuilder() : result;
          ResidualField.Builder field = result.addFieldsBuilder().addAllPath(path);
          value.ifPresent(field::setValue);
          // A checksum that never matches keeps the field from changing the source form.
          field.setRoundTripChecksum(FieldDiff.computeChecksum(root.findNode(path)) + 1);
        }
      }
    }
    return result == null ? residual : result.build();
  }

  private static boolean hasValue(@Nullable ValueNode node, Optional<ByteString> expected) {
    return node == null
        ? expected.isEmpty()
        : Trial.runOrElse(
            () -> expected.equals(Optional.of(node.getShape().codec().encode(node.getValue()))),
            false);
  }

  private static Set<List<String>> listPathsAndAncestors(ResidualData residual) {
    Set<List<String>> paths = new HashSet<>();
    residual
        .getFieldsList()
        .forEach(field -> paths.addAll(ResidualMerge.listPrefixes(field.getPathList())));
    return paths;
  }
}
