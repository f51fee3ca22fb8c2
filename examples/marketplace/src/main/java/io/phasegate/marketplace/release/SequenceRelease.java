package io.phasegate.marketplace.release;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.spec.Ranges;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.Release;
import io.phasegate.marketplace.change.V1ToV2;
import io.phasegate.marketplace.v1.ListingV1;
import io.phasegate.marketplace.v2.ListingV2;
import io.phasegate.marketplace.workload.ModelsV1;
import io.phasegate.marketplace.workload.ModelsV2;
import java.util.List;
import java.util.Map;

/**
 * Listings with the versions from the parameter {@code minVersion} to {@code maxVersion}, for runs
 * of many changes. Odd versions have the flat layout and even versions the nested one.
 */
public final class SequenceRelease implements Release {
  private static final JsonCodec<ListingV1> FLAT_CODEC = JsonCodec.of(ListingV1.class);
  private static final JsonCodec<ListingV2> NESTED_CODEC = JsonCodec.of(ListingV2.class);

  @Override
  public List<Dataset<?>> createDatasets(Map<String, String> parameters) {
    int minVersion = Integer.parseInt(parameters.getOrDefault("minVersion", "1"));
    int maxVersion = Integer.parseInt(parameters.getOrDefault("maxVersion", "1"));
    Ranges.checkRange("maxVersion", maxVersion, minVersion, minVersion + 1000);
    return List.of(
        minVersion % 2 == 1
            ? extendFlatFormat(Format.define("listing", minVersion, FLAT_CODEC), maxVersion)
            : extendNestedFormat(Format.define("listing", minVersion, NESTED_CODEC), maxVersion));
  }

  private static Dataset<?> extendFlatFormat(Format<ListingV1> format, int maxVersion) {
    int version = format.getNewestVersion() + 1;
    return version > maxVersion
        ? new Dataset.Rows<>("listings", format, ModelsV1.MODELS.listing())
        : extendNestedFormat(
            format.addVersion(
                version, NESTED_CODEC, V1ToV2::upgradeListing, V1ToV2::downgradeListing),
            maxVersion);
  }

  private static Dataset<?> extendNestedFormat(Format<ListingV2> format, int maxVersion) {
    int version = format.getNewestVersion() + 1;
    return version > maxVersion
        ? new Dataset.Rows<>("listings", format, ModelsV2.MODELS.listing())
        : extendFlatFormat(
            format.addVersion(
                version, FLAT_CODEC, V1ToV2::downgradeListing, V1ToV2::upgradeListing),
            maxVersion);
  }
}
