package io.phasegate.marketplace.release;

import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.Release;
import io.phasegate.marketplace.Formats;
import io.phasegate.marketplace.Marketplace;
import io.phasegate.marketplace.review.ReviewV1;
import io.phasegate.marketplace.task.TaskV1;
import io.phasegate.marketplace.v1.FormatsV1;
import io.phasegate.marketplace.v1.ListingV1;
import io.phasegate.marketplace.v1.LoginV1;
import io.phasegate.marketplace.v1.OrderV1;
import io.phasegate.marketplace.workload.ModelsV1;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The release with version 1 only. */
public final class ReleaseV1 implements Release {
  public static final Formats<ListingV1, LoginV1, OrderV1> FORMATS = FormatsV1.FORMATS;

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Marketplace.runProgram("v1", FORMATS, arguments);
  }

  @Override
  public List<Dataset<?>> createDatasets(Map<String, String> parameters) {
    return ModelsV1.MODELS.createDatasets(FORMATS, ReviewV1.DATASET, TaskV1.DATASET);
  }
}
