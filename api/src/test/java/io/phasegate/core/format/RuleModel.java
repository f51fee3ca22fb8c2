package io.phasegate.core.format;

import io.phasegate.core.format.RandomChange.Kind;
import io.phasegate.core.format.RandomChange.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * The converters of a {@link RandomChange}, and an oracle for their merge. The oracle knows the
 * rules and both values, and has no residual.
 */
enum RuleModel {
  /** A conversion copies its fields, and {@code down} removes the suffix of the first. */
  PLAIN,
  /** A conversion hashes its fields in both directions, so neither inverts the other. */
  HASH;

  Object convertUp(List<Rule> rules, Object old) {
    return convertObject(rules, old, /* isUpward= */ true);
  }

  Object convertDown(List<Rule> rules, Object value) {
    return convertObject(rules, value, /* isUpward= */ false);
  }

  private Object convertObject(List<Rule> rules, Object value, boolean isUpward) {
    if (value == null) {
      return null;
    }
    Map<String, Object> result = new TreeMap<>();
    for (Rule rule : rules) {
      List<String> targets = isUpward ? rule.newNames() : rule.oldNames();
      List<Object> outputs = targets.isEmpty() ? List.of() : applyRule(rule, value, isUpward);
      for (int index = 0; index < targets.size(); index++) {
        setField(result, targets.get(index), outputs.get(index));
      }
    }
    return result;
  }

  private List<Object> applyRule(Rule rule, Object value, boolean isUpward) {
    List<String> sources = isUpward ? rule.oldNames() : rule.newNames();
    List<Object> inputs = getFields(value, sources.isEmpty() ? rule.inputs() : sources);
    Object[] outputs = new Object[(isUpward ? rule.newNames() : rule.oldNames()).size()];
    Object first = inputs.isEmpty() ? null : inputs.get(0);
    switch (rule.kind()) {
      case MOVE -> outputs[0] = first;
      case DROP -> outputs[0] = null;
      case REFINE -> outputs[0] = isUpward ? first + "/" : removeSuffix(first);
      case NESTED -> outputs[0] = convertObject(rule.children(), first, isUpward);
      case EACH ->
          outputs[0] =
              first == null
                  ? null
                  : ((List<?>) first)
                      .stream()
                          .map(item -> convertObject(rule.children(), item, isUpward))
                          .toList();
      case CONVERT, ADD, DROP_DERIVED -> {
        if (rule.kind() == Kind.CONVERT && this == PLAIN) {
          Arrays.setAll(outputs, index -> index < inputs.size() ? inputs.get(index) : null);
          outputs[0] = isUpward ? first : removeSuffix(first);
        } else {
          Arrays.setAll(outputs, index -> hashInputs(rule.seed(), index, inputs));
        }
      }
    }
    return Arrays.asList(outputs);
  }

  /** A quarter of the seeds give only three results. */
  private static String hashInputs(int seed, int outputIndex, List<Object> inputs) {
    Random random =
        new Random(Objects.hash(seed, outputIndex, inputs.toString()) * 0x9e3779b97f4a7c15L);
    return seed % 4 == 0 || random.nextBoolean()
        ? RandomChange.selectCommonString(random)
        : RandomChange.generateToken(random);
  }

  private static String removeSuffix(Object text) {
    return text instanceof String string && string.contains("/")
        ? string.substring(0, string.lastIndexOf('/'))
        : (String) text;
  }

