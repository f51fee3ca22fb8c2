package io.phasegate.core.format;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * A random pair of record types, and the rules that relate their fields. A value of either type is
 * a tree of maps, lists and strings. Each root has a key, so that it can be a list's element.
 */
final class RandomChange {
  enum Kind {
    MOVE,
    /** Some old fields and some new ones are functions of each other. */
    CONVERT,
    /** The new field has a suffix that the old one lacks. */
    REFINE,
    ADD,
    DROP,
    /** The old field is a function of new ones, which {@code inputs} names. */
    DROP_DERIVED,
    NESTED,
    EACH
  }

  /** {@code seed} selects the rule's functions. A name has a dot for each object around it. */
  record Rule(
      Kind kind,
      List<String> oldNames,
      List<String> newNames,
      List<String> inputs,
      int seed,
      List<Rule> children,
      String oldKey) {}

  /** A string if it has no fields, a list if it has a key, and otherwise an object. */
  static final class Type {
    final Map<String, Type> fields = new LinkedHashMap<>();
    String key;
    boolean isRequired;

    boolean isString() {
      return fields.isEmpty();
    }
  }

  private static final int MAX_DEPTH = 2;

  private final Random random;
  private int nameCount;

  final Type oldType;
  final Type newType;
  final List<Rule> rules = new ArrayList<>();

  RandomChange(Random random) {
    this.random = random;
    oldType = generateType(MAX_DEPTH, /* hasKey= */ true);
    newType = changeType(oldType, rules);
  }

  int getFieldCount() {
    return nameCount;
  }

  private Type generateType(int depth, boolean hasKey) {
    Type type = new Type();
    if (hasKey) {
      type.key = createName();
      type.fields.put(type.key, new Type());
    }
    for (int count = 1 + random.nextInt(5); count > 0; count--) {
      boolean isNested = depth > 0 && random.nextInt(3) == 0;
      type.fields.put(
          createName(), isNested ? generateType(depth - 1, random.nextBoolean()) : new Type());
    }
    return type;
  }

  private Type changeType(Type old, List<Rule> added) {
    Type changed = new Type();
    List<String> oldStrings =
        old.fields.keySet().stream().filter(name -> old.fields.get(name).isString()).toList();
    List<String> newStrings = new ArrayList<>();
    Deque<String> pending = new ArrayDeque<>(old.fields.keySet());
    while (!pending.isEmpty()) {
      String name = pending.remove();
      Type field = old.fields.get(name);
      if (name.equals(old.key)) {
        changed.key = selectName(name);
        changed.fields.put(changed.key, new Type());
        added.add(createRule(Kind.MOVE, List.of(name), List.of(changed.key), List.of()));
        newStrings.add(changed.key);
      } else if (field.isString()) {
        Rule rule = changeStrings(name, pending, oldStrings, newStrings, changed);
        added.add(rule);
        newStrings.addAll(rule.newNames());
      } else if (random.nextInt(10) == 0) {
        added.add(createRule(Kind.DROP, List.of(name), List.of(), List.of()));
      } else {
        List<Rule> children = new ArrayList<>();
        String newName = addField(changed, selectName(name), changeType(field, children));
        Kind kind = field.key == null ? Kind.NESTED : Kind.EACH;
        added.add(
            new Rule(kind, List.of(name), List.of(newName), List.of(), 0, children, field.key));
      }
    }
    for (int count = random.nextInt(3) + (changed.isString() ? 1 : 0); count > 0; count--) {
      List<String> inputs = random.nextBoolean() ? List.of() : selectNames(oldStrings);
      String name = addField(changed, createName(), new Type());
      added.add(createRule(Kind.ADD, List.of(), List.of(name), inputs));
    }
    return changed;
  }

  /** A conversion can take further strings from {@code pending}. */
  private Rule changeStrings(
      String name,
      Deque<String> pending,
      List<String> oldStrings,
      List<String> newStrings,
      Type changed) {
    int choice = random.nextInt(10);
    if (choice >= 8) {
      return choice == 8
          ? createRule(Kind.DROP, List.of(name), List.of(), List.of())
          : createRule(Kind.DROP_DERIVED, List.of(name), List.of(), selectNames(newStrings));
    }
    Kind kind = choice < 4 ? Kind.MOVE : choice < 7 ? Kind.CONVERT : Kind.REFINE;
    List<String> oldNames = new ArrayList<>(List.of(name));
    List<String> newNames = new ArrayList<>();
    newNames.add(addField(changed, selectName(name), new Type()));
    if (kind == Kind.CONVERT) {
      while (!pending.isEmpty() && oldStrings.contains(pending.peek()) && random.nextBoolean()) {
        oldNames.add(pending.remove());
      }
      for (int count = random.nextInt(3); count > 0; count--) {
        newNames.add(addField(changed, createName(), new Type()));
      }
    }
    return createRule(kind, oldNames, newNames, List.of());
  }

