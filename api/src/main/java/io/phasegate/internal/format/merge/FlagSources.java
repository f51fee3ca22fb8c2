package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.merge.FieldRelations.Relation;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.protocol.EnumSource;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The fields of a payload whose edit can leave the round-trip value of a residual field unchanged,
 * such as a role beside the flags that the converter derives from it. Their checksums prove an edit
 * for which {@link MaskedFields} can only search.
 */
public final class FlagSources {
  /** Stands for the checksum of a value that old code has replaced, since that could reveal it. */
  private static final int EDITED_CHECKSUM = 1;

  private final Map<List<String>, List<EnumSource>> sourcesByPath = new HashMap<>();

  FlagSources(List<EnumSource> sources) {
    for (EnumSource source : sources) {
      sourcesByPath.computeIfAbsent(source.getPathList(), unused -> new ArrayList<>()).add(source);
    }
  }

  public static List<EnumSource> findSources(Conversion conversion, Conversion.Loss loss)
      throws IOException {
    ValueNode roundTripped = new ValueNode(conversion.source().shape(), loss.roundTripped());
    ValueNode payload = new ValueNode(conversion.target().shape(), loss.targetValue());
    Set<EnumSource> sources =
        new LinkedHashSet<>(findSiblingEnums(conversion, loss, roundTripped, payload));
    // A build with the newer version computes the older one's residual again in each write.
    if (!conversion.isUpward()) {
      FieldRelations relations = new FieldRelations(conversion, roundTripped, payload);
      for (ResidualField field : loss.fields()) {
        if (!conversion.samples().isHidden(roundTripped, field.getPathList())) {
          addSources(sources, field, relations, payload);
        }
      }
    }
    return List.copyOf(sources);
  }

  private static void addSources(
      Set<EnumSource> sources, ResidualField field, FieldRelations relations, ValueNode payload)
      throws IOException {
    for (Relation relation : relations.listScalarRelations(field.getPathList(), effect -> true)) {
      List<String> sourcePath = relation.source().path();
      if (!relation.reverseEffect().isInjective()) {
        sources.add(
            EnumSource.newBuilder()
                .addAllPath(field.getPathList())
                .addAllSourcePath(sourcePath)
                .setChecksum(FieldDiff.computeChecksum(payload.findNode(sourcePath)))
                .build());
      }
    }
  }

  /** Returns {@code data} without the checksums of the values that {@code written} has replaced. */
  static ResidualData markEditedSources(ResidualData data, ValueNode written) throws IOException {
    ResidualData.Builder result = data.toBuilder();
    for (EnumSource.Builder source : result.getFlagSourcesBuilderList()) {
      if (FieldDiff.computeChecksum(written.findNode(source.getSourcePathList()))
          != source.getChecksum()) {
        source.setChecksum(EDITED_CHECKSUM);
      }
    }
    return result.build();
  }

  /**
   * Tries every constant on this record, since the samples of a long enum lack most. Omits an
   * unrelated enum, because its checksum would reveal it after its erasure.
   */
  private static List<EnumSource> findSiblingEnums(
      Conversion conversion, Conversion.Loss loss, ValueNode roundTripped, ValueNode payload)
      throws IOException {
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

  boolean hasEditedSource(ResidualField field, ValueNode stored) throws IOException {
    for (EnumSource source : sourcesByPath.getOrDefault(field.getPathList(), List.of())) {
      if (FieldDiff.computeChecksum(stored.findNode(source.getSourcePathList()))
          != source.getChecksum()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the patterns of the sources whose edits {@link #undoesEdit} detects. */
  Set<String> listCheckedPatterns(List<ResidualField> fields, ValueNode stored) {
    Set<String> patterns = new HashSet<>();
    for (ResidualField field : fields) {
      for (EnumSource source : sourcesByPath.getOrDefault(field.getPathList(), List.of())) {
        patterns.add(ValuePatterns.findPattern(stored, source.getSourcePathList()));
      }
    }
    return patterns;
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
