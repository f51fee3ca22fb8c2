package io.phasegate.marketplace.release;

import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.Release;
import io.phasegate.marketplace.Formats;
import io.phasegate.marketplace.Marketplace;
import io.phasegate.marketplace.change.V2ToV3;
import io.phasegate.marketplace.v2.FormatsV2;
import io.phasegate.marketplace.v2.LoginV2;
import io.phasegate.marketplace.v3.FormatsV3;
import io.phasegate.marketplace.v3.ListingV3;
import io.phasegate.marketplace.v3.LoginV3;
import io.phasegate.marketplace.v3.OrderV3;
import io.phasegate.marketplace.workload.ModelsV3;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The release that carries the lossy change from version 2 to version 3. */
public final class ReleaseV2V3 implements Release {
  public static final Formats<ListingV3, LoginV2, OrderV3> FORMATS =
      V2ToV3.addVersions(FormatsV2.FORMATS);

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Marketplace.runProgram("v2-v3", FORMATS, arguments);
  }

  @Override
  public List<Dataset<?>> createDatasets(Map<String, String> parameters) {
    if (FormatsV3.hasLoginV3(parameters)) {
      return ModelsV3.MODELS_WITH_LOGIN_V3.createDatasets(
          FORMATS.withLogin(V2ToV3.addLoginVersion(FORMATS.login()), LoginV3.class));
    }
    return ModelsV3.MODELS.createDatasets(FORMATS);
  }
}