  private Rule createRule(
      Kind kind, List<String> oldNames, List<String> newNames, List<String> inputs) {
    return new Rule(kind, oldNames, newNames, inputs, random.nextInt(), List.of(), null);
  }

  /** Returns the path of the added field, which may be within new objects. */
  private String addField(Type parent, String name, Type field) {
    if (random.nextInt(5) > 0) {
      parent.fields.put(name, field);
      return name;
    }
    Type wrapper = new Type();
    wrapper.isRequired = true;
    String wrapperName = createName();
    parent.fields.put(wrapperName, wrapper);
    return wrapperName + "." + addField(wrapper, name, field);
  }

  private List<String> selectNames(List<String> names) {
    return names.stream().filter(name -> random.nextInt(3) == 0).toList();
  }

  private String selectName(String oldName) {
    return random.nextBoolean() ? oldName : createName();
  }

  private String createName() {
    return "f" + nameCount++;
  }

  /** Declares the record {@code className}, and {@code className + "List"} with a list of it. */
  static String createSource(Type type, String className) {
    StringBuilder source = new StringBuilder();
    String list = appendRecords(type, className, source);
    return source + "record %sList(%s items) {}%n".formatted(className, list);
  }

  private static String appendRecords(Type type, String className, StringBuilder source) {
    if (type.isString()) {
      return "String";
    }
    StringJoiner components = new StringJoiner(", ");
    type.fields.forEach(
        (name, field) ->
            components.add(appendRecords(field, className + name, source) + " " + name));
    source.append("record %s(%s) {}%n".formatted(className, components));
    return type.key == null ? className : "java.util.List<" + className + ">";
  }

  /** Declares the keys of the lists within {@code type}, whose path is {@code prefix}. */
  static JsonCodec<Object> addListKeys(JsonCodec<Object> codec, Type type, String prefix) {
    JsonCodec<Object> keyed = codec;
    for (Map.Entry<String, Type> field : type.fields.entrySet()) {
      Type child = field.getValue();
      String path = prefix + field.getKey();
      keyed =
          child.key == null
              ? addListKeys(keyed, child, path + ".")
              : addListKeys(keyed.withListKey(path, child.key), child, path + "[].");
    }
    return keyed;
  }

  /** Returns a copy of {@code value} with random edits, or a new value if it is null. */
  static Map<String, Object> editValue(Random random, Type type, Object value) {
    Map<String, Object> edited = new TreeMap<>();
    type.fields.forEach(
        (name, field) -> {
          Object current = RuleModel.getField(value, name);
          boolean isEdited = value == null || random.nextInt(7) == 0;
          if (field.isString()) {
            edited.put(name, isEdited ? generateString(random) : current);
          } else if (!field.isRequired && (isEdited ? random.nextInt(4) == 0 : current == null)) {
            edited.put(name, null);
          } else {
            edited.put(
                name,
                field.key == null
                    ? editValue(random, field, current)
                    : editList(random, field, (List<?>) current, isEdited));
          }
        });
    return edited;
  }

  private static List<Object> editList(
      Random random, Type type, List<?> current, boolean changesSize) {
    List<Object> elements = new ArrayList<>();
    if (current != null) {
      current.forEach(element -> elements.add(editValue(random, type, element)));
    }
    if (changesSize) {
      if (!elements.isEmpty() && random.nextBoolean()) {
        elements.remove(random.nextInt(elements.size()));
      }
      for (int count = random.nextInt(3); count > 0; count--) {
        elements.add(editValue(random, type, null));
      }
      if (random.nextBoolean()) {
        Collections.shuffle(elements, random);
      }
    }
    return elements;
  }

  private static String generateString(Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> generateToken(random);
      case 1 -> generateToken(random) + "/" + generateToken(random);
      default -> selectCommonString(random);
    };
  }

  /** Returns one of three values, so that fields and keys are often equal. */
  static String selectCommonString(Random random) {
    return new String[] {"a", "b", null}[random.nextInt(3)];
  }

  static String generateToken(Random random) {
    return "t" + Long.toHexString(random.nextLong() | Long.MIN_VALUE).substring(6);
  }
}
