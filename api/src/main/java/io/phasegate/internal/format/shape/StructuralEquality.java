package io.phasegate.internal.format.shape;

import com.google.protobuf.Message;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares objects by their instance fields. It serves types whose {@code equals} is absent or
 * partial, and whose encodings may differ by a nonce. A result of false proves no difference.
 */
public final class StructuralEquality {
  /** Empty for a class whose fields are not accessible. */
  private static final ClassValue<Optional<List<Field>>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<List<Field>> computeValue(Class<?> type) {
          List<Field> fields =
              Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                  .flatMap(current -> Arrays.stream(current.getDeclaredFields()))
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  .toList();
          return Optional.of(fields).filter(all -> all.stream().allMatch(Field::trySetAccessible));
        }
      };

  /** The pairs under comparison, which end the recursion in a cyclic object graph. */
  private final IdentityHashMap<Object, Object> ancestors = new IdentityHashMap<>(4);

  private StructuralEquality() {}

  public static boolean isEqual(@Nullable Object first, @Nullable Object second) {
    return first == second || new StructuralEquality().compareValues(first, second);
  }

  private boolean compareValues(@Nullable Object first, @Nullable Object second) {
    if (first == second || first == null || second == null) {
      return first == second;
    }
    if (first instanceof Object[] array && second instanceof Object[] other) {
      return compareElements(Arrays.asList(array), Arrays.asList(other));
    }
    if (isJdkClass(first.getClass()) && isJdkClass(second.getClass())) {
      return compareJdkValues(first, second);
    }
    if (first.getClass() != second.getClass() || first instanceof Enum) {
      return false;
    }
    return first instanceof Message ? first.equals(second) : compareFields(first, second);
  }

  public static boolean isJdkClass(Class<?> type) {
    return type.getPackageName().startsWith("java.");
  }

  /**
   * Such values are compared as text. Their {@code equals} ignores a host name or its case, and
   * that of {@code URL} makes a DNS query.
   */
  public static boolean isNetworkAddressClass(Class<?> type) {
    return type.getPackageName().equals("java.net");
  }

  private boolean compareJdkValues(Object first, Object second) {
    if (first instanceof Collection<?> elements && second instanceof Collection<?> other) {
      return (first instanceof Set && second instanceof Set)
          ? compareSets(elements, other)
          : compareElements(elements, other);
    }
    if (first instanceof Map<?, ?> map && second instanceof Map<?, ?> other) {
      return compareMaps(map, other);
    }
    if (first instanceof Optional<?> optional && second instanceof Optional<?> other) {
      return compareValues(optional.orElse(null), other.orElse(null));
    }
    if (first instanceof AtomicReference<?> reference
        && second instanceof AtomicReference<?> other) {
      return compareValues(reference.get(), other.get());
    }
    // These classes have no equals method, and their text has all their state.
    boolean isText =
        first instanceof AtomicInteger
            || first instanceof AtomicLong
            || first instanceof AtomicBoolean
            || first instanceof CharSequence;
    return first.getClass() == second.getClass()
        && ((isText || isNetworkAddressClass(first.getClass()))
            ? first.toString().equals(second.toString())
            : (first.getClass() == Object.class || Objects.deepEquals(first, second)));
  }

  private boolean compareSets(Collection<?> first, Collection<?> second) {
    return first.size() == second.size()
        && (compareMaps(indexElements(first), indexElements(second))
            || Permutations.isPermutation(
                first, second, element -> new Object(), this::compareValues));
  }

  private static Map<Object, Object> indexElements(Collection<?> elements) {
    Map<Object, Object> index = new HashMap<>();
    elements.forEach(element -> index.put(element, element));
    return index;
  }

  private boolean compareMaps(Map<?, ?> first, Map<?, ?> second) {
    // The copy compares keys by equals, also if the original has a comparator.
    Map<?, ?> other = new HashMap<>(second);
    return first.size() == other.size()
        && first.entrySet().stream()
            .allMatch(
                entry ->
                    other.containsKey(entry.getKey())
                        && compareValues(entry.getValue(), other.get(entry.getKey())));
  }

  private boolean compareElements(Collection<?> first, Collection<?> second) {
    if (first.size() != second.size()) {
      return false;
    }
    Iterator<?> others = second.iterator();
    for (Object element : first) {
      if (!compareValues(element, others.next())) {
        return false;
      }
    }
    return true;
  }

  private boolean compareFields(Object first, Object second) {
    Optional<List<Field>> fields = FIELDS.get(first.getClass());
    if (fields.isEmpty() || ancestors.containsKey(first)) {
      return ancestors.get(first) == second;
    }
    ancestors.put(first, second);
    try {
      for (Field field : fields.get()) {
        if (!compareValues(field.get(first), field.get(second))) {
          return false;
        }
      }
      return true;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(
          "cannot read a field of type=" + first.getClass().getName(), e);
    } finally {
      ancestors.remove(first);
    }
  }
}
