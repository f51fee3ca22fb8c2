package io.phasegate.internal.format.merge;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.conversion.Version;
import io.phasegate.internal.format.identity.SampleGenerator;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Refuses a change whose losses the built-in merge could not restore after an edit. */
public final class MergeValidator {
  private static final Map<String, String> WIDER_TYPES =
      Map.of(
          "int", "long", "Integer", "Long", "float", "double", "Float", "Double", "int32", "int64",
          "uint32", "uint64");

  private MergeValidator() {}

  /** Throws INVALID_ARGUMENT if the type of {@code version} contains one that never decodes. */
  public static void checkDecodable(String format, Version version) {
    Set<StructShape> visited = new HashSet<>();
    List<Shape> pending = new ArrayList<>(List.of(version.shape()));
    while (!pending.isEmpty()) {
      Shape shape = pending.remove(pending.size() - 1);
      if (shape instanceof CollectionShape collection) {
        pending.add(collection.element());
      } else if (shape instanceof StructShape struct && visited.add(struct)) {
        if (struct.getDecodingError() != null) {
          throw new PhasegateException(
              ErrorCode.INVALID_ARGUMENT,
              "version=%d of format=%s cannot decode what it encodes: %s"
                  .formatted(version.number(), format, struct.getDecodingError()));
        }
        struct.getComparedFields().forEach(field -> pending.add(field.shape()));
      }
    }
  }

  /** Throws INVALID_ARGUMENT unless a residual of the conversion's source version can be merged. */
  public static void checkMergeable(String format, Conversion conversion) {
    checkRemovablePaths(format, conversion);
    if (conversion.forward().lossless || conversion.backward().merge != null) {
      return;
    }
    if (!(conversion.source().codec() instanceof StructuredCodec<?> source)) {
      throw createRefusal(format, conversion, "the codec is opaque; use");
    }
    if (!(conversion.target().codec() instanceof StructuredCodec<?> target)) {
      throw createRefusal(format, conversion, "the target's codec is opaque; use");
    }
    source
        .getLists()
        .forEach(
            (path, list) -> {
              if (list.key() != null) {
                checkKeySurvives(format, conversion, path, list.key().get().name());
              } else if (canLoseElementFields(source, path, target)
                  || (list.element() instanceof StructShape
                      && !target.getLists().containsKey(path)
                      && hasHiddenElementField(conversion, source, path))) {
                throw createRefusal(
                    format,
                    conversion,
                    "the elements of list="
                        + path
                        + " change and have no key; use withListKey on the codec,");
              }
            });
  }

