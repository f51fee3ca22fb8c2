package io.phasegate.internal.format.json;

import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds a time that its JSON rounds or moves. Both times have the same encoding. */
public final class WrittenTimes {
  private final Map<String, Set<Object>> timesByField = new TreeMap<>();

  /** Declared fields can form a cycle. */
  private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());

  private final boolean comparesDays;

  private WrittenTimes(boolean comparesDays) {
    this.comparesDays = comparesDays;
  }

  /**
   * Describes a time of {@code value} in place of which {@code decoded} has another. A {@link
   * java.sql.Date} must keep either its instant or its day.
   */
  public static Optional<String> findChange(Shape shape, Object value, Object decoded) {
    return listChangedFields(shape, value, decoded, /* comparesDays= */ false).stream()
        .filter(
            field ->
                listChangedFields(shape, value, decoded, /* comparesDays= */ true).contains(field))
        .findFirst()
        .map(
            field ->
                "decoding changes the precision, offset or zone of the time in field=%s; write a value that the JSON keeps, such as one in milliseconds and UTC"
                    .formatted(field));
  }

  private static List<String> listChangedFields(
      Shape shape, Object value, Object decoded, boolean comparesDays) {
    Map<String, Set<Object>> written = listTimes(shape, value, comparesDays);
    if (written.isEmpty()) {
      return List.of();
    }
    Map<String, Set<Object>> read = listTimes(shape, decoded, comparesDays);
    return written.keySet().stream()
        .filter(field -> read.containsKey(field))
        .filter(field -> !Objects.equals(written.get(field), read.get(field)))
        // A computed property can return the current time.
        .filter(
            field ->
                Objects.equals(
                    written.get(field), listTimes(shape, value, comparesDays).get(field)))
        .toList();
  }

  private static Map<String, Set<Object>> listTimes(
      Shape shape, Object value, boolean comparesDays) {
    WrittenTimes collector = new WrittenTimes(comparesDays);
    collector.collectTimes(shape, value, "");
    return collector.timesByField;
  }

  private void collectTimes(Shape shape, @Nullable Object value, String path) {
    Shape element = shape instanceof CollectionShape collection ? collection.element() : shape;
    Object time = normalizeTime(value);
    if (time != null) {
      timesByField.computeIfAbsent(path, unused -> new HashSet<>()).add(time);
    } else if (value instanceof Map<?, ?> map && !(shape instanceof StructShape)) {
      map.forEach(
          (key, entry) -> {
            collectTimes(new Shape.Scalar(element.codec(), "key", true), key, path);
            collectTimes(element, entry, path);
          });
    } else if ((value instanceof Collection || value instanceof Object[])
        && !(shape instanceof StructShape)) {
      CollectionShape.ListShape.getElements(value)
          .forEach(entry -> collectTimes(element, entry, path));
    } else if (value != null && shape instanceof StructShape struct) {
      collectFields(struct, value, path);
    }
  }

  private void collectFields(StructShape struct, Object value, String path) {
    if (visitedObjects.add(value)) {
      for (StructShape.Field field : struct.getFields()) {
        collectTimes(
            field.shape(),
            field.getter().apply(value),
            path.isEmpty() ? field.name() : path + "." + field.name());
      }
      visitedObjects.remove(value);
    }
  }

  /** Returns null unless {@code value} is a time. */
  @SuppressWarnings("JavaUtilDate") // Applications store these types.
  private @Nullable Object normalizeTime(@Nullable Object value) {
    if (value instanceof Timestamp timestamp) {
      return timestamp.toInstant();
    } else if (comparesDays && value instanceof java.sql.Date date) {
      return date.toLocalDate();
    } else if (value instanceof Date date) {
      return Instant.ofEpochMilli(date.getTime());
    } else if (value instanceof Calendar calendar) {
      return calendar.toInstant();
    } else if (value instanceof ZonedDateTime time) {
      return time.withZoneSameInstant(time.getZone().normalized());
    }
    return value instanceof TemporalAccessor || value instanceof TemporalAmount ? value : null;
  }
}
