package io.phasegate.core.format;

import io.phasegate.core.format.SampleEdits.Edit;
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

  /**
   * By the template of an edit and a field pattern. A field that survives the edit needs no more.
   */
  private final Map<List<?>, Integer> remainingTrialCounts = new HashMap<>();

  private record Sample(Object newer, ValueNode older, List<ResidualField> fields) {}

  /** What an edit did to the residual fields of a sample. */
  private record Outcome(Set<ResidualField> discarded, Set<ResidualField> withSameRoundTrip) {}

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
      List<List<String>> patterns =
          sample.fields().stream().map(this::computePattern).distinct().toList();
      for (List<String> pattern : patterns) {
        isNeeded |= trialCounts.merge(pattern, 1, Integer::sum) <= TRIALS_PER_PATTERN;
      }
      if (!isNeeded) {
        continue;
      }
      // A field that is merely bounded by the edited one survives at one of the extremes.
      for (SampleEdits.Extreme extreme : SampleEdits.Extreme.values()) {
        SampleEdits edits =
            new SampleEdits(sample.older(), samples.stream().map(Sample::older).toList(), extreme);
        runEdits(
            sample,
            edits.getReplacements().stream().filter(edit -> isUndecided(edit, patterns)).toList());
        edits.getOtherEdits().stream()
            .filter(edit -> isUndecided(edit, patterns))
            .forEach(edit -> runEdits(sample, List.of(edit)));
      }
    }
    return new SourceDependencies(
        verdicts.keySet().stream()
            .filter(
                dependency -> verdicts.getOrDefault(dependency, false) && hasValidKey(dependency))
            .collect(
                Collectors.groupingBy(
                    dependency -> List.copyOf(dependency.getFieldPatternList()))));
  }

  private boolean isUndecided(Edit edit, List<List<String>> patterns) {
    return patterns.stream()
        .anyMatch(
            pattern -> remainingTrialCounts.getOrDefault(List.of(edit.template(), pattern), 1) > 0);
  }

  private void countTrial(Sample sample, Edit edit, Outcome outcome) {
    int initialCount = TRIALS_PER_PATTERN * (edit.template().getComparesValue() ? 2 : 1);
    Map<List<String>, Boolean> discardedByPattern = new HashMap<>();
    sample
        .fields()
        .forEach(
            field ->
                discardedByPattern.merge(
                    computePattern(field),
                    outcome.discarded().contains(field),
                    Boolean::logicalAnd));
    discardedByPattern.forEach(
        (pattern, isDiscarded) -> {
          List<?> key = List.of(edit.template(), pattern);
          remainingTrialCounts.put(
              key, isDiscarded ? remainingTrialCounts.getOrDefault(key, initialCount) - 1 : 0);
        });
  }

  private boolean hasValidKey(SourceDependency dependency) {
    return !dependency.hasKeyField()
        || verdicts.getOrDefault(
            dependency.toBuilder().clearElementPath().clearComparesValue().build(), false);
  }

  /** Bisects {@code edits}, because most of them discard nothing. */
  private void runEdits(Sample sample, List<Edit> edits) {
    if (edits.isEmpty()) {
      return;
    }
    Outcome outcome = mergeAfterEdits(sample, edits);
    if (edits.size() > 1 && (outcome == null || !outcome.discarded().isEmpty())) {
      runEdits(sample, edits.subList(0, edits.size() / 2));
      runEdits(sample, edits.subList(edits.size() / 2, edits.size()));
    } else if (outcome != null) {
      for (Edit edit : edits) {
        countTrial(sample, edit, outcome);
        sample.fields().forEach(field -> recordTrial(sample, edit, field, outcome));
      }
    }
  }

  private void recordTrial(Sample sample, Edit edit, ResidualField field, Outcome outcome) {
    SourceDependency dependency =
        edit.template().toBuilder().addAllFieldPattern(computePattern(field)).build();
    Shape sourceShape =
        Objects.requireNonNull(sample.older().findNode(dependency.getSourcePathList())).getShape();
    if (!(sourceShape instanceof CollectionShape) || !dependency.getComparesValue()) {
      verdicts.merge(dependency, isPart(sample, dependency, field, outcome), Boolean::logicalAnd);
    }
    if (!dependency.getFieldPatternList().contains(SourceDependencies.ANY_ELEMENT)) {
      return;
    }
    for (String keyField : listKeyCandidates(sourceShape)) {
      SourceDependency.Builder keyed = dependency.toBuilder().setKeyField(keyField);
      if (dependency.getElementPathList().equals(List.of(keyField))) {
        // A field that only copies the key is no key: an edit of it keeps the element's fields.
        keyed.clearElementPath().clearComparesValue();
      }
      verdicts.merge(
          keyed.build(), isPart(sample, keyed.build(), field, outcome), Boolean::logicalAnd);
    }
  }

  /**
   * A constraint between two fields can also make the merge discard one. So a part of a value must
   * be derived from it by the up converter, or occur in its text.
   */
  private static boolean isPart(
      Sample sample, SourceDependency dependency, ResidualField field, Outcome outcome) {
    if (!outcome.discarded().contains(field)) {
      return false;
    }
    ValueNode source =
        SourceDependencies.listSources(dependency, sample.older(), List.of(field)).get(0).node();
    return source != null
        && (!dependency.getComparesValue()
            || !outcome.withSameRoundTrip().contains(field)
            || SourceDependencies.containsParts(source, List.of(field)));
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
  private @Nullable Outcome mergeAfterEdits(Sample sample, List<Edit> edits) {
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
      return new Outcome(
          discarded,
          new HashSet<>(
              FieldDiff.findDifferences(
                  down.source().shape(), sample.newer(), down.convertBackward(edited))));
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
