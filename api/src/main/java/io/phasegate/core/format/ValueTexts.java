package io.phasegate.core.format;

import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Lists the strings, numbers, times, UUIDs and map keys of a value, at any depth. */
final class ValueTexts {
  private final List<String> texts = new ArrayList<>();

  private ValueTexts() {}

  static List<String> listTexts(Shape shape, Object value) {
    ValueTexts collector = new ValueTexts();
    collector.collectTexts(shape, value);
    return collector.texts;
  }

  private void collectTexts(Shape declaredShape, @Nullable Object value) {
    if (value == null) {
      return;
    }
    Shape shape = declaredShape.resolveShape(value);
    if (shape instanceof StructShape struct) {
      for (StructShape.Field field : struct.getComparedFields()) {
        collectTexts(field.shape(), field.getter().apply(value));
      }
    } else if (shape instanceof CollectionShape.MapShape map) {
      for (Map.Entry<String, Object> entry : map.toEntries(value).entrySet()) {
        texts.add(entry.getKey());
        collectTexts(map.element(), entry.getValue());
      }
    } else if (shape instanceof CollectionShape.ListShape list) {
      for (Object element : CollectionShape.ListShape.getElements(value)) {
        collectTexts(list.element(), element);
      }
    } else if (value instanceof List<?> untypedElements) {
      untypedElements.forEach(element -> collectTexts(shape, element));
    } else if (value instanceof String
        || value instanceof Number
        || value instanceof TemporalAccessor
        || value instanceof UUID) {
      texts.add(value.toString());
    }
  }
}
