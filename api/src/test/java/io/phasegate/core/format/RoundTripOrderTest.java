package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RoundTripOrderTest {
  record OldProduct(List<String> tags) {}

  record Product(Set<String> tags) {}

  @Test
  void roundTripsDoNotDependOnTheOrderInWhichConverterFillsSet() {
    List<Integer> digests = listRoundTripDigests(Comparator.naturalOrder());

    assertThat(digests)
        .anyMatch(digest -> digest != 0)
        .isEqualTo(listRoundTripDigests(Comparator.reverseOrder()));
  }

  private static List<Integer> listRoundTripDigests(Comparator<String> order) {
    return Format.define("product", 1, JsonCodec.of(OldProduct.class))
        .addVersion(
            2,
            JsonCodec.of(Product.class),
            old -> new Product(new LinkedHashSet<>(old.tags().stream().sorted(order).toList())),
            product -> new OldProduct(List.copyOf(product.tags())))
        .getCapability()
        .getVersions(1)
        .getRoundTripDigestsList();
  }
}
