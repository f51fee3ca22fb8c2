package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.protocol.ConverterIdentity;
import io.phasegate.protocol.VersionLayout;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Builds that differ in code that the library can only run. */
class IdentityLimitsTest {
  record OldShop(String country) {}

  record Shop(String country, String currency) {}

  record DelimitedCodec(String delimiter) implements Codec<Shop> {
    @Override
    public ByteString encode(Shop shop) {
      return ByteString.copyFromUtf8(shop.country() + delimiter + shop.currency());
    }

    @Override
    public Shop decode(ByteString payload) {
      String[] parts = payload.toStringUtf8().split(delimiter, 2);
      return new Shop(parts[0], parts[1]);
    }
  }

  @Test
  void convertersThatDifferOnOneValueNeedARevision() {
    ConverterIdentity original = computeIdentity(country -> "USD", 0);
    UnaryOperator<String> corrected = country -> "Norway".equals(country) ? "NOK" : "USD";

    assertThat(BuildCompatibility.areEquivalent(original, computeIdentity(corrected, 0))).isTrue();
    assertThat(BuildCompatibility.areEquivalent(original, computeIdentity(corrected, 1))).isFalse();
  }

  @Test
  void marksOpaqueCodecWithoutALayoutForTheCoordinator() {
    assertThat(getLayout(new DelimitedCodec(";")).getIsUndescribed()).isTrue();
    assertThat(getLayout(JsonCodec.of(Shop.class)).getIsUndescribed()).isFalse();
  }

  private static VersionLayout getLayout(Codec<Shop> codec) {
    return Format.define("shop", 1, codec).getCapability().getVersions(0);
  }

  private static ConverterIdentity computeIdentity(
      UnaryOperator<String> getCurrency, int revision) {
    return Format.define("shop", 1, JsonCodec.of(OldShop.class))
        .addVersion(
            2,
            JsonCodec.of(Shop.class),
            Converter.<OldShop, Shop>of(
                    old -> new Shop(old.country(), getCurrency.apply(old.country())))
                .withRevision(revision),
            Converter.of(shop -> new OldShop(shop.country())))
        .getCapability()
        .getVersions(1)
        .getConverter();
  }
}
