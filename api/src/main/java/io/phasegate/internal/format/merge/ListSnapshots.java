package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.CollectionShape.ListShape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.internal.protocol.WrittenDefault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps the {@link WrittenDefaults} of a list that has a merge function and no key. Only that
 * function can match an edited element, and it needs the earlier list. So the residual has the list
 * although the round trip returns it, and a build with a corrected converter passes it on.
 */
public final class ListSnapshots {
  private ListSnapshots() {}

  /** Returns the lists of {@code value} that have one of {@code defaults} and no residual field. */
  static List<ResidualField> createSnapshots(
      Conversion down, Object value, ResidualData residual, List<WrittenDefault> defaults)
      throws IOException {
    if (down.backward().merge == null) {
      return List.of();
    }
    ValueNode root = new ValueNode(down.source().shape(), value);
    Set<List<String>> listPaths = new LinkedHashSet<>();
    for (WrittenDefault written : defaults) {
      for (List<String> path : ValuePatterns.listPaths(root, written.getPattern(), true)) {
        int index = path.indexOf(ListShape.INDEX_KEY_SEGMENT);
        if (index >= 0 && Objects.requireNonNull(root.findNode(path.subList(0, index))).isList()) {
          listPaths.add(path.subList(0, index));
        }
      }
    }
    Set<List<String>> lostPaths = FieldPaths.listPaths(residual.getFieldsList());
    List<ResidualField> snapshots = new ArrayList<>();
    for (List<String> path : listPaths) {
      if (!FieldPaths.isCovered(path, lostPaths)) {
        snapshots.add(createSnapshot(root, path));
      }
    }
    return snapshots;
  }

  private static ResidualField createSnapshot(ValueNode root, List<String> path)
      throws IOException {
    ValueNode list = Objects.requireNonNull(root.findNode(path));
    ByteString encoded = list.getShape().codec().encode(list.getValue());
    return ResidualField.newBuilder()
        .addAllPath(path)
        .setValue(encoded)
        .setRoundTripChecksum(FieldDiff.computeChecksum(encoded))
        .setIsSnapshot(true)
        .build();
  }

  public static ResidualData.Builder removeSnapshots(ResidualData.Builder residual) {
    List<ResidualField> lost =
        residual.getFieldsList().stream().filter(field -> !field.getIsSnapshot()).toList();
    return residual.clearFields().addAllFields(lost);
  }

  /**
   * Returns {@code residual} without its snapshots, unless {@code up} is corrected. The defaults in
   * them that no application wrote then get the corrected value.
   */
  public static ResidualData resolveSnapshots(
      Conversion up, Object converted, ResidualData residual) throws IOException {
    if (residual.getWrittenDefaultsCount() == 0) {
      return residual;
    }
    List<ResidualField> snapshots =
        residual.getFieldsList().stream().filter(ResidualField::getIsSnapshot).toList();
    if (snapshots.isEmpty()) {
      return residual;
    }
    ResidualData.Builder result = removeSnapshots(residual.toBuilder());
    List<WrittenDefault> corrected =
        residual.getWrittenDefaultsList().stream()
            .filter(written -> WrittenDefaults.isCorrected(up, written))
            .toList();
    if (!corrected.isEmpty()) {
      result.addAllFields(
          Trial.runOrElse(() -> correctSnapshots(up, converted, snapshots, corrected), snapshots));
    }
    return result.build();
  }

  private static List<ResidualField> correctSnapshots(
      Conversion up,
      Object converted,
      List<ResidualField> snapshots,
      List<WrittenDefault> corrected)
      throws IOException {
    Object earlier = FieldPatch.applyFields(up.target().shape(), converted, snapshots);
    ValueNode root = new ValueNode(up.target().shape(), earlier);
    List<ResidualField> corrections = new ArrayList<>();
    for (WrittenDefault written : corrected) {
      Optional<ByteString> value = up.reverseSamples().getDefaults().get(written.getPattern());
      Set<Integer> writtenHashes = new HashSet<>(written.getPathHashesList());
      for (List<String> path : ValuePatterns.listPaths(root, written.getPattern(), true)) {
        if (value != null
            && !writtenHashes.contains(WrittenDefaults.hashPath(up.reverseSamples(), root, path))) {
          ResidualField.Builder correction = ResidualField.newBuilder().addAllPath(path);
          value.ifPresent(correction::setValue);
          corrections.add(correction.build());
        }
      }
    }
    if (corrections.isEmpty()) {
      return snapshots;
    }
    ValueNode result =
        new ValueNode(
            root.getShape(), FieldPatch.applyFields(root.getShape(), earlier, corrections));
    List<ResidualField> correctedSnapshots = new ArrayList<>();
    for (ResidualField snapshot : snapshots) {
      if (result.findNode(snapshot.getPathList()) != null) {
        correctedSnapshots.add(createSnapshot(result, snapshot.getPathList()));
      }
    }
    return correctedSnapshots;
  }
}