  private static void checkRemovablePaths(String format, Conversion conversion) {
    for (String path : conversion.backward().removablePaths) {
      if (conversion.backward().merge != null
          || path.endsWith(StructuredCodec.ELEMENT_SUFFIX)
          || conversion.source().codec().describeLayout().keySet().stream()
              .noneMatch(field -> field.startsWith(path + "."))) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "withRemovableObject needs a field of version=%d of format=%s that holds an object, and a converter without withMerge, but got path=%s"
                .formatted(conversion.source().number(), format, path));
      }
    }
  }

  /** A key that the converter generates by index, or leaves null, identifies no element. */
  private static void checkKeySurvives(
      String format, Conversion conversion, String path, String keyField) {
    ConversionSamples samples = conversion.samples();
    String keyPath = StructuredCodec.appendName(path + StructuredCodec.ELEMENT_SUFFIX, keyField);
    if (samples.isMappedList(path)
        && samples.getHiddenPatterns().contains(keyPath)
        && countReverseHiddenParts(conversion) == 0) {
      throw createRefusal(
          format,
          conversion,
          "keyField=%s of list=%s does not survive it; use a key that both versions have,"
              .formatted(keyField, path));
    }
  }

  /**
   * Converters that look a value up give every sample their default, although real values survive.
   * The elements of both versions then seem to have one more hidden part.
   */
  private static long countReverseHiddenParts(Conversion conversion) {
    ConversionSamples samples = conversion.reverseSamples();
    return conversion.target().getLists().keySet().stream()
        .filter(samples::isMappedList)
        .map(path -> path + StructuredCodec.ELEMENT_SUFFIX)
        .flatMap(
            element ->
                samples.getHiddenPatterns().stream()
                    .filter(pattern -> ValuePatterns.isWithin(pattern, element))
                    .filter(
                        pattern ->
                            !pattern.equals(element)
                                || samples.getHiddenPatterns().stream()
                                    .noneMatch(other -> other.startsWith(element + "."))))
        .distinct()
        .count();
  }

  /** Finds a list that the target version has in any other form, such as a list of strings. */
  private static boolean hasHiddenElementField(
      Conversion conversion, StructuredCodec<?> source, String path) {
    ConversionSamples samples = conversion.samples();
    if (!samples.isMappedList(path)) {
      return false;
    }
    List<String> patterns =
        getElementLayout(source, path).keySet().stream()
            .filter(name -> !name.isEmpty())
            .map(name -> path + StructuredCodec.ELEMENT_SUFFIX + name)
            .filter(samples.getHiddenPatterns()::contains)
            .toList();
    return !patterns.isEmpty()
        && (patterns.size() > countReverseHiddenParts(conversion)
            || patterns.size()
                > Math.max(
                    countLookups(conversion, patterns),
                    countLookups(
                        conversion.reverse(), conversion.reverseSamples().getHiddenPatterns())));
  }

  /** One direction of a lookup suffices, since the other may start from a primitive. */
  private static long countLookups(Conversion conversion, Collection<String> patterns) {
    return patterns.stream()
        .filter(
            pattern ->
                pattern.contains(StructuredCodec.ELEMENT_SUFFIX) && isLookedUp(conversion, pattern))
        .count();
  }

  /**
   * On samples, a field that the converters look up resembles one that is added beside one that is
   * dropped. Only a converter that reads the field can fail because it is null.
   */
  private static boolean isLookedUp(Conversion conversion, String pattern) {
    return IntStream.range(0, SampleGenerator.TEXT_STYLE_COUNT)
        .mapToObj(index -> conversion.samples().generateSample(conversion.source(), index, 2))
        .filter(Objects::nonNull)
        .anyMatch(sample -> Trial.runOrElse(() -> rejectsNull(conversion, sample, pattern), false));
  }

  private static boolean rejectsNull(Conversion conversion, Object sample, String pattern)
      throws IOException {
    Shape shape = conversion.source().shape();
    ValueNode root = new ValueNode(shape, sample);
    Object roundTripped = conversion.convertBackward(conversion.convertForward(sample));
    List<ResidualField> nullFields =
        FieldDiff.findDifferencesByIndex(shape, sample, roundTripped).stream()
            .filter(field -> pattern.equals(ValuePatterns.findPattern(root, field.getPathList())))
            .map(field -> field.toBuilder().clearValue().build())
            .toList();
    return !nullFields.isEmpty()
        && conversion.rejectsValue(FieldPatch.applyFields(shape, sample, nullFields));
  }

  /**
   * A list that the target version lacks is restored whole, and one whose elements keep their
   * fields loses nothing. A renamed list is recognized by the field names that its elements share.
   */
  private static boolean canLoseElementFields(
      StructuredCodec<?> source, String path, StructuredCodec<?> target) {
    Map<String, String> fields = getElementLayout(source, path);
    List<String> counterparts =
        target.getLists().containsKey(path)
            ? List.of(path)
            : target.getLists().keySet().stream()
                .filter(other -> !source.getLists().containsKey(other))
                .filter(
                    other ->
                        getElementLayout(target, other).keySet().stream()
                            .anyMatch(name -> !name.isEmpty() && fields.containsKey(name)))
                .toList();
    return !counterparts.isEmpty()
        && counterparts.stream()
            .noneMatch(other -> canRepresent(getElementLayout(target, other), fields));
  }

  private static boolean canRepresent(
      Map<String, String> targetFields, Map<String, String> sourceFields) {
    return sourceFields.entrySet().stream()
        .allMatch(
            field ->
                isSameOrWider(targetFields.getOrDefault(field.getKey(), ""), field.getValue()));
  }

  private static boolean isSameOrWider(String targetDescription, String sourceDescription) {
    String targetType = targetDescription.replaceFirst("^#\\d+ ", "");
    String sourceType = sourceDescription.replaceFirst("^#\\d+ ", "");
    if (sourceType.contains("enum(")) {
      return List.of(targetType.split("[(,)]")).containsAll(List.of(sourceType.split("[(,)]")));
    }
    return targetType.equals(sourceType) || targetType.equals(WIDER_TYPES.get(sourceType));
  }

  private static Map<String, String> getElementLayout(StructuredCodec<?> codec, String listPath) {
    String prefix = listPath + StructuredCodec.ELEMENT_SUFFIX;
    return codec.describeLayout().entrySet().stream()
        .filter(field -> field.getKey().startsWith(prefix))
        .collect(
            Collectors.toMap(
                field -> field.getKey().substring(prefix.length()), Map.Entry::getValue));
  }

  private static PhasegateException createRefusal(
      String format, Conversion conversion, String reason) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "format=%s cannot merge what the conversion from version=%d to version=%d loses: %s withMerge on the opposite converter, or declareLossless on this one"
            .formatted(format, conversion.source().number(), conversion.target().number(), reason));
  }
}
