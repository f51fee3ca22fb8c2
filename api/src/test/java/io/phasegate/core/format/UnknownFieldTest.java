package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import com.google.protobuf.UnknownFieldSet;
import io.phasegate.protocol.Envelope;
import java.util.List;
import java.util.function.UnaryOperator;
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

  @Test
  void refusesWriteThatWouldDiscardAField() {
    Envelope stored = createRecord(20, OrderMessages.Item.NOTE_FIELD_NUMBER);

    assertThatThrownBy(() -> FORMAT.encode(FORMAT.decode(stored), States.SWITCHED, stored))
        .hasMessageContainingAll("CONVERSION_FAILED", "unknown field=items");
  }

  @Test
  void keepsFieldOfEachElementOrRefusesTheRecord() {
    ProtobufCodec<OrderMessages.V1> codec = ProtobufCodec.of(OrderMessages.V1.getDefaultInstance());
    UnaryOperator<OrderMessages.V1> normalize =
        value -> {
          OrderMessages.V1.Builder order = OrderMessages.V1.newBuilder();
          value
              .getItemsList()
              .forEach(item -> order.addItemsBuilder().setSku(item.getSku().strip()));
          return order.build();
        };
    Upgrade<OrderMessages.V1, OrderMessages.V1> upgrade =
        Upgrade.of(codec, codec, normalize, normalize);
    OrderMessages.V1.Builder order = OrderMessages.V1.newBuilder();
    for (String sku : List.of("a", " b")) {
      order.addItemsBuilder().setSku(sku).setUnknownFields(createUnknownField(20));
    }
    Envelope oneChanged = upgrade.oldBuild().encode(order.build(), States.ONLY_V1, null);
    order.addItemsBuilder().setSku(" c");
    Envelope twoChanged = upgrade.oldBuild().encode(order.build(), States.ONLY_V1, null);

    assertThat(
            upgrade
                .newBuild()
                .decode(upgrade.newBuild().convertForStaging(oneChanged, States.CONTRACTED))
                .getItemsList())
        .extracting(item -> item.getUnknownFields())
        .containsExactly(createUnknownField(20), createUnknownField(20));
    assertThatThrownBy(() -> upgrade.newBuild().convert(twoChanged, States.SWITCHED))
        .hasMessageContaining("unknown field=items.20");
  }

  @Test
  void keepsEditOfAFieldThatTheOldBuildCarriesAsUnknown() {
    Upgrade<Empty, StringValue> upgrade =
        Upgrade.of(
            ProtobufCodec.of(Empty.getDefaultInstance()),
            ProtobufCodec.of(StringValue.getDefaultInstance()),
            old -> parseMessage(StringValue.parser(), old),
            value -> parseMessage(Empty.parser(), value));

    assertThat(
            upgrade.readAfterEdit(
                StringValue.of("B"), parseMessage(Empty.parser(), StringValue.of("C"))))
        .isEqualTo(StringValue.of("C"));
    assertThat(upgrade.readAfterEdit(StringValue.of("B"), Empty.getDefaultInstance()))
        .isEqualTo(StringValue.of("B"));
  }

  private static <M> M parseMessage(Parser<M> parser, Message message) {
    try {
      return parser.parseFrom(message.toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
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
