package io.phasegate.core.format;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import io.phasegate.protocol.ResidualField;
import io.phasegate.protocol.SourceDependency;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The edits that old code could make to one sample, each of one field. */
final class SampleEdits {
  private final List<ValueNode> samples;
  private final Comparator<Object> replacementOrder;
  private final List<Edit> replacements = new ArrayList<>();
  private final List<Edit> otherEdits = new ArrayList<>();

  /** A change, and the dependency that it tests, without a field pattern or key. */
  record Edit(SourceDependency template, ResidualField change) {}

  /** Which of the values that a field has in the samples replaces it. */
  enum Extreme {
    MINIMUM,
    MAXIMUM
  }

  SampleEdits(ValueNode sample, List<ValueNode> samples, Extreme extreme) {
    Comparator<Object> ascending = SampleEdits::compareValues;
    this.samples = samples;
    this.replacementOrder = extreme == Extreme.MINIMUM ? ascending : ascending.reversed();
    collectEdits(sample, List.of());
  }

  /** Returns the edits of scalars outside collections, which can be applied together. */
  List<Edit> getReplacements() {
    return replacements;
  }

  List<Edit> getOtherEdits() {
    return otherEdits;
  }

  private void collectEdits(ValueNode node, List<String> path) {
    SourceDependency template = SourceDependency.newBuilder().addAllSourcePath(path).build();
    try {
      if (node.getShape() instanceof CollectionShape collection) {
        otherEdits.add(
            new Edit(
                template,
                createChange(path, collection, collection.fromEntries(new LinkedHashMap<>()))));
        collectElementEdits(node, template);
      } else if (node.getShape() instanceof StructShape || isSelector(node.getValue())) {
        listChildren(node).forEach((name, child) -> collectEdits(child, appendSegment(path, name)));
        if (!path.isEmpty()) {
          otherEdits.add(new Edit(template, ResidualField.newBuilder().addAllPath(path).build()));
        }
      } else {
        Object replacement = findReplacement(List.of(node), samples, path);
        replacements.add(
            new Edit(
                template.toBuilder().setComparesValue(true).build(),
                createChange(path, node.getShape(), replacement)));
      }
    } catch (IOException | RuntimeException notEditable) {
      // The field gets no dependency, so its parts stay until a merge.
    }
  }

  /** Adds an edit for each scalar of an element, which replaces it in all elements. */
  private void collectElementEdits(ValueNode collection, SourceDependency template)
      throws IOException {
    CollectionShape shape = (CollectionShape) collection.getShape();
    List<ValueNode> otherElements =
        samples.stream()
            .map(sample -> sample.findNode(template.getSourcePathList()))
            .filter(Objects::nonNull)
            .flatMap(other -> indexElements(other).values().stream())
            .filter(Objects::nonNull)
            .map(element -> new ValueNode(shape.element(), element))
            .toList();
    for (List<String> path :
        otherElements.stream()
            .flatMap(element -> listScalarPaths(element, List.of()))
            .distinct()
            .toList()) {
      Map<String, Object> elements = indexElements(collection);
      List<ValueNode> scalars =
          elements.values().stream()
              .map(element -> new ValueNode(shape.element(), element).findNode(path))
              .filter(Objects::nonNull)
              .toList();
      if (!scalars.isEmpty() && scalars.size() == elements.size()) {
        Object replacement = findReplacement(scalars, otherElements, path);
        for (Map.Entry<String, Object> element : elements.entrySet()) {
          element.setValue(
              path.isEmpty()
                  ? replacement
                  : FieldPatch.applyFields(
                      shape.element(),
                      element.getValue(),
                      List.of(createChange(path, scalars.get(0).getShape(), replacement))));
        }
        otherEdits.add(
            new Edit(
                template.toBuilder().setComparesValue(true).addAllElementPath(path).build(),
                createChange(template.getSourcePathList(), shape, shape.fromEntries(elements))));
      }
    }
  }

  private static Map<String, Object> indexElements(ValueNode collection) {
    if (collection.getShape() instanceof CollectionShape.MapShape map) {
      return map.toEntries(collection.getValue());
    }
    Map<String, Object> elements = new LinkedHashMap<>();
    CollectionShape.ListShape.getElements(collection.getValue())
        .forEach(element -> elements.put(Integer.toString(elements.size()), element));
    return elements;
  }

  private static Stream<List<String>> listScalarPaths(ValueNode node, List<String> path) {
    return node.getShape() instanceof Shape.Scalar && !isSelector(node.getValue())
        ? Stream.of(path)
        : listChildren(node).entrySet().stream()
            .flatMap(
                child -> listScalarPaths(child.getValue(), appendSegment(path, child.getKey())));
  }

  private static Map<String, ValueNode> listChildren(ValueNode node) {
    Map<String, ValueNode> children = new LinkedHashMap<>();
    if (node.getShape() instanceof StructShape struct) {
      for (StructShape.Field field : struct.getComparedFields()) {
        ValueNode child = node.findNode(List.of(field.name()));
        if (child != null && !field.equals(UnknownFields.FIELD)) {
          children.put(field.name(), child);
        }
      }
    }
    return children;
  }

  /**
   * Returns the extreme value at {@code path} in {@code others} that none of {@code nodes} has, or
   * throws.
   */
  private Object findReplacement(List<ValueNode> nodes, List<ValueNode> others, List<String> path) {
    return others.stream()
        .map(other -> other.findNode(path))
        .filter(Objects::nonNull)
        .map(ValueNode::getValue)
        .filter(
            value ->
                nodes.stream()
                    .noneMatch(node -> StructuralEquality.isEqual(value, node.getValue())))
        .min(replacementOrder)
        .orElseThrow();
  }

  @SuppressWarnings("unchecked") // A class that is comparable is so to itself.
  private static int compareValues(Object first, Object second) {
    return first instanceof Comparable && first.getClass() == second.getClass()
        ? ((Comparable<Object>) first).compareTo(second)
        : 0;
  }

  private static ResidualField createChange(List<String> path, Shape shape, Object value)
      throws IOException {
    return ResidualField.newBuilder()
        .addAllPath(path)
        .setValue(shape.codec().encode(value))
        .build();
  }

  private static List<String> appendSegment(List<String> path, String segment) {
    return Stream.concat(path.stream(), Stream.of(segment)).toList();
  }

  /**
   * Such a value often selects a converter's branch, and a few trials do not cover all branches.
   */
  private static boolean isSelector(Object value) {
    return value instanceof Boolean
        || value instanceof Enum
        || value instanceof EnumValueDescriptor;
  }
}
