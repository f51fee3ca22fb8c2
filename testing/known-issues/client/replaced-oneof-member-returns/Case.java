import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import io.phasegate.client.Phasegate;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;

/**
 * Version 2 adds `wallet` to a oneof. The old build replaces a wallet by a card, which the new build reads, and
 * later removes the card. The replaced wallet must not return. CONTROL: the new build makes the replacement.
 */
public class Case {
  static final String TYPE = """
      message_type {name: 'User' oneof_decl {name: 'payment'} field {name: 'name' number: 1 type: TYPE_STRING}
        field {name: 'card' number: 2 type: TYPE_STRING oneof_index: 0} %s}""";

  /** Copies the fields that {@code type} has too. */
  static DynamicMessage copyFields(Descriptor type, DynamicMessage message) {
    DynamicMessage.Builder builder = DynamicMessage.newBuilder(type);
    message.getAllFields().forEach((field, value) -> {
      FieldDescriptor target = type.findFieldByName(field.getName());
      if (target != null) {
        builder.setField(target, value);
      }
    });
    return builder.build();
  }

  public static void main(String[] arguments) {
    String expected = "name: \"Al\"";
    Fixture.checkResult(expected, () -> {
      Descriptor oldType = Protobufs.parseType(TYPE.formatted(""));
      Descriptor type = Protobufs.parseType(TYPE.formatted("field {name: 'wallet' number: 3 type: TYPE_STRING oneof_index: 0}"));
      Format<DynamicMessage> oldFormat = Format.define("user", 1, Protobufs.createCodec(oldType));
      Format<DynamicMessage> format =
          oldFormat.addVersion(2, Protobufs.createCodec(type), old -> copyFields(type, old), user -> copyFields(oldType, user));
      Phasegate oldSession = Fixture.connectSession("old", oldFormat);
      Table<DynamicMessage> oldRows = oldSession.getTable(oldFormat);
      Table<DynamicMessage> rows = Fixture.callOrRefuse(() -> Fixture.connectSession("new", format)).getTable(format);

      rows.put("key", Protobufs.parseText(type, "name: 'Al' wallet: 'wallet-1'")).getOrThrow();
      (Fixture.IS_CONTROL ? rows : oldRows)
          .put("key", Protobufs.parseText(Fixture.IS_CONTROL ? type : oldType, "name: 'Al' card: '1111'"))
          .getOrThrow();
      System.out.println("after the replacement: " + Protobufs.formatText(rows.get("key").getOrThrow().orElseThrow()));
      oldRows.put("key", Protobufs.parseText(oldType, expected)).getOrThrow();

      oldSession.close();
      Fixture.migrateFormat("user", 2);
      Fixture.contractFormat("user", 2);
      return Protobufs.formatText(rows.get("key").getOrThrow().orElseThrow());
    });
  }
}
