import io.phasegate.client.Phasegate;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Converter;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;

/**
 * Version 2 replaces an amount and its kind by a signed amount, and adds a note. The merge function of `up`
 * restores each lost field. The old build stores a debit of 0, and the new build puts a credit of 25. After the
 * old build has changed the owner, both must read that credit. CONTROL: no merge function.
 */
public class Case {
  record BalanceV1(String owner, long dollars, String kind) {}

  record Balance(String owner, long signedDollars, String note) {}

  static Balance convertUp(BalanceV1 old) {
    return new Balance(old.owner(), "debit".equals(old.kind()) ? -old.dollars() : old.dollars(), "");
  }

  static BalanceV1 convertDown(Balance balance) {
    return new BalanceV1(
        balance.owner(), Math.abs(balance.signedDollars()), balance.signedDollars() < 0 ? "debit" : "credit");
  }

  public static void main(String[] arguments) {
    Fixture.checkResult("old build: credit of 25; new build: 25", () -> {
      Format<BalanceV1> oldFormat = Format.define("balance", 1, JsonCodec.of(BalanceV1.class));
      Converter<BalanceV1, Balance> plainUp = Converter.of(Case::convertUp);
      Converter<BalanceV1, Balance> up = Fixture.IS_CONTROL ? plainUp : plainUp.withMerge((converted, previous) -> previous);
      Format<Balance> newFormat =
          Fixture.callOrRefuse(() -> oldFormat.addVersion(2, JsonCodec.of(Balance.class), up, Converter.of(Case::convertDown)));
      Phasegate oldSession = Fixture.connectSession("old", oldFormat);
      Table<BalanceV1> oldRows = oldSession.getTable(oldFormat);
      Table<Balance> rows = Fixture.callOrRefuse(() -> Fixture.connectSession("new", newFormat)).getTable(newFormat);

      oldRows.put("key", new BalanceV1("Al", 0, "debit")).getOrThrow();
      Fixture.callOrRefuse(() -> rows.put("key", new Balance("Al", 25, "refund")).getOrThrow());
      BalanceV1 oldValue = oldRows.get("key").getOrThrow().orElseThrow();
      oldRows.put("key", new BalanceV1("Bo", oldValue.dollars(), oldValue.kind())).getOrThrow();

      oldSession.close();
      Fixture.migrateFormat("balance", 2);
      Fixture.contractFormat("balance", 2);
      return "old build: %s of %d; new build: %d"
          .formatted(oldValue.kind(), oldValue.dollars(), rows.get("key").getOrThrow().orElseThrow().signedDollars());
    });
  }
}
