package io.phasegate.core.format;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import io.phasegate.protocol.ResidualData;
import io.phasegate.protocol.ResidualField;
import io.phasegate.protocol.SourceDependency;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link SourceDependencies} of a pair of converters. It edits each field of samples in
 * the older version, and reports a dependency only if the merge discards a residual field in every
 * trial.
 */
final class DependencyAnalysis {
  private static final int TRIALS_PER_PATTERN = 4;

  private final Conversion down;
  private final List<Sample> samples = new ArrayList<>();
  private final Map<SourceDependency, Boolean> verdicts = new LinkedHashMap<>();

  private record Sample(Object newer, ValueNode older, List<ResidualField> fields) {}

  /** A change of one field of the older version. {@code template} lacks only the field pattern. */
  private record Edit(SourceDependency template, ResidualField change) {}

  private DependencyAnalysis(Conversion down) {
    this.down = down;
  }

  /** A merge function or an opaque codec hides which fields survive an edit, so neither has any. */
  static SourceDependencies findDependencies(Conversion down) {
    if (down.forward().lossless || down.backward().merge != null) {
      return SourceDependencies.NONE;
    }
    DependencyAnalysis analysis = new DependencyAnalysis(down);
    for (int index = 0; index < SampleGenerator.SAMPLE_COUNT; index++) {
      analysis.addSample(SampleGenerator.generateSample(down.source(), index));
    }
    return analysis.runTrials();
  }

  private void addSample(@Nullable Object newer) {
    try {
      if (newer != null) {
        Object older = down.reverse().computeSourceForm(newer);
        samples.add(
            new Sample(
                newer,
                new ValueNode(down.target().shape(), older),
                FieldDiff.findDifferences(
                    down.source().shape(), newer, down.convertBackward(older))));
      }
    } catch (IOException | RuntimeException | AssertionError | StackOverflowError rejectedSample) {
      // A sample need not be valid data.
    }
  }

  private SourceDependencies runTrials() {
    Map<List<String>, Integer> trialCounts = new HashMap<>();
    for (Sample sample : samples) {
      boolean isNeeded = false;
      for (List<String> pattern :
          sample.fields().stream().map(this::computePattern).distinct().toList()) {
        isNeeded |= trialCounts.merge(pattern, 1, Integer::sum) <= TRIALS_PER_PATTERN;
      }
      if (isNeeded) {
        List<Edit> replacements = new ArrayList<>();
        List<Edit> erasures = new ArrayList<>();
        collectEdits(sample.older(), List.of(), replacements, erasures);
        runEdits(sample, replacements);
        erasures.forEach(erasure -> runEdits(sample, List.of(erasure)));
      }
    }
    return new SourceDependencies(
        verdicts.keySet().stream()
            .filter(verdicts::get)
            .collect(
                Collectors.groupingBy(
                    dependency -> List.copyOf(dependency.getFieldPatternList()))));
  }

  private void collectEdits(
      ValueNode node, List<String> path, List<Edit> replacements, List<Edit> erasures) {
    SourceDependency template = SourceDependency.newBuilder().addAllSourcePath(path).build();
    ResidualField.Builder change = ResidualField.newBuilder().addAllPath(path);
    try {
      if (node.getShape() instanceof StructShape struct) {
        for (StructShape.Field field : struct.getComparedFields()) {
          ValueNode child = node.findNode(List.of(field.name()));
          if (child != null && !field.equals(UnknownFields.FIELD)) {
            collectEdits(
                child,
                Stream.concat(path.stream(), Stream.of(field.name())).toList(),
                replacements,
                erasures);
          }
        }
        if (!path.isEmpty()) {
          erasures.add(new Edit(template, change.build()));
        }
      } else if (node.getShape() instanceof CollectionShape collection) {
        erasures.add(
            new Edit(
                template,
                change
                    .setValue(
                        collection.codec().encode(collection.fromEntries(new LinkedHashMap<>())))
                    .build()));
      } else if (isSelector(node.getValue())) {
        erasures.add(new Edit(template, change.build()));
      } else {
        for (Sample other : samples) {
          ValueNode replacement = other.older().findNode(path);
          if (replacement != null
              && !StructuralEquality.isEqual(replacement.getValue(), node.getValue())) {
            replacements.add(
                new Edit(
                    template.toBuilder().setValueChecksum(0).build(),
                    change
                        .setValue(node.getShape().codec().encode(replacement.getValue()))
                        .build()));
            break;
          }
        }
      }
    } catch (IOException | RuntimeException notEncodable) {
      // The field gets no dependency, so its parts stay until a merge.
    }
  }

