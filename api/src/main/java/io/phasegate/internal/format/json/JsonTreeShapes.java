package io.phasegate.internal.format.json;

import io.phasegate.core.format.Codec;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The shapes of {@link JsonTrees} nodes. An object is merged by property, and an array by key if
 * all its elements have a property that the codec declares as a list key.
 */
public final class JsonTreeShapes {
  /** The field for the whole JSON of a value. */
  public static final String TREE_FIELD = "#json";

  private final JsonTrees trees;
  private final Shape nodeShape;
  private final Shape objectShape;
  private final Map<String, Shape> arrayShapesByKey = new TreeMap<>();

  JsonTreeShapes(JsonTrees trees, Collection<String> keyFields) {
    this.trees = trees;
    nodeShape = new Shape.Scalar(trees, "json", true, this::findStructure);
    objectShape =
        new CollectionShape.MapShape(trees, nodeShape, String.class::cast, entries -> entries);
    for (String key : keyFields) {
      StructShape.Field keyField =
          new StructShape.Field(key, nodeShape, node -> ((Map<?, ?>) node).get(key), "");
      arrayShapesByKey.put(
          key,
          new CollectionShape.ListShape(trees, nodeShape, () -> keyField, elements -> elements));
    }
  }

  Shape getNodeShape() {
    return nodeShape;
  }

  /** Returns a struct whose only field is the JSON that {@code codec} writes. */
  StructShape createTreeStruct(Codec<Object> codec) {
    StructShape struct =
        new StructShape(codec, null, createTreeCopier(codec, (value, changes) -> value));
    struct.distrustEquals();
    struct.addImplicitField(createTreeField(codec));
    return struct;
  }

  StructShape.Field createTreeField(Codec<Object> codec) {
    return new StructShape.Field(
        TREE_FIELD,
        nodeShape,
        value -> {
          try {
            return trees.decode(codec.encode(value));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        "",
        value -> value);
  }

  /**
   * Returns a copier that handles {@link #TREE_FIELD}, and passes other changes to {@code next}.
   */
  StructShape.Copier createTreeCopier(Codec<Object> codec, StructShape.Copier next) {
    return (value, changes) -> {
      Object tree = changes.get(TREE_FIELD);
      return tree == null ? next.copyWith(value, changes) : codec.decode(trees.encode(tree));
    };
  }

  private @Nullable Shape findStructure(Object node) {
    if (node instanceof List<?> elements) {
      for (Map.Entry<String, Shape> array : arrayShapesByKey.entrySet()) {
        if (elements.stream()
            .allMatch(
                element -> element instanceof Map<?, ?> map && map.containsKey(array.getKey()))) {
          return array.getValue();
        }
      }
    }
    return node instanceof Map ? objectShape : null;
  }
}
