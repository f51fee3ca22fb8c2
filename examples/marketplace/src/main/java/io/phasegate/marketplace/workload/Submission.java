package io.phasegate.marketplace.workload;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.AsyncMessageHandler;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.marketplace.Listing;

/** Counts how often a listing was submitted for moderation, which puts listings in a queue too. */
public record Submission(long listingId, int submissionCount) {
  private static final Format<Submission> FORMAT =
      Format.define("submission", 1, JsonCodec.of(Submission.class));

  static <L extends Listing> Dataset<L> createDataset(Dataset.Rows<L> listings) {
    return new Dataset.Messages<>(
        "submitted-listings",
        listings.format(),
        listings.model(),
        Listing::id,
        Submission::createHandler,
        new Dataset.Effect<>(
            FORMAT, Long::toString, Submission::listingId, Submission::submissionCount));
  }

  private static <L extends Listing> AsyncMessageHandler<L> createHandler(Phasegate phasegate) {
    Table<Submission> submissions = phasegate.getTable(FORMAT);
    return message -> {
      long listingId = message.getValue().id();
      String key = Long.toString(listingId);
      return message.runOnceAsync(
          key,
          transaction ->
              transaction
                  .getAsync(submissions, key)
                  .thenApply(previous -> previous.map(Submission::submissionCount).orElse(0))
                  .thenAccept(
                      count ->
                          transaction.put(submissions, key, new Submission(listingId, count + 1))));
    };
  }
}
