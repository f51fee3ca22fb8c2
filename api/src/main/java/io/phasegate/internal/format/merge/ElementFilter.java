package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the residual fields that edits probably contradict in a long list or map. It tests them on
 * copies of the record that have only one element, because testing each on the whole record would
 * take quadratic time. A converter may treat the only element unlike the others, so the caller must
 * try these fields again.
 */
final class ElementFilter {
  private static final int MAX_UNFILTERED_ELEMENTS = 64;

  private final Conversion conversion;
  private final ResidualOrigin origin;
  private final Set<ResidualField> rejected = new HashSet<>();

  /** Whole elements, and the fields of those without whose siblings the record is invalid. */
  private final Set<ResidualField> untested = new HashSet<>();

  /** The residual fields under one element of an outermost collection. */
  private record Element(List<String> path, List<ResidualField> fields) {}

  private ElementFilter(Conversion conversion, ResidualOrigin origin) {
    this.origin = origin;
    this.conversion = conversion;
  }

  /** Returns whether {@code fields} belong to so many elements that the filter saves time. */
  static boolean hasManyElements(Shape root, List<ResidualField> fields) {
    return fields.size() > MAX_UNFILTERED_ELEMENTS
        && fields.stream()
                .map(field -> getElementPath(root, field))
                .filter(path -> !path.isEmpty())
                .distinct()
                .count()
            > MAX_UNFILTERED_ELEMENTS;
  }

  boolean hasPassed(ResidualField field) {
    return !rejected.contains(field) && !untested.contains(field);
  }

  boolean hasFailed(ResidualField field) {
    return rejected.contains(field);
  }

  static ElementFilter testFields(
      Conversion conversion, Object converted, List<ResidualField> fields, ResidualOrigin origin) {
    Map<List<String>, Element> elements = new LinkedHashMap<>();
    for (ResidualField field : fields) {
      List<String> elementPath = getElementPath(conversion.target().shape(), field);
      if (!elementPath.isEmpty()) {
        elements
            .computeIfAbsent(elementPath, path -> new Element(path, new ArrayList<>()))
            .fields()
            .add(field);
      }
    }
    ElementFilter filter = new ElementFilter(conversion.withoutReplays(), origin);
    List<Element> patched = new ArrayList<>();
    for (Element element : elements.values()) {
      if (element.fields().get(0).getPathCount() == element.path().size()) {
        filter.untested.addAll(element.fields());
      } else {
        patched.add(element);
      }
    }
    if (!patched.isEmpty()) {
      filter.testElements(converted, patched);
    }
    return filter;
  }

  private void testElements(Object value, List<Element> elements) {
    try {
      Object reduced =
          Objects.requireNonNull(retainElements(conversion.target().shape(), value, elements, 0));
      if (elements.size() > 1) {
        testElements(reduced, elements.subList(0, elements.size() / 2));
        testElements(reduced, elements.subList(elements.size() / 2, elements.size()));
      } else {
        rejected.addAll(
            ResidualMerge.listRejectedFields(
                conversion, reduced, elements.get(0).fields(), origin));
      }
    } catch (IOException | RuntimeException reducedRecordRejected) {
      elements.forEach(element -> untested.addAll(element.fields()));
    }
  }

  private static @Nullable Object retainElements(
      Shape shape, @Nullable Object value, List<Element> elements, int depth) throws IOException {
    if (value == null) {
      return null;
    }
    Map<String, List<Element>> children =
        elements.stream().collect(Collectors.groupingBy(element -> element.path().get(depth)));
    if (shape instanceof CollectionShape collection) {
      Map<String, Object> entries = collection.toEntries(value);
      entries.keySet().retainAll(children.keySet());
      return collection.fromEntries(entries);
    }
    StructShape struct = (StructShape) shape;
    Map<String, @Nullable Object> changes = new LinkedHashMap<>();
    for (StructShape.Field field : struct.getComparedFields()) {
      List<Element> nested = children.get(field.name());
      if (nested != null) {
        changes.put(
            field.name(),
            retainElements(field.shape(), field.getter().apply(value), nested, depth + 1));
      }
    }
    return struct.copyWith(value, changes);
  }

  /** Returns the path up to the first element key, or an empty list if there is none. */
  static List<String> getElementPath(Shape root, ResidualField field) {
    Shape shape = root;
    int depth = 0;
    while (depth < field.getPathCount() && shape instanceof StructShape struct) {
      StructShape.Field child = struct.findField(field.getPath(depth++));
      if (child == null) {
        return List.of();
      }
      shape = child.shape();
    }
    return !(shape instanceof CollectionShape)
            || depth == field.getPathCount()
            || (shape instanceof CollectionShape.ListShape
                && field.getPath(depth).equals(FieldDiff.ORDER_SEGMENT))
        ? List.of()
        : List.copyOf(field.getPathList().subList(0, depth + 1));
  }
}