  /**
   * Such a value often selects a converter's branch, and a few trials do not cover all branches.
   */
  private static boolean isSelector(Object value) {
    return value instanceof Boolean
        || value instanceof Enum
        || value instanceof EnumValueDescriptor;
  }

  /** Bisects {@code edits}, because most of them discard nothing. */
  private void runEdits(Sample sample, List<Edit> edits) {
    if (edits.isEmpty()) {
      return;
    }
    Set<ResidualField> discarded = findDiscardedFields(sample, edits);
    if (edits.size() > 1 && (discarded == null || !discarded.isEmpty())) {
      runEdits(sample, edits.subList(0, edits.size() / 2));
      runEdits(sample, edits.subList(edits.size() / 2, edits.size()));
    } else if (discarded != null) {
      for (Edit edit : edits) {
        sample
            .fields()
            .forEach(field -> recordTrial(sample, edit, field, discarded.contains(field)));
      }
    }
  }

  private void recordTrial(Sample sample, Edit edit, ResidualField field, boolean isDiscarded) {
    SourceDependency dependency =
        edit.template().toBuilder().addAllFieldPattern(computePattern(field)).build();
    verdicts.merge(dependency, isDiscarded, Boolean::logicalAnd);
    if (dependency.getFieldPatternList().contains(SourceDependencies.ANY_ELEMENT)) {
      ValueNode source =
          Objects.requireNonNull(sample.older().findNode(dependency.getSourcePathList()));
      for (String keyField : listKeyCandidates(source.getShape())) {
        SourceDependency keyed = dependency.toBuilder().setKeyField(keyField).build();
        verdicts.merge(
            keyed,
            isDiscarded && SourceDependencies.findOrphans(keyed, source, List.of(field)).isEmpty(),
            Boolean::logicalAnd);
      }
    }
  }

  /** The older version need not declare the key of a list, and may have renamed it. */
  private static List<String> listKeyCandidates(Shape shape) {
    if (shape instanceof CollectionShape.ListShape list
        && list.element() instanceof StructShape element) {
      return element.getFields().stream()
          .filter(field -> field.shape() instanceof Shape.Scalar)
          .map(StructShape.Field::name)
          .toList();
    }
    return shape instanceof CollectionShape.MapShape ? List.of("") : List.of();
  }

  /** Returns null if a constructor or converter rejects the edited sample. */
  private @Nullable Set<ResidualField> findDiscardedFields(Sample sample, List<Edit> edits) {
    try {
      Object edited =
          FieldPatch.applyFields(
              down.target().shape(),
              sample.older().getValue(),
              edits.stream().map(Edit::change).toList());
      Object merged =
          down.reverse()
              .convertAndMerge(
                  edited, ResidualData.newBuilder().addAllFields(sample.fields()).build());
      Set<ResidualField> discarded = new HashSet<>();
      for (ResidualField difference :
          FieldDiff.findDifferences(down.source().shape(), sample.newer(), merged)) {
        sample.fields().stream()
            .filter(field -> isWithin(field, difference))
            .forEach(discarded::add);
      }
      return discarded;
    } catch (IOException | RuntimeException | AssertionError | StackOverflowError rejectedSample) {
      return null;
    }
  }

  private static boolean isWithin(ResidualField field, ResidualField ancestor) {
    return field.getPathCount() >= ancestor.getPathCount()
        && field.getPathList().subList(0, ancestor.getPathCount()).equals(ancestor.getPathList());
  }

  private List<String> computePattern(ResidualField field) {
    return SourceDependencies.computePattern(down.source().shape(), field);
  }
}
