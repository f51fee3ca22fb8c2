package io.phasegate.marketplace.release;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.ProtobufCodec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.Release;
import io.phasegate.marketplace.v2.ProtobufListingV2;
import io.phasegate.marketplace.workload.ProtobufModelV2;
import java.util.List;
import java.util.Map;

/** Listings in Protobuf, with version 2 only. */
public final class ProtobufReleaseV2 implements Release {
  static final Format<ProtobufListingV2> FORMAT =
      Format.define("listing", 2, ProtobufCodec.of(ProtobufListingV2.getDefaultInstance()));

  @Override
  public List<Dataset<?>> createDatasets(Map<String, String> parameters) {
    return List.of(new Dataset.Rows<>("listings", FORMAT, ProtobufModelV2.MODEL));
  }
}