  /**
   * Returns the rules whose fields in {@code read} have lost a hidden value or undone an edit.
   *
   * @param written what new code wrote, or null for an object that old code has added
   * @param before what old code then read
   * @param after what old code wrote
   */
  List<String> listViolations(
      List<Rule> rules, Object written, Object before, Object after, Object read) {
    if (after == null || read == null || before == null) {
      return Objects.equals(read, convertUp(rules, after))
          ? List.of()
          : List.of("an added or removed object is read=" + read);
    }
    List<String> violations = new ArrayList<>();
    for (Rule rule : rules) {
      if (rule.kind() == Kind.NESTED || rule.kind() == Kind.EACH) {
        String oldName = rule.oldNames().get(0);
        String newName = rule.newNames().get(0);
        Object[] parts = {
          getField(written, newName),
          getField(before, oldName),
          getField(after, oldName),
          getField(read, newName)
        };
        violations.addAll(
            rule.kind() == Kind.NESTED
                ? listViolations(rule.children(), parts[0], parts[1], parts[2], parts[3])
                : listElementViolations(
                    rule,
                    (List<?>) parts[0],
                    (List<?>) parts[1],
                    (List<?>) parts[2],
                    (List<?>) parts[3]));
      } else if (!rule.newNames().isEmpty() && !isCorrect(rule, written, before, after, read)) {
        violations.add(
            "rule=%s%n written=%s%n before=%s%n after=%s%n read=%s"
                .formatted(rule, written, before, after, read));
      }
    }
    return violations;
  }

  /** Elements with equal keys are matched in order. */
  private List<String> listElementViolations(
      Rule rule, List<?> written, List<?> before, List<?> after, List<?> read) {
    if (after == null || read == null || after.size() != read.size()) {
      return after == null && read == null ? List.of() : List.of("a list is read=" + read);
    }
    List<String> violations = new ArrayList<>();
    Set<Integer> matchedIndexes = new HashSet<>();
    int size = before == null ? 0 : before.size();
    for (int index = 0; index < after.size(); index++) {
      Object key = getField(after.get(index), rule.oldKey());
      int match = 0;
      while (match < size
          && !(Objects.equals(getField(before.get(match), rule.oldKey()), key)
              && matchedIndexes.add(match))) {
        match++;
      }
      violations.addAll(
          listViolations(
              rule.children(),
              match < size ? written.get(match) : null,
              match < size ? before.get(match) : null,
              after.get(index),
              read.get(index)));
    }
    return violations;
  }

  private boolean isCorrect(Rule rule, Object written, Object before, Object after, Object read) {
    List<Object> actual = getFields(read, rule.newNames());
    List<Object> previous = getFields(written, rule.newNames());
    List<Object> converted = applyRule(rule, after, /* isUpward= */ true);
    if (rule.kind() == Kind.ADD) {
      boolean isDerived = previous.equals(applyRule(rule, before, /* isUpward= */ true));
      return actual.equals(isDerived ? converted : previous);
    }
    List<Object> edited = getFields(after, rule.oldNames());
    List<Object> unedited = getFields(before, rule.oldNames());
    if (edited.equals(unedited)) {
      return actual.equals(previous);
    }
    // The read value may keep hidden parts, if no edited field converts back to another value.
    List<Object> shown = applyRule(rule, read, /* isUpward= */ false);
    List<Object> shownWithoutMerge =
        applyRule(rule, convertUp(List.of(rule), after), /* isUpward= */ false);
    for (int index = 0; index < edited.size(); index++) {
      if (!Objects.equals(edited.get(index), unedited.get(index))
          && !Objects.equals(shown.get(index), edited.get(index))
          && !Objects.equals(shown.get(index), shownWithoutMerge.get(index))) {
        return false;
      }
    }
    return true;
  }

  private static List<Object> getFields(Object tree, List<String> paths) {
    return paths.stream().map(path -> getField(tree, path)).toList();
  }

  static Object getField(Object tree, String path) {
    Object part = tree;
    for (String name : path.split("\\.", -1)) {
      part = part == null ? null : ((Map<?, ?>) part).get(name);
    }
    return part;
  }

  @SuppressWarnings("unchecked") // Every object of a tree is such a map.
  private static void setField(Map<String, Object> tree, String path, Object value) {
    String[] names = path.split("\\.", 2);
    if (names.length == 1) {
      tree.put(path, value);
    } else {
      setField(
          (Map<String, Object>) tree.computeIfAbsent(names[0], unused -> new TreeMap<>()),
          names[1],
          value);
    }
  }
}
