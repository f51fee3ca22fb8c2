package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.Envelope;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A change whose old build edits the records of the new one. Its lists are keyed by their first
 * field.
 */
record EditedChange<O, N>(Format<O> oldBuild, Format<N> newBuild, Function<N, O> down) {
  static <O, N> EditedChange<O, N> create(
      Class<O> oldType, JsonCodec<N> codec, Function<O, N> up, Function<N, O> down) {
    JsonCodec<O> oldCodec = JsonCodec.of(oldType);
    for (RecordComponent component : oldType.getRecordComponents()) {
      if (component.getGenericType() instanceof ParameterizedType list) {
        Class<?> element = (Class<?>) list.getActualTypeArguments()[0];
        oldCodec =
            oldCodec.withListKey(component.getName(), element.getRecordComponents()[0].getName());
      }
    }
    Format<O> oldBuild = Format.define("record", 1, oldCodec);
    return new EditedChange<>(oldBuild, oldBuild.addVersion(2, codec, up, down), down);
  }

  static <A, B> List<B> mapElements(List<A> elements, Function<A, B> function) {
    return elements == null ? null : Upgrade.mapElements(elements, function);
  }

  Envelope writeThenEdit(N written, List<O> edits) {
    Envelope stored = newBuild.encode(written, States.ONLY_V1, null);
    for (O edited : edits) {
      stored = oldBuild.encode(edited, States.ONLY_V1, stored);
    }
    return stored;
  }

  N readAfterEdits(N written, List<O> edits) {
    return newBuild.decode(writeThenEdit(written, edits));
  }

  /**
   * Asserts that a read and a conversion have the last edit and the hidden fields, or that both are
   * refused and a put repairs the record. Returns whether they were refused.
   */
  boolean checkHistory(N written, List<O> edits, Predicate<N> isConserved) {
    Envelope stored = writeThenEdit(written, edits);
    N read;
    try {
      read = newBuild.decode(stored);
    } catch (PhasegateException refusal) {
      assertThat(refusal).hasMessageContainingAll("CONVERSION_FAILED", "would lose data of field=");
      assertThatThrownBy(() -> newBuild.convert(stored, States.SWITCHED))
          .hasMessageContaining("would lose data of field=");
      assertThat(newBuild.decode(newBuild.encode(written, States.ONLY_V1, stored)))
          .isEqualTo(written);
      return true;
    }
    assertThat(read)
        .as("written=%s, edits=%s", written, edits)
        .matches(isConserved, "has the hidden fields")
        .isEqualTo(newBuild.decode(newBuild.convert(stored, States.SWITCHED)))
        .extracting(down)
        .isEqualTo(edits.get(edits.size() - 1));
    return false;
  }

  void checkMergedHistory(N written, O edited, Predicate<N> isConserved) {
    assertThat(checkHistory(written, List.of(edited), isConserved))
        .as("the refusal of written=%s, edited=%s", written, edited)
        .isFalse();
  }
}
