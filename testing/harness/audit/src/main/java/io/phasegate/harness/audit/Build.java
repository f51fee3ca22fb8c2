package io.phasegate.harness.audit;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.util.function.Function;

/** A release of the audit application. Its format loses a field in each direction. */
enum Build {
  OLD,
  DUAL,
  NEW;

  static final String FORMAT_NAME = "item";

  enum Field {
    SHARED,
    OLD_ONLY,
    NEW_ONLY
  }

  record ItemV1(String text, String legacy) {}

  record ItemV2(Body body, String label) {}

  record Body(String content) {}

  /** A record as a build sees it: the field of both versions, and the one of its own version. */
  record Value(String shared, String exclusive) {
    static final Value EMPTY = new Value("", "");

    Value appendValue(Value suffix) {
      return new Value(
          (shared + " " + suffix.shared).strip(), (exclusive + " " + suffix.exclusive).strip());
    }

    String getField(Field field) {
      return field == Field.SHARED ? shared : exclusive;
    }
  }

  record Schema<T>(Format<T> format, Function<Value, T> toItem, Function<T, Value> toValue) {}

  Schema<?> createSchema() {
    Format<ItemV1> oldFormat = Format.define(FORMAT_NAME, 1, JsonCodec.of(ItemV1.class));
    if (this == OLD) {
      return new Schema<>(
          oldFormat,
          value -> new ItemV1(value.shared(), value.exclusive()),
          item -> new Value(item.text(), item.legacy()));
    }
    Format<ItemV2> format =
        this == NEW
            ? Format.define(FORMAT_NAME, 2, JsonCodec.of(ItemV2.class))
            : oldFormat.addVersion(
                2,
                JsonCodec.of(ItemV2.class),
                item -> new ItemV2(new Body(item.text()), ""),
                item -> new ItemV1(item.body().content(), ""));
    return new Schema<>(
        format,
        value -> new ItemV2(new Body(value.shared()), value.exclusive()),
        item -> new Value(item.body().content(), item.label()));
  }

  boolean hasField(Field field) {
    return field != (this == OLD ? Field.NEW_ONLY : Field.OLD_ONLY);
  }

  boolean hasCodec(int version) {
    return (version == 1 && this != NEW) || (version == 2 && this != OLD);
  }
}
