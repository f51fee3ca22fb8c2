package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.protocol.Envelope;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A write is refused if its JSON omits a property whose value differs from the default. */
class OmittedPropertyTest {
  static class Preferences {
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<String> channels = List.of("email");

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public List<String> tags;

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public boolean active = true;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    public String locale = "en";
  }

  static final class ExtendedPreferences extends Preferences {
    public String theme = "dark";
  }

  private static final Format<Preferences> FORMAT =
      Format.define("preferences", 1, JsonCodec.of(Preferences.class));

  @Test
  void refusesValueThatReadsAsTheDefault() {
    Map<String, Preferences> values =
        Map.of(
            "channels", new Preferences(),
            "active", new Preferences(),
            "locale", new Preferences(),
            "theme", new ExtendedPreferences());
    values.get("channels").channels = List.of();
    values.get("active").active = false;
    values.get("locale").locale = null;

    values.forEach(
        (field, value) ->
            assertThatThrownBy(() -> FORMAT.encode(value, States.ONLY_V1, null))
                .hasMessageContainingAll("CONVERSION_FAILED", "field=" + field));
  }

  @Test
  void acceptsEmptyValueThatReadsAsNull() {
    Preferences value = new Preferences();
    value.tags = List.of();

    assertThat(FORMAT.decode(FORMAT.encode(value, States.ONLY_V1, null)).tags).isNull();
  }

  @Test
  void acceptsValuesThatReadInAnotherNotation() {
    record Size(int width, String unit) {}
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Item(
        @JsonInclude JsonNode details,
        ObjectNode options,
        Map<String, Object> prices,
        Object zero,
        @JsonUnwrapped Size size) {}
    Format<Item> format = Format.define("item", 1, JsonCodec.of(Item.class));
    Item written =
        new Item(
            null,
            JsonNodeFactory.instance.objectNode(),
            Map.of("net", new BigDecimal("19.90")),
            new BigDecimal("0.00"),
            null);

    assertThat(format.decode(format.encode(written, States.ONLY_V1, null)).prices())
        .containsEntry("net", 19.9);
  }

  @Test
  void readsEmptyValueOfConverterAsEmpty() {
    record Name(String name) {}
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Tagged(String name, List<String> tags) {}
    Upgrade<Name, Tagged> upgrade =
        Upgrade.of(
            Name.class,
            Tagged.class,
            old -> new Tagged(old.name(), List.of()),
            value -> new Name(value.name()));

    assertThat(
            upgrade
                .newBuild()
                .decode(upgrade.oldBuild().encode(new Name("a"), States.ONLY_V1, null)))
        .isEqualTo(new Tagged("a", List.of()));
  }

  @Test
  void givesTheDefaultToNullOfConverterAndRefusesItsOtherOmissions() {
    record Channels(List<String> channels) {}
    Upgrade<Channels, Preferences> upgrade =
        Upgrade.of(
            Channels.class,
            Preferences.class,
            old -> {
              Preferences value = new Preferences();
              value.channels = old.channels();
              value.locale = null;
              return value;
            },
            value -> new Channels(value.channels));
    Format<Preferences> format = upgrade.newBuild();
    Envelope stored = upgrade.oldBuild().encode(new Channels(List.of("sms")), States.ONLY_V1, null);
    Envelope empty = upgrade.oldBuild().encode(new Channels(List.of()), States.ONLY_V1, null);

    assertThat(format.decode(format.encode(format.decode(stored), States.SWITCHED, stored)).locale)
        .isEqualTo("en");
    assertThatThrownBy(() -> format.convert(empty, States.SWITCHED))
        .hasMessageContaining("field=channels");
    assertThat(format.decode(empty).channels).isEmpty();
  }

  @Test
  void readsEmptyValueOfConverterAsEmptyBesideANullThatGetsItsDefault() {
    record Name(String name) {}
    Upgrade<Name, Preferences> upgrade =
        Upgrade.of(
            Name.class,
            Preferences.class,
            old -> {
              Preferences value = new Preferences();
              value.tags = List.of();
              value.locale = null;
              return value;
            },
            value -> new Name(""));

    Preferences read =
        upgrade.newBuild().decode(upgrade.oldBuild().encode(new Name(""), States.ONLY_V1, null));

    assertThat(read.locale).isEqualTo("en");
    assertThat(read.tags).isEmpty();
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  static final class Address {
    public String label;
    public String country = "US";
  }

  @Test
  void readsElementWhoseEmptyKeyIsOmittedOnce() {
    record Labels(List<String> labels) {}
    record Addresses(List<Address> addresses) {}
    Upgrade<Labels, Addresses> upgrade =
        Upgrade.of(
            JsonCodec.of(Labels.class),
            JsonCodec.of(Addresses.class).withListKey("addresses", "label"),
            old ->
                new Addresses(
                    Upgrade.mapElements(
                        old.labels(),
                        label -> {
                          Address address = new Address();
                          address.label = label;
                          address.country = null;
                          return address;
                        })),
            value -> new Labels(Upgrade.mapElements(value.addresses(), address -> address.label)));
    Envelope stored =
        upgrade.oldBuild().encode(new Labels(List.of("home", "")), States.ONLY_V1, null);

    assertThat(upgrade.newBuild().decode(stored).addresses())
        .extracting(address -> address.country)
        .containsExactly("US", "US");
  }
}
