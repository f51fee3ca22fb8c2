package io.phasegate.marketplace.release;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.ProtobufCodec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.Release;
import io.phasegate.marketplace.v1.ProtobufListingV1;
import io.phasegate.marketplace.workload.ProtobufModelV1;
import java.util.List;
import java.util.Map;

/** Listings in Protobuf, with version 1 only. */
public final class ProtobufReleaseV1 implements Release {
  static final Format<ProtobufListingV1> FORMAT =
      Format.define("listing", 1, ProtobufCodec.of(ProtobufListingV1.getDefaultInstance()));

  @Override
  public List<Dataset<?>> createDatasets(Map<String, String> parameters) {
    return List.of(new Dataset.Rows<>("listings", FORMAT, ProtobufModelV1.MODEL));
  }
}
