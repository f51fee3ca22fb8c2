package io.phasegate.marketplace.release;

import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.Release;
import io.phasegate.marketplace.Formats;
import io.phasegate.marketplace.Marketplace;
import io.phasegate.marketplace.change.V1ToV2;
import io.phasegate.marketplace.review.ReviewV2;
import io.phasegate.marketplace.task.TaskV2;
import io.phasegate.marketplace.v1.FormatsV1;
import io.phasegate.marketplace.v2.ListingV2;
import io.phasegate.marketplace.v2.LoginV2;
import io.phasegate.marketplace.v2.OrderV2;
import io.phasegate.marketplace.workload.ModelsV2;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The release that carries the change from version 1 to version 2. */
public final class ReleaseV1V2 implements Release {
  public static final Formats<ListingV2, LoginV2, OrderV2> FORMATS =
      V1ToV2.addVersions(FormatsV1.FORMATS);

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Marketplace.runProgram("v1-v2", FORMATS, arguments);
  }

  @Override
  public List<Dataset<?>> createDatasets(Map<String, String> parameters) {
    return ModelsV2.MODELS.createDatasets(
        FORMATS, ReviewV2.selectDataset(parameters), TaskV2.createConvertingDataset());
  }
}
