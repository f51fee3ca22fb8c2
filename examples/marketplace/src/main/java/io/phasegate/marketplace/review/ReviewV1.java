package io.phasegate.marketplace.review;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;

/** A buyer's review. Its rating is text, usually of the form {@code 4/5}. */
public record ReviewV1(long id, long editId, String rating, String comment) {
  public static final Dataset.Rows<ReviewV1> DATASET =
      new Dataset.Rows<>(
          "reviews",
          Format.define("review", 1, JsonCodec.of(ReviewV1.class)),
          RecordModel.of(ReviewV1::generateReview, ReviewV1::editId));

  static final int OTHER_FIELD_BYTES = 52;

  /** One review in this many was written by a retired client, in the form {@code 4 stars}. */
  private static final int LEGACY_INTERVAL = 100_000;

  private static ReviewV1 generateReview(RecordSeed seed) {
    String suffix = seed.getKey() % LEGACY_INTERVAL == 0 ? " stars" : "/5";
    return new ReviewV1(
        seed.getKey(),
        seed.getWriteId(0),
        (1 + seed.nextInt(5)) + suffix,
        seed.nextText(OTHER_FIELD_BYTES));
  }
}
