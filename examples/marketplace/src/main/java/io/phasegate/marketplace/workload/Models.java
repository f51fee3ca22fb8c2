package io.phasegate.marketplace.workload;

import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordModel;
import io.phasegate.marketplace.Formats;
import io.phasegate.marketplace.Listing;
import io.phasegate.marketplace.Order;
import io.phasegate.marketplace.OrderWorker;
import io.phasegate.marketplace.Receipt;
import java.util.List;
import java.util.stream.Stream;

/** The value generators for the newest types of a release. */
public record Models<L extends Listing, S, O extends Order>(
    RecordModel<L> listing, RecordModel<S> login, RecordModel<O> order) {
  /** Returns the datasets of every JSON release, followed by {@code additionalDatasets}. */
  public List<Dataset<?>> createDatasets(
      Formats<L, S, O> formats, Dataset<?>... additionalDatasets) {
    Dataset.Rows<L> listings = new Dataset.Rows<>("listings", formats.listing(), listing);
    Stream<Dataset<?>> datasets =
        Stream.of(
            listings,
            new Dataset.CacheEntries<>("logins", formats.login(), login),
            new Dataset.Messages<>(
                OrderWorker.QUEUE_NAME,
                formats.order(),
                order,
                Order::id,
                OrderWorker::new,
                new Dataset.Effect<>(
                    Receipt.FORMAT, Long::toString, Receipt::orderId, Receipt::chargeCount)),
            ListingCard.createDataset(listings),
            Submission.createDataset(listings));
    return Stream.concat(datasets, Stream.of(additionalDatasets)).toList();
  }
}
