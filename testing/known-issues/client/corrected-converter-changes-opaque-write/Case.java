import com.google.protobuf.ByteString;
import io.phasegate.client.Phasegate;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Codec;
import io.phasegate.core.format.Converter;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.util.Map;

/**
 * Version 2 adds a currency, and has an opaque codec. The first build's `up` gives "USD", and that build puts a
 * price in USD. Before the switch, a second build corrects `up` to "EUR". The written currency must stay.
 * CONTROL: version 2 uses JsonCodec.
 */
public class Case {
  record PriceV1(long cents) {}

  record Price(long cents, String currency) {}

  static final class PriceCodec implements Codec<Price> {
    @Override
    public ByteString encode(Price price) {
      return ByteString.copyFromUtf8(price.cents() + " " + price.currency());
    }

    @Override
    public Price decode(ByteString payload) {
      String[] parts = payload.toStringUtf8().split(" ", 2);
      return new Price(Long.parseLong(parts[0]), parts[1]);
    }

    @Override
    public Map<String, String> describeLayout() {
      return Map.of("cents", "long", "currency", "String");
    }
  }

  static Format<Price> createFormat(String defaultCurrency, int revision) {
    return Format.define("price", 1, JsonCodec.of(PriceV1.class))
        .addVersion(
            2,
            Fixture.IS_CONTROL ? JsonCodec.of(Price.class) : new PriceCodec(),
            Converter.of((PriceV1 old) -> new Price(old.cents(), defaultCurrency))
                .withMerge((converted, previous) -> new Price(converted.cents(), previous.currency()))
                .declareLossless()
                .withRevision(revision),
            Converter.of((Price price) -> new PriceV1(price.cents())));
  }

  public static void main(String[] arguments) {
    Price written = new Price(995, "USD");
    Fixture.checkResult(written.toString(), () -> {
      Fixture.connectSession("1.0", Format.define("price", 1, JsonCodec.of(PriceV1.class))).close();
      Format<Price> faultyFormat = Fixture.callOrRefuse(() -> createFormat("USD", 0));
      try (Phasegate session = Fixture.callOrRefuse(() -> Fixture.connectSession("2.0", faultyFormat))) {
        Fixture.callOrRefuse(() -> session.getTable(faultyFormat).put("key", written).getOrThrow());
      }
      Format<Price> format = createFormat("EUR", 1);
      Table<Price> rows = Fixture.callOrRefuse(() -> Fixture.connectSession("2.1", format)).getTable(format);
      Fixture.migrateFormat("price", 2);
      Fixture.contractFormat("price", 2);
      return rows.get("key").getOrThrow().orElseThrow().toString();
    });
  }
}
