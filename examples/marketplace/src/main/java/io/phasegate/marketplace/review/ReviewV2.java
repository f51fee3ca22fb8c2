package io.phasegate.marketplace.review;

import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;
import java.util.Map;
import java.util.function.Function;

/** A buyer's review with a numeric rating. */
public record ReviewV2(long id, long editId, int stars, String comment) {
  /** Both versions, with a converter that throws on a rating of the form {@code 4 stars}. */
  public static final Dataset<ReviewV2> STRICT_DATASET = createDataset("/5$");

  /** Both versions, with the corrected converter. */
  public static final Dataset<ReviewV2> CORRECTED_DATASET = createDataset("[/ ].*");

  /**
   * Returns the corrected dataset if the parameter {@code reviews} is "corrected", and else the
   * strict one.
   */
  public static Dataset<ReviewV2> selectDataset(Map<String, String> parameters) {
    return "corrected".equals(parameters.get("reviews")) ? CORRECTED_DATASET : STRICT_DATASET;
  }

  private static Dataset<ReviewV2> createDataset(String suffixPattern) {
    Function<ReviewV1, ReviewV2> up =
        review ->
            new ReviewV2(
                review.id(),
                review.editId(),
                Integer.parseInt(review.rating().replaceFirst(suffixPattern, "")),
                review.comment());
    return new Dataset.Rows<>(
        ReviewV1.DATASET.name(),
        ReviewV1.DATASET
            .format()
            .addVersion(2, JsonCodec.of(ReviewV2.class), up, ReviewV2::downgradeReview),
        RecordModel.of(ReviewV2::generateReview, ReviewV2::editId));
  }

  private ReviewV1 downgradeReview() {
    return new ReviewV1(id, editId, stars + "/5", comment);
  }

  private static ReviewV2 generateReview(RecordSeed seed) {
    return new ReviewV2(
        seed.getKey(),
        seed.getWriteId(0),
        1 + seed.nextInt(5),
        seed.nextText(ReviewV1.OTHER_FIELD_BYTES));
  }
}
