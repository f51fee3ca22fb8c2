package io.phasegate.core.format;

import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.StructuredCodec;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * A random record or bean in two versions, as Java source. A <em>model</em> of a value is a map
 * from field name to a leaf value, a model, or a map from element key to model.
 */
@SuppressWarnings({"unchecked", "JavaUtilDate"})
final class GeneratedJsonType {
  static final String PREAMBLE =
      """
      import com.fasterxml.jackson.annotation.*;
      import com.fasterxml.jackson.databind.annotation.*;
      import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
      import java.math.*;
      import java.util.*;
      record Box<T>(T content) {}
      """;

  private static final String KEY = "key";
  private static final List<Leaf> LEAVES =
      List.of(
          new Leaf("", "String", count -> "text \"\u00e5\" " + count),
          new Leaf("", "Long", count -> Long.MAX_VALUE - count),
          new Leaf("", "Double", count -> count * 1.0e7),
          new Leaf("", "Float", count -> count + 0.1f),
          new Leaf("", "BigDecimal", count -> new BigDecimal(count + ".90")),
          new Leaf("", "UUID", count -> new UUID(count, count)),
          new Leaf(
              "", "Set<String>", count -> new TreeSet<>(List.of("a" + count, "b" + count, "c"))),
          new Leaf("", "List<BigDecimal>", count -> List.of(new BigDecimal(count + "00.0"))),
          new Leaf(
              "",
              "Map<String, Object>",
              count ->
                  Map.of(
                      "exact",
                      new BigDecimal(count + ".123456789012345678"),
                      "k" + count,
                      1.2345678e7)),
          new Leaf(
              "@JsonFormat(pattern = \"dd.MM.yyyy\")",
              "Date",
              count -> new Date(count * 86_400_000L)),
          new Leaf(
              "@JsonFormat(shape = JsonFormat.Shape.STRING)",
              "BigDecimal",
              count -> new BigDecimal(count + ".10")),
          new Leaf(
              "@JsonSerialize(using = ToStringSerializer.class)", "Long", count -> (long) count),
          new Leaf(
              "@JsonDeserialize(as = TreeSet.class)",
              "Set<String>",
              count -> new LinkedHashSet<>(List.of("z", "a" + count))),
          new Leaf(
              "", "BigInteger", count -> BigInteger.TEN.pow(30).add(BigInteger.valueOf(count))),
          new Leaf("", "java.net.URI", count -> URI.create("urn:item:" + count)),
          new Leaf("", "Map<Long, Boolean>", count -> Map.of((long) count, count % 2 == 0)),
          new Leaf(
              "",
              "java.util.concurrent.TimeUnit",
              count -> List.of(TimeUnit.values()).get(count % 7)),
          new Leaf(
              "@JsonFormat(shape = JsonFormat.Shape.NUMBER)",
              "java.util.concurrent.TimeUnit",
              count -> List.of(TimeUnit.values()).get(count % 7)),
          new Leaf("@JsonAlias(\"alias\")", "List<Long>", count -> List.of((long) count, 0L)),
          new Leaf("@JsonInclude(JsonInclude.Include.NON_EMPTY)", "String", count -> "t" + count));

  private record Leaf(String annotation, String type, IntFunction<Object> generator) {}

  private enum Style {
    RECORD,
    PUBLIC_FIELDS,
    SETTERS,
    CREATOR
  }

  private enum Nesting {
    DIRECT,
    UNWRAPPED,
    GENERIC,
    MAP,
    LIST,
    SET,
    ARRAY
  }

  /** {@code onlyVersion} is 0 for a field of both versions. {@code content} is a leaf or a type. */
  private record Member(String name, int onlyVersion, Object content, Nesting nesting) {
    boolean isCollection() {
      return nesting.compareTo(Nesting.MAP) >= 0;
    }
  }

  private final String name;
  private final Style style;
  private final String annotation;
  private final String typeInfo;
  private final boolean hasDerivedProperty;
  private final List<Member> members = new ArrayList<>();

  GeneratedJsonType(String name, Random random) {
    this(name, random, 0, Nesting.DIRECT);
  }

