package io.phasegate.marketplace.release;

import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.Release;
import io.phasegate.marketplace.Formats;
import io.phasegate.marketplace.Marketplace;
import io.phasegate.marketplace.review.ReviewV2;
import io.phasegate.marketplace.task.TaskV2;
import io.phasegate.marketplace.v2.LoginV2;
import io.phasegate.marketplace.v3.FormatsV3;
import io.phasegate.marketplace.v3.ListingV3;
import io.phasegate.marketplace.v3.OrderV3;
import io.phasegate.marketplace.workload.ModelsV3;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The release with version 3 only. It also corrects the converter of reviews. */
public final class ReleaseV3 implements Release {
  public static final Formats<ListingV3, LoginV2, OrderV3> FORMATS = FormatsV3.FORMATS;

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Marketplace.runProgram("v3", FORMATS, arguments);
  }

  @Override
  public List<Dataset<?>> createDatasets(Map<String, String> parameters) {
    if (FormatsV3.hasLoginV3(parameters)) {
      return ModelsV3.MODELS_WITH_LOGIN_V3.createDatasets(FormatsV3.FORMATS_WITH_LOGIN_V3);
    }
    return ModelsV3.MODELS.createDatasets(
        FORMATS, ReviewV2.CORRECTED_DATASET, TaskV2.createDataset());
  }
}
