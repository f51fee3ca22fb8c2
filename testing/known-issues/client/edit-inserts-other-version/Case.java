import io.phasegate.client.Phasegate;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;

/**
 * After the switch, a service without the library still names version 1 in start_edit. Its INSERT fails with "a new
 * row needs phasegate_version=2", so it supplies that value beside its payload of version 1. The edit must fail with
 * WRONG_VERSION, or the row must be readable. CONTROL: it is an UPDATE of a row of version 2.
 */
public class Case {
  record ListingV1(String title, long dollars) {}

  record Listing(String title, long cents) {}

  public static void main(String[] arguments) {
    String expected = "WRONG_VERSION, or a readable row";
    Fixture.checkResult(expected, () -> {
      Postgres.executeSql("shop", "CREATE TABLE listings (id text PRIMARY KEY, body jsonb)");
      Postgres.enforceTable("listing", "listings", "payloadColumn: body");
      Format<ListingV1> oldFormat = Format.define("listing", 1, JsonCodec.of(ListingV1.class));
      try (Phasegate oldSession = Fixture.connectSession("1.0", oldFormat)) {
        oldSession.getTable(oldFormat).put("6", new ListingV1("Desk", 90)).getOrThrow();
      }
      Format<Listing> format =
          oldFormat.addVersion(
              2,
              JsonCodec.of(Listing.class),
              old -> new Listing(old.title(), old.dollars() * 100),
              listing -> new ListingV1(listing.title(), listing.cents() / 100));
      Table<Listing> rows = Fixture.connectSession("2.0", format).getTable(format);
      Fixture.migrateFormat("listing", 2);

      String payload = "'{\"title\": \"Lamp\", \"dollars\": 9}'";
      Postgres.tryEdit("listing=1", "INSERT INTO listings (id, body) VALUES ('7', " + payload + ")");
      String outcome =
          Postgres.tryEdit(
              "listing=1",
              Fixture.IS_CONTROL
                  ? "UPDATE listings SET body = " + payload
                  : "INSERT INTO listings (id, body, phasegate_version) VALUES ('7', " + payload + ", 2)");
      if (outcome.contains("WRONG_VERSION")) {
        return expected;
      } else if (!outcome.equals("acknowledged")) {
        throw new IllegalStateException(outcome);
      }
      ReadResult<Listing> result = rows.get("7");
      return result instanceof ReadResult.Value ? expected : "an acknowledged edit, and then " + result;
    });
  }
}