  private GeneratedJsonType(String name, Random random, int depth, Nesting nesting) {
    this.name = name;
    boolean isUnwrapped = nesting == Nesting.UNWRAPPED;
    style = pickElement(random, List.of(Style.values()));
    annotation =
        pickElement(
            random,
            List.of(
                "",
                "",
                "@JsonInclude(JsonInclude.Include.NON_NULL)",
                "@JsonIgnoreProperties(ignoreUnknown = true)",
                "@JsonPropertyOrder(alphabetic = true)",
                isUnwrapped ? "" : "@JsonFormat(shape = JsonFormat.Shape.ARRAY)"));
    typeInfo =
        isUnwrapped || nesting.compareTo(Nesting.LIST) >= 0 || random.nextBoolean()
            ? ""
            : pickElement(
                random,
                List.of(
                    "NAME",
                    "NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT",
                    "NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY"));
    hasDerivedProperty = random.nextInt(12) == 0;
    members.add(new Member(KEY, 0, LEAVES.get(0), Nesting.DIRECT));
    for (int index = 0; index < 5; index++) {
      int onlyVersion = pickElement(random, List.of(0, 0, 1, 2));
      Nesting childNesting = Nesting.DIRECT;
      Object content = pickElement(random, LEAVES);
      if (depth < 2 && random.nextInt(4) == 0) {
        childNesting = pickElement(random, List.of(Nesting.values()));
        if (childNesting == Nesting.UNWRAPPED
            && (onlyVersion != 0 || isUnwrapped || annotation.contains("ARRAY"))) {
          childNesting = Nesting.DIRECT;
        }
        if (isUnwrapped && childNesting.compareTo(Nesting.MAP) < 0) {
          // Jackson reads a bean within an unwrapped one with the prefix, but writes it without.
          childNesting = Nesting.MAP;
        }
        content = new GeneratedJsonType(name + "x" + index, random, depth + 1, childNesting);
      }
      members.add(new Member("field" + index, onlyVersion, content, childNesting));
    }
  }

  /** Returns the name of the type that fields and codecs declare. */
  String getDeclaredName(int version) {
    return (typeInfo.isEmpty() ? "" : "Base") + getClassName(version);
  }

  void appendSource(int version, StringBuilder source) {
    String className = getClassName(version);
    List<String> parameters = new ArrayList<>();
    StringBuilder body =
        new StringBuilder(
            hasDerivedProperty ? "public boolean isEmpty() { return key == null; }" : "");
    StringBuilder assignments = new StringBuilder();
    for (Member member : listMembers(version)) {
      String type = describeType(member, version);
      String memberAnnotation =
          member.nesting() == Nesting.UNWRAPPED
              ? "@JsonUnwrapped(prefix = \"" + member.name() + "_\")"
              : "";
      if (member.content() instanceof GeneratedJsonType child) {
        child.appendSource(version, source);
      } else {
        memberAnnotation = ((Leaf) member.content()).annotation();
      }
      String parameterAnnotation =
          switch (style) {
            case RECORD -> memberAnnotation;
            case CREATOR -> "@JsonProperty(\"" + member.name() + "\")";
            default -> "";
          };
      parameters.add(parameterAnnotation + " " + type + " " + member.name());
      assignments.append("this.%1$s = %1$s;".formatted(member.name()));
      if (style == Style.SETTERS) {
        body.append(
            "private %2$s %3$s; %1$s public %2$s get%4$s() { return %3$s; } public void set%4$s(%2$s value) { %3$s = value; }"
                .formatted(
                    memberAnnotation,
                    type,
                    member.name(),
                    Character.toUpperCase(member.name().charAt(0)) + member.name().substring(1)));
      } else if (style != Style.RECORD) {
        body.append("%s public %s %s;".formatted(memberAnnotation, type, member.name()));
      }
    }
    String supertype = typeInfo.isEmpty() ? "" : "implements Base" + className;
    if (!typeInfo.isEmpty()) {
      source.append(
          "@JsonTypeInfo(use = JsonTypeInfo.Id.%s) @JsonSubTypes(@JsonSubTypes.Type(value = %s.class, name = \"only\")) interface Base%2$s {}%n"
              .formatted(typeInfo, className));
    }
    String parameterList = String.join(", ", parameters);
    source.append(
        style == Style.RECORD
            ? "%s record %s(%s) %s { %s }%n"
                .formatted(annotation, className, parameterList, supertype, body)
            : "%s class %s %s { %s %s %2$s(%s) { %s } }%n"
                .formatted(
                    annotation,
                    className,
                    supertype,
                    body,
                    style == Style.CREATOR ? "@JsonCreator" : className + "() {}",
                    parameterList,
                    assignments));
  }

  JsonCodec<?> addListKeys(JsonCodec<?> codec, int version, String path) {
    JsonCodec<?> keyed = codec;
    String prefix = typeInfo.isEmpty() ? path : StructuredCodec.appendName(path, "<only>");
    for (Member member : listMembers(version)) {
      if (member.content() instanceof GeneratedJsonType child) {
        String memberPath = StructuredCodec.appendName(prefix, member.name());
        if (member.isCollection() && member.nesting() != Nesting.MAP) {
          keyed = keyed.withListKey(memberPath, KEY);
        }
        String suffix = member.nesting() == Nesting.GENERIC ? ".content" : "";
        keyed =
            child.addListKeys(keyed, version, memberPath + (member.isCollection() ? "[]" : suffix));
      }
    }
    return keyed;
  }

