package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.merge.FieldEffects.Effect;
import io.phasegate.internal.format.merge.SourceCandidates.Source;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.CollectionShape.ListShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.ValueNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link FieldEffects} to one record. It finds the sources of a part of a value: the parts
 * of its payload that it affects, and that affect it in turn.
 */
final class FieldRelations {
  /**
   * A source of a part.
   *
   * @param effect that of the part on the source
   * @param reverseEffect that of the source on the part
   */
  record Relation(Source source, Effect effect, Effect reverseEffect) {}

  /** {@code keyTemplate} is null for the element of a map. */
  private record Element(String segment, @Nullable List<String> keyTemplate) {}

  /** A part's template, the elements around it, outermost first, and its shape. */
  private record Location(List<String> template, List<Element> elements, Shape shape) {}

  private final Conversion conversion;
  private final ValueNode value;
  private final ValueNode payload;

  /** {@code value} has the source version of {@code conversion}, and {@code payload} its target. */
  FieldRelations(Conversion conversion, ValueNode value, ValueNode payload) {
    this.conversion = conversion;
    this.value = value;
    this.payload = payload;
  }

  /** Returns whether the part of {@code value} at {@code path} has a source in any record. */
  static boolean hasSource(Conversion conversion, ValueNode value, List<String> path) {
    Location location = locatePart(value, path);
    return location != null
        && getEffects(conversion, location.template()).stream()
            .anyMatch(effect -> findReverseEffect(conversion, location, effect) != null);
  }

  /** Returns whether the part of {@code value} at {@code path} affects some sample's round trip. */
  static boolean affectsRoundTrip(Conversion conversion, ValueNode value, List<String> path) {
    Location location = locatePart(value, path);
    return location != null
        && getEffects(conversion, location.template()).stream()
            .anyMatch(
                effect ->
                    effect.isScalar()
                        && !getEffects(conversion.reverse(), effect.template()).isEmpty());
  }

  /** Returns whether the part of {@code value} at {@code path} affects no sample's payload. */
  static boolean isIgnored(Conversion conversion, ValueNode value, List<String> path) {
    Location location = locatePart(value, path);
    return location != null && getEffects(conversion, location.template()).isEmpty();
  }

  /**
   * Returns the scalar sources of a scalar part. Omits one within an element that has no
   * counterpart with the same key.
   */
  List<Relation> listScalarRelations(List<String> path, Predicate<Effect> isIncluded) {
    Location location = locatePart(value, path);
    if (location == null || !(location.shape() instanceof Shape.Scalar)) {
      return List.of();
    }
    List<Relation> relations = new ArrayList<>();
    for (Effect effect : getEffects(conversion, location.template())) {
      if (effect.isScalar() && isIncluded.test(effect)) {
        findRelation(location, effect).ifPresent(relations::add);
      }
    }
    return relations;
  }

  private Optional<Relation> findRelation(Location location, Effect effect) {
    Source source = findSource(location, effect.template());
    return source == null
        ? Optional.empty()
        : Optional.ofNullable(findReverseEffect(conversion, location, effect))
            .map(reverseEffect -> new Relation(source, effect, reverseEffect));
  }

  /** Returns whether the part at {@code path} alone determines {@code source}. */
  boolean determinesSource(List<String> path, Source source) {
    Location location = locatePart(value, path);
    return location != null
        && getEffects(conversion, location.template()).stream()
            .filter(Effect::isDetermined)
            .map(effect -> findSource(location, effect.template()))
            .anyMatch(determined -> determined != null && determined.path().equals(source.path()));
  }

  /**
   * Returns the outermost nonempty object or collection of the payload that the part alone
   * determines, and that alone determines it.
   */
  Optional<Source> findDeterminedContainer(List<String> path) {
    Location location = locatePart(value, path);
    if (location == null) {
      return Optional.empty();
    }
    // A part of that container cannot determine more than the container does.
    List<Effect> analyzed = new ArrayList<>();
    for (Effect effect : getEffects(conversion, location.template())) {
      if (!effect.isDetermined()
          || effect.isScalar()
          || analyzed.stream().anyMatch(effect::isWithin)) {
        continue;
      }
      analyzed.add(effect);
      Optional<Source> source =
          findRelation(location, effect)
              .filter(relation -> relation.reverseEffect().isDetermined())
              .map(Relation::source)
              .filter(container -> !payload.isCleared(container.path()));
      if (source.isPresent()) {
        return source;
      }
    }
    return Optional.empty();
  }

