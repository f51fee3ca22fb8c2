package io.phasegate.marketplace.release;

import io.phasegate.core.format.Format;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.Release;
import io.phasegate.marketplace.change.ProtobufV1ToV2;
import io.phasegate.marketplace.v2.ProtobufListingV2;
import io.phasegate.marketplace.workload.ProtobufModelV2;
import java.util.List;
import java.util.Map;

/** Listings in Protobuf, with versions 1 and 2. */
public final class ProtobufReleaseV1V2 implements Release {
  static final Format<ProtobufListingV2> FORMAT =
      ProtobufV1ToV2.addVersion(ProtobufReleaseV1.FORMAT);

  @Override
  public List<Dataset<?>> createDatasets(Map<String, String> parameters) {
    return List.of(new Dataset.Rows<>("listings", FORMAT, ProtobufModelV2.MODEL));
  }
}
