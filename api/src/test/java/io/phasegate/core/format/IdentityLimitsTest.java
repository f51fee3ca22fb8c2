package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.protocol.ConverterIdentity;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in which two builds differ in code that the library can only run. */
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
  @ExpectedToFail(value = "no sample has that value", withExceptions = AssertionError.class)
  void distinguishesConvertersThatDifferOnOneValue() {
    assertThat(
            BuildCompatibility.areEquivalent(
                computeIdentity(country -> "USD"),
                computeIdentity(country -> "Norway".equals(country) ? "NOK" : "USD")))
        .isFalse();
  }

  @Test
  @ExpectedToFail(value = "an opaque codec shows no layout", withExceptions = AssertionError.class)
  void distinguishesOpaqueCodecsWithoutDescribedLayout() {
    assertThat(Format.define("shop", 1, new DelimitedCodec(";")).getCapability())
        .isNotEqualTo(Format.define("shop", 1, new DelimitedCodec(",")).getCapability());
  }

  private static ConverterIdentity computeIdentity(UnaryOperator<String> getCurrency) {
    return Upgrade.of(
            OldShop.class,
            Shop.class,
            old -> new Shop(old.country(), getCurrency.apply(old.country())),
            shop -> new OldShop(shop.country()))
        .newBuild()
        .getCapability()
        .getVersions(1)
        .getConverter();
  }
}
