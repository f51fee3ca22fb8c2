package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.phasegate.internal.format.identity.Layouts;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.internal.spi.LayoutComparison;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefinedFingerprintTest {
  interface Priced {
    long getCents();
  }

  record Offer(long cents) implements Priced {
    @Override
    public long getCents() {
      return cents;
    }
  }

  record RenamedOffer(long cents) implements Priced {
    @Override
    public long getCents() {
      return cents;
    }
  }

  record ExtendedOffer(long cents, String currency) implements Priced {
    @Override
    public long getCents() {
      return cents;
    }
  }

  @JsonDeserialize(as = Tag.class)
  interface Tagged {}

  record Tag(String name) implements Tagged {}

  @JsonDeserialize(as = ColoredTag.class)
  interface Colored {}

  record ColoredTag(String name, String color) implements Colored {}

  record Listing(@JsonDeserialize(as = Offer.class) Priced offer) {}

  record ExtendedListing(@JsonDeserialize(as = ExtendedOffer.class) Priced offer) {}

  @Test
  void coversTheClassOfAPropertyAnElementAndAnInterface() {
    record Offers(@JsonDeserialize(contentAs = Offer.class) List<Priced> offers) {}
    record ExtendedOffers(@JsonDeserialize(contentAs = ExtendedOffer.class) List<Priced> offers) {}
    record Tags(Tagged tag) {}
    record ColoredTags(Colored tag) {}

    assertThat(
            LayoutComparison.findDifference(
                getLayout(Listing.class), getLayout(ExtendedListing.class)))
        .hasValueSatisfying(
            difference -> assertThat(difference).contains("field=offer", "currency"));
    assertThat(
            LayoutComparison.findDifference(
                getLayout(Offers.class), getLayout(ExtendedOffers.class)))
        .isPresent();
    assertThat(LayoutComparison.findDifference(getLayout(Tags.class), getLayout(ColoredTags.class)))
        .isPresent();
    assertThat(
            BuildCompatibility.findConflict(
                States.ONLY_V1.toBuilder().addRegisteredVersions(getLayout(Listing.class)).build(),
                Format.define("record", 1, JsonCodec.of(ExtendedListing.class)).getCapability()))
        .isPresent();
  }

  @Test
  void coversTheOnlyRefinementOfAType() {
    record Catalog(Priced offer) {}
    SimpleModule module = new SimpleModule().addAbstractTypeMapping(Priced.class, Offer.class);
    VersionLayout refined =
        Layouts.createLayout(
            1, JsonCodec.of(Catalog.class, new ObjectMapper().registerModule(module)));
    VersionLayout plain = Layouts.createLayout(1, JsonCodec.of(Catalog.class, new ObjectMapper()));

    assertThat(LayoutComparison.findDifference(plain, refined)).isPresent();
    assertThat(LayoutComparison.findDifference(refined, plain)).isPresent();
  }

  @Test
  void acceptsRenamedClassAndReleasedLayout() {
    record RenamedListing(@JsonDeserialize(as = RenamedOffer.class) Priced offer) {}
    VersionLayout layout = getLayout(Listing.class);
    VersionLayout released =
        layout.toBuilder().clearRefinedFingerprint().clearRefinements().build();

    assertThat(getLayout(RenamedListing.class)).isEqualTo(layout);
    assertThat(LayoutComparison.findDifference(released, layout)).isEmpty();
  }

  private static VersionLayout getLayout(Class<?> type) {
    return Layouts.createLayout(1, JsonCodec.of(type));
  }
}
