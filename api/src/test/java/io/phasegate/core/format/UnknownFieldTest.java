package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.phasegate.protocol.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An unknown Protobuf field survives the contract, or its record is not converted. */
class UnknownFieldTest {
  private static final Format<OrderMessages.V2> FORMAT =
      Upgrade.of(
              ProtobufCodec.of(OrderMessages.V1.getDefaultInstance()),
              ProtobufCodec.of(OrderMessages.V2.getDefaultInstance()).withListKey("items", "sku"),
              old -> {
                OrderMessages.V2.Builder order =
                    OrderMessages.V2.newBuilder().setFirst(old.getName());
                old.getItemsList().forEach(item -> order.addItemsBuilder().setSku(item.getSku()));
                return order.build();
              },
              value -> {
                OrderMessages.V1.Builder order =
                    OrderMessages.V1.newBuilder().setName(value.getFirst());
                value.getItemsList().forEach(item -> order.addItemsBuilder().setSku(item.getSku()));
                return order.build();
              })
          .newBuild();

  @Test
  void keepsFieldsThatNoConverterCopies() {
    Envelope stored = createRecord(20, 21);
    for (Envelope contracted :
        List.of(
            FORMAT.convert(FORMAT.convert(stored, States.SWITCHED), States.CONTRACTED),
            FORMAT.convertForStaging(stored, States.CONTRACTED))) {
      OrderMessages.V2 order = FORMAT.decode(contracted);
      assertThat(order.getUnknownFields()).isEqualTo(createUnknownField(20));
      assertThat(order.getItems(0).getUnknownFields())
          .isEqualTo(UnknownFieldSet.getDefaultInstance());
      assertThat(order.getItems(1).getUnknownFields()).isEqualTo(createUnknownField(21));
    }
    assertThat(FORMAT.convert(FORMAT.convert(stored, States.SWITCHED), States.EXPANDED))
        .isEqualTo(stored);
  }

  @Test
  void refusesFieldWhoseNumberTheNewVersionDeclares() {
    Envelope stored = createRecord(20, OrderMessages.Item.NOTE_FIELD_NUMBER);
    assertThat(FORMAT.decode(stored).getItems(1).getNote()).isEmpty();
    assertThatThrownBy(() -> FORMAT.convert(stored, States.SWITCHED))
        .hasMessageContainingAll("CONVERSION_FAILED", "unknown field=items");
    assertThatThrownBy(() -> FORMAT.convertForStaging(stored, States.CONTRACTED))
        .hasMessageContainingAll("CONVERSION_FAILED", "unknown field=items");
  }

  private static Envelope createRecord(int orderFieldNumber, int itemFieldNumber) {
    OrderMessages.V1.Builder order =
        OrderMessages.V1
            .newBuilder()
            .setName("Kim")
            .setUnknownFields(createUnknownField(orderFieldNumber));
    order.addItemsBuilder().setSku("apple");
    order.addItemsBuilder().setSku("bread").setUnknownFields(createUnknownField(itemFieldNumber));
    return Envelope.newBuilder().setVersion(1).setPayload(order.build().toByteString()).build();
  }

  private static UnknownFieldSet createUnknownField(int number) {
    return UnknownFieldSet.newBuilder()
        .addField(
            number,
            UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFromUtf8("legacy"))
                .build())
        .build();
  }
}
