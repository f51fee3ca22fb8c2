package io.phasegate.testkit;

import com.google.protobuf.Message;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.recursive.comparison.RecursiveComparisonConfiguration;
import org.assertj.core.api.recursive.comparison.RecursiveComparisonDifferenceCalculator;
import org.jspecify.annotations.Nullable;

/**
 * Lets the old build edit one field of a record. The new build must still read each part that the
 * edit does not reach, unless that part would change what the old build reads.
 */
final class EditCheck<O, N> {
  private static final int MAX_DEPTH = 8;

  private final Build<O> oldBuild;
  private final Format<N> newFormat;
  private final FormatState state;

  /** One part of the new build's value, before and after the edit. */
  private record Change(@Nullable Object before, @Nullable Object after) {}

  EditCheck(Build<O> oldBuild, Format<N> newFormat, FormatState state) {
    this.oldBuild = oldBuild;
    this.newFormat = newFormat;
    this.state = state;
  }

  /** {@code stored} must have the old build's version. */
  @SuppressWarnings("unchecked") // A copy has the class of its original.
  void checkEdit(Envelope stored, Random random) {
    O original = oldBuild.format().decode(stored);
    O donor = oldBuild.generator().apply(random);
    O edited;
    Envelope result;
    Change converted;
    try {
      edited = (O) Objects.requireNonNull(editPart(original, donor, random, 0));
      result = oldBuild.format().encode(edited, state, stored);
      converted = new Change(decodeWithoutResiduals(stored), decodeWithoutResiduals(result));
    } catch (ReflectiveOperationException | IllegalArgumentException | PhasegateException e) {
      // Fields of two generated values need not be valid together.
      return;
    }
    N merged = newFormat.decode(result);
    List<String> lostPath =
        findLostPart(List.of(), converted, new Change(newFormat.decode(stored), merged), merged);
    if (!lostPath.isEmpty()) {
      throw new AssertionError(
          "the old build changes %s to %s, and the new build loses field=%s: it reads %s"
              .formatted(original, edited, String.join(".", lostPath), merged));
    }
  }

  private N decodeWithoutResiduals(Envelope stored) {
    return newFormat.decode(stored.toBuilder().clearResiduals().build());
  }

  private static @Nullable Object editPart(
      @Nullable Object value, @Nullable Object donor, Random random, int depth)
      throws ReflectiveOperationException {
    if (!haveSameStructure(value, donor) || depth == MAX_DEPTH) {
      return donor;
    }
    Map<String, @Nullable Object> parts = ValueParts.listParts(value);
    Map<String, @Nullable Object> donorParts = ValueParts.listParts(donor);
    List<String> names = new ArrayList<>(parts.keySet());
    names.retainAll(donorParts.keySet());
    if (names.isEmpty()) {
      return donor;
    }
    String name = names.get(random.nextInt(names.size()));
    return ValueParts.replacePart(
        value, List.of(name), editPart(parts.get(name), donorParts.get(name), random, depth + 1));
  }

  /** Returns the path of a lost part, or an empty list. */
  private List<String> findLostPart(List<String> path, Change converted, Change read, N merged) {
    if (!path.isEmpty() && areEqual(converted.before(), converted.after())) {
      return !areEqual(read.before(), read.after()) && isRestorable(merged, path, read.before())
          ? path
          : List.of();
    }
    List<@Nullable Object> values =
        Stream.<@Nullable Object>of(
                converted.before(), converted.after(), read.before(), read.after())
            .toList();
    // An edited element may have got another key, and then has no hidden fields.
    if (path.size() == MAX_DEPTH
        || (!path.isEmpty() && Character.isDigit(path.get(path.size() - 1).charAt(0)))
        || !values.stream().allMatch(value -> haveSameStructure(value, read.after()))) {
      return List.of();
    }
    List<Map<String, @Nullable Object>> parts = new ArrayList<>();
    try {
      for (Object value : values) {
        parts.add(ValueParts.listParts(value));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read the fields of path=" + path, e);
    }
    if (parts.stream().map(Map::keySet).distinct().count() > 1) {
      return List.of();
    }
    for (String name : parts.get(0).keySet()) {
      // Equal elements are matched in order, so an edit of one can move the other's hidden fields.
      if (converted.before() instanceof List
          && (hasEqualSibling(parts.get(0), name) || hasEqualSibling(parts.get(1), name))) {
        continue;
      }
      List<String> lostPath =
          findLostPart(
              Stream.concat(path.stream(), Stream.of(name)).toList(),
              new Change(parts.get(0).get(name), parts.get(1).get(name)),
              new Change(parts.get(2).get(name), parts.get(3).get(name)),
              merged);
      if (!lostPath.isEmpty()) {
        return lostPath;
      }
    }
    return List.of();
  }

  private static boolean hasEqualSibling(Map<String, @Nullable Object> parts, String name) {
    return parts.keySet().stream()
        .anyMatch(other -> !other.equals(name) && areEqual(parts.get(other), parts.get(name)));
  }

  @SuppressWarnings("unchecked") // A copy has the class of its original.
  private boolean isRestorable(N merged, List<String> path, @Nullable Object part) {
    try {
      N restored = (N) Objects.requireNonNull(ValueParts.replacePart(merged, path, part));
      return areEqual(convertToOldValue(restored), convertToOldValue(merged));
    } catch (ReflectiveOperationException | IllegalArgumentException | PhasegateException e) {
      // The part is not valid beside the edit.
      return false;
    }
  }

  private O convertToOldValue(N value) {
    return oldBuild.format().decode(newFormat.encode(value, state, null));
  }

  private static boolean haveSameStructure(@Nullable Object first, @Nullable Object second) {
    return first != null
        && second != null
        && (first.getClass() == second.getClass()
            || (first instanceof List && second instanceof List));
  }

  private static boolean areEqual(@Nullable Object first, @Nullable Object second) {
    if (first == null || second == null || first instanceof Message) {
      return Objects.equals(first, second);
    }
    RecursiveComparisonConfiguration configuration = new RecursiveComparisonConfiguration();
    configuration.registerEqualsForType(Message::equals, Message.class);
    return new RecursiveComparisonDifferenceCalculator()
        .determineDifferences(first, second, configuration)
        .isEmpty();
  }
}