  private static List<Effect> getEffects(Conversion conversion, List<String> template) {
    return conversion.samples().getFieldEffects().getEffects(template);
  }

  private static @Nullable Effect findReverseEffect(
      Conversion conversion, Location location, Effect effect) {
    for (Effect reverse :
        conversion.reverseSamples().getFieldEffects().getEffects(effect.template())) {
      if (reverse.template().equals(location.template())) {
        return reverse;
      }
    }
    return null;
  }

  /** Returns null for a part of an untyped value, of an absent one, or of a list without a key. */
  private static @Nullable Location locatePart(ValueNode root, List<String> path) {
    List<String> template = new ArrayList<>();
    List<Element> elements = new ArrayList<>();
    ValueNode node = root;
    Shape shape = root.getShape();
    for (String segment : path) {
      if (node == null) {
        return null;
      }
      if (node.getShape() instanceof CollectionShape collection) {
        shape = collection.element();
      }
      if (node.getShape() instanceof StructShape struct) {
        StructShape.Field field = struct.findField(segment);
        if (field == null) {
          return null;
        }
        shape = field.shape();
        template.add(segment);
      } else if (node.getShape() instanceof CollectionShape.MapShape) {
        template.add(FieldEffects.ELEMENT);
        elements.add(new Element(segment, null));
      } else if (node.getShape() instanceof ListShape list && !segment.startsWith("#")) {
        Supplier<StructShape.Field> key = list.key();
        if (key == null) {
          return null;
        }
        template.add(FieldEffects.ELEMENT);
        elements.add(new Element(segment, FieldPaths.appendSegments(template, key.get().name())));
      } else {
        return null;
      }
      node = node.findNode(List.of(segment));
    }
    return new Location(template, elements, shape);
  }

  private @Nullable Source findSource(Location location, List<String> template) {
    Iterator<Element> elements = location.elements().iterator();
    Source source = SourceCandidates.ROOT;
    for (int depth = 0; depth < template.size(); depth++) {
      ValueNode parent = payload.findNode(source.path());
      if (parent == null) {
        return null;
      }
      if (!(parent.getShape() instanceof CollectionShape)) {
        source = source.appendSegment(template.get(depth), false);
        continue;
      }
      Element element = elements.hasNext() ? elements.next() : null;
      if (element == null || (element.keyTemplate() != null) != parent.isList()) {
        return null;
      }
      if (element.keyTemplate() != null) {
        String keySegment =
            findKeySegment(parent, template.subList(0, depth + 1), element.keyTemplate());
        source = source.appendSegment(keySegment, false);
      }
      source = source.appendSegment(element.segment(), true);
      if (payload.findNode(source.path()) == null) {
        return null;
      }
    }
    return source;
  }

  /** Names the field of the payload's elements that has the key, which may have been renamed. */
  private String findKeySegment(
      ValueNode list, List<String> elementTemplate, @Nullable List<String> keyTemplate) {
    List<String> key = Objects.requireNonNull(keyTemplate);
    String sameName = ListShape.KEY_PREFIX + key.get(key.size() - 1);
    if (list.findNode(List.of(sameName)) != null) {
      return sameName;
    }
    int depth = elementTemplate.size();
    return getEffects(conversion, key).stream()
        .filter(effect -> effect.isDetermined() && effect.isInjective())
        .map(Effect::template)
        .filter(copy -> copy.size() == depth + 1 && copy.subList(0, depth).equals(elementTemplate))
        .map(copy -> ListShape.KEY_PREFIX + copy.get(depth))
        .findFirst()
        .orElse(sameName);
  }
}
