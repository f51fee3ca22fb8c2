package io.phasegate.cli;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.util.function.ToIntFunction;

/** A format whose converter fails on a text that is not a number. */
final class Ratings {
  record TextRating(String stars) {}

  record NumericRating(int stars) {}

  static final Format<TextRating> OLD_FORMAT =
      Format.define("rating", 1, JsonCodec.of(TextRating.class));
  static final Format<NumericRating> NEW_FORMAT = defineNewFormat(Integer::parseInt);

  private Ratings() {}

  static Format<NumericRating> defineNewFormat(ToIntFunction<String> parser) {
    return OLD_FORMAT.addVersion(
        2,
        JsonCodec.of(NumericRating.class),
        rating -> new NumericRating(parser.applyAsInt(rating.stars())),
        rating -> new TextRating(Integer.toString(rating.stars())));
  }

  /** Stores each text as a row of version 1, under the key {@code key-TEXT}. */
  static void writeOldRows(TestCluster cluster, String... texts) {
    try (Phasegate client = cluster.connectClient("web", OLD_FORMAT)) {
      for (String text : texts) {
        client.getTable(OLD_FORMAT).put("key-" + text, new TextRating(text)).getOrThrow();
      }
    }
  }
}
