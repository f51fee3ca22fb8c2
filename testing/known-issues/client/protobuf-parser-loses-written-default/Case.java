import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import io.phasegate.client.Phasegate;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Converter;
import io.phasegate.core.format.Format;

/**
 * Version 2 adds `subscribed`, and the converters parse the other version's bytes. The first build puts
 * subscribed=false. Before the switch, a second build corrects `up` to give true. The written false must stay.
 * CONTROL: the converters discard unknown fields.
 */
public class Case {
  static final String TYPE = "message_type {name: 'User' field {name: 'name' number: 1 type: TYPE_STRING} %s}";

  public static void main(String[] arguments) {
    Fixture.checkResult("subscribed=false", () -> {
      Descriptor oldType = Protobufs.parseType(TYPE.formatted(""));
      Descriptor type = Protobufs.parseType(TYPE.formatted("field {name: 'subscribed' number: 2 type: TYPE_BOOL}"));
      Format<DynamicMessage> oldFormat = Format.define("user", 1, Protobufs.createCodec(oldType));
      Fixture.connectSession("1.0", oldFormat).close();
      Converter<DynamicMessage, DynamicMessage> down = Converter.of(user -> Protobufs.convertByParsing(oldType, user));

      Format<DynamicMessage> faultyFormat =
          oldFormat.addVersion(2, Protobufs.createCodec(type), Converter.of(old -> Protobufs.convertByParsing(type, old)), down);
      DynamicMessage written = Protobufs.parseText(type, "name: 'Al' subscribed: false");
      try (Phasegate session = Fixture.callOrRefuse(() -> Fixture.connectSession("2.0", faultyFormat))) {
        Fixture.callOrRefuse(() -> session.getTable(faultyFormat).put("key", written).getOrThrow());
      }

      Converter<DynamicMessage, DynamicMessage> correctedUp =
          Converter.of(
              old -> Protobufs.convertByParsing(type, old).toBuilder().setField(type.findFieldByName("subscribed"), true).build());
      Format<DynamicMessage> format = oldFormat.addVersion(2, Protobufs.createCodec(type), correctedUp.withRevision(1), down);
      Table<DynamicMessage> rows = Fixture.callOrRefuse(() -> Fixture.connectSession("2.1", format)).getTable(format);
      Fixture.migrateFormat("user", 2);
      Fixture.contractFormat("user", 2);
      return "subscribed=" + rows.get("key").getOrThrow().orElseThrow().getField(type.findFieldByName("subscribed"));
    });
  }
}