  /** Replaces some fields that {@code version} has by values that no field has had before. */
  void editModel(Map<String, Object> model, int version, Random random, AtomicInteger counter) {
    for (Member member : listMembers(version)) {
      if (model.containsKey(member.name())
          && (member.name().equals(KEY) || random.nextInt(3) > 0)) {
        continue;
      }
      if (member.content() instanceof Leaf leaf) {
        model.put(
            member.name(),
            member.name().equals(KEY) || random.nextInt(5) > 0
                ? leaf.generator().apply(counter.incrementAndGet())
                : null);
        continue;
      }
      GeneratedJsonType child = (GeneratedJsonType) member.content();
      Map<String, Object> nested =
          (Map<String, Object>) model.computeIfAbsent(member.name(), unused -> new HashMap<>());
      if (!member.isCollection()) {
        child.editModel(nested, version, random, counter);
        continue;
      }
      nested.keySet().removeIf(key -> random.nextInt(4) == 0);
      String key = "element" + counter.incrementAndGet();
      nested.put(key, new HashMap<>(Map.of(KEY, key)));
      nested
          .values()
          .forEach(
              element -> child.editModel((Map<String, Object>) element, version, random, counter));
    }
  }

  /** Creates a value from the fields of {@code model} that {@code version} has. */
  Object createValue(Object model, int version, ClassLoader loader) {
    Object[] arguments =
        listMembers(version).stream()
            .map(
                member ->
                    createField(member, ((Map<?, ?>) model).get(member.name()), version, loader))
            .toArray();
    return callConstructor(loadClass(getClassName(version), loader), arguments);
  }

  Map<String, Object> extractModel(Object value, int version) {
    Map<String, Object> model = new TreeMap<>();
    for (Member member : listMembers(version)) {
      Object field = readField(value, member.name());
      if (field == null || !(member.content() instanceof GeneratedJsonType child)) {
        model.put(member.name(), field);
      } else if (member.isCollection()) {
        Map<Object, Object> elements = new TreeMap<>();
        for (Object element :
            field instanceof Map<?, ?> map
                ? map.values()
                : CollectionShape.ListShape.getElements(field)) {
          elements.put(readField(element, KEY), child.extractModel(element, version));
        }
        model.put(member.name(), elements);
      } else {
        model.put(
            member.name(),
            child.extractModel(
                member.nesting() == Nesting.GENERIC ? readField(field, "content") : field,
                version));
      }
    }
    return model;
  }

  static Class<?> loadClass(String className, ClassLoader loader) {
    try {
      return loader.loadClass(className);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  static <E> E pickElement(Random random, List<E> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static Object createField(Member member, Object model, int version, ClassLoader loader) {
    if (model == null || !(member.content() instanceof GeneratedJsonType child)) {
      return model;
    }
    Map<Object, Object> elements = new TreeMap<>();
    if (member.isCollection()) {
      ((Map<?, ?>) model)
          .forEach(
              (key, element) -> elements.put(key, child.createValue(element, version, loader)));
    }
    return switch (member.nesting()) {
      case DIRECT, UNWRAPPED -> child.createValue(model, version, loader);
      case GENERIC ->
          callConstructor(loadClass("Box", loader), child.createValue(model, version, loader));
      case MAP -> elements;
      case LIST -> List.copyOf(elements.values());
      case SET -> new LinkedHashSet<>(elements.values());
      case ARRAY ->
          elements
              .values()
              .toArray(
                  (Object[]) Array.newInstance(loadClass(child.getClassName(version), loader), 0));
    };
  }

  private static String describeType(Member member, int version) {
    if (member.content() instanceof Leaf leaf) {
      return leaf.type();
    }
    String element = ((GeneratedJsonType) member.content()).getDeclaredName(version);
    return switch (member.nesting()) {
      case DIRECT, UNWRAPPED -> element;
      case GENERIC -> "Box<" + element + ">";
      case MAP -> "Map<String, " + element + ">";
      case LIST -> "List<" + element + ">";
      case SET -> "Set<" + element + ">";
      case ARRAY -> element + "[]";
    };
  }

  private static Object callConstructor(Class<?> type, Object... arguments) {
    Constructor<?> constructor =
        Arrays.stream(type.getDeclaredConstructors())
            .filter(candidate -> candidate.getParameterCount() > 0)
            .findFirst()
            .orElseThrow();
    constructor.setAccessible(true);
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object readField(Object value, String fieldName) {
    try {
      Field field = value.getClass().getDeclaredField(fieldName);
      field.setAccessible(true);
      return field.get(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private String getClassName(int version) {
    return name + "V" + version;
  }

  private List<Member> listMembers(int version) {
    return members.stream()
        .filter(member -> member.onlyVersion() == 0 || member.onlyVersion() == version)
        .toList();
  }
}
