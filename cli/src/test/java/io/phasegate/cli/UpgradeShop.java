package io.phasegate.cli;

import com.google.protobuf.Duration;
import com.google.protobuf.Int64Value;
import com.google.protobuf.ListValue;
import com.google.protobuf.Value;
import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.Transaction;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.ProtobufCodec;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The application whose data the upgrade fixtures hold. It compiles against release 0.1.0 as well,
 * and any change of its formats or values needs new fixtures: see src/test/upgrade/generate.sh.
 */
final class UpgradeShop {
  enum Role {
    VIEWER,
    ADMIN
  }

  record Address(String city, List<String> lines) {}

  record Profile(UUID id, Role role, BigDecimal balance, Map<String, Address> addresses) {}

  record Ledger(List<String> effects) {}

  record OldCart(String name, long dollars, String fax) {}

  record Cart(String owner, long cents, String coupon) {
    static Cart fromOldCart(OldCart old) {
      return new Cart(old.name(), Math.multiplyExact(old.dollars(), 100), "");
    }

    OldCart toOldCart() {
      return new OldCart(owner, cents / 100, "");
    }
  }

  /** The state in which the fixture has a cart format. Each constant is one format. */
  @SuppressWarnings("ImmutableEnumChecker") // A Format is immutable, and has no such annotation.
  enum Stage {
    /** Waits for the recorded build of the service "cron". */
    PENDING,
    EXPANDED,
    /** Paused during its backfill, with a quarantined row and all the order messages. */
    TO_FINISH,
    /** Paused during its backfill. */
    TO_ROLL_BACK,
    MIGRATED,
    /** Has had no backfill worker since the rollback began. */
    ROLLING_BACK,
    ROLLED_BACK,
    CONTRACTED;

    final Format<OldCart> oldFormat = Format.define(name(), 1, JsonCodec.of(OldCart.class));
    final Format<Cart> format =
        oldFormat.addVersion(2, JsonCodec.of(Cart.class), Cart::fromOldCart, Cart::toOldCart);
  }

  static final Format<Profile> PROFILE = Format.define("profile", 1, JsonCodec.of(Profile.class));
  static final Format<Ledger> LEDGER = Format.define("ledger", 1, JsonCodec.of(Ledger.class));
  static final Format<Value> SETTING =
      Format.define("setting", 1, ProtobufCodec.of(Value.getDefaultInstance()));
  static final Format<Int64Value> OLD_TIMER =
      Format.define("timer", 1, ProtobufCodec.of(Int64Value.getDefaultInstance()));

  /** Paused during its backfill. Also the format of the receipt messages. */
  static final Format<Duration> TIMER =
      OLD_TIMER.addVersion(
          2,
          ProtobufCodec.of(Duration.getDefaultInstance()),
          old -> Duration.newBuilder().setSeconds(old.getValue()).build(),
          timer -> Int64Value.of(timer.getSeconds()));

  static final Format<Cart> ORDER = Stage.TO_FINISH.format;
  static final int ROW_COUNT = 60;
  static final String QUARANTINED_KEY = "0-overflow";
  static final OldCart QUARANTINED_CART = new OldCart("overflow", Long.MAX_VALUE, "fax");
  static final ConsumerOptions ORDER_OPTIONS = ConsumerOptions.DEFAULT.withSteps("debit", "credit");

  /** The orders, each named after its state in the fixture. */
  static final List<String> ORDER_NAMES =
      List.of(
          "settled",
          "dead",
          "leased",
          "debited",
          "unrelayed",
          "relayed",
          "ready-v1",
          "ready-v2",
          "delayed");

  /** The formats of the recorded build, for {@code phasegate manifest}. */
  static final class CronBuild {
    static final Format<OldCart> FORMAT = Stage.PENDING.oldFormat;

    private CronBuild() {}
  }

  private UpgradeShop() {}

  static Phasegate.Builder createBuilder(Path clusterFile, String buildName) {
    return Phasegate.builder().clusterFile(clusterFile).service("shop").buildName(buildName);
  }

  /** Returns the builder of the build that has every version of every format. */
  static Phasegate.Builder createDeployedBuilder(Path clusterFile) {
    Phasegate.Builder builder = createBuilder(clusterFile, "deployed");
    listFormats().forEach(builder::format);
    return builder.cacheBinding(PROFILE, PROFILE, "profile:");
  }

  static List<Format<?>> listFormats() {
    List<Format<?>> formats = new ArrayList<>(List.of(PROFILE, LEDGER, SETTING, TIMER));
    for (Stage stage : Stage.values()) {
      formats.add(stage.format);
    }
    return formats;
  }

  static int[] listRowIndexes() {
    return IntStream.range(0, ROW_COUNT).toArray();
  }

  static String formatKey(int index) {
    return "row-" + index;
  }

  static Profile createProfile(int index) {
    return new Profile(
        new UUID(index, -index),
        Role.values()[index % 2],
        new BigDecimal("12345678901234567.90").add(BigDecimal.valueOf(index)),
        Map.of("home", new Address("Zürich", List.of("line " + index, ""))));
  }

  static Value createSetting(int index) {
    ListValue.Builder list = ListValue.newBuilder();
    list.addValuesBuilder().setNumberValue(index / 8.0);
    list.addValuesBuilder().setBoolValue(false);
    list.addValuesBuilder()
        .getStructValueBuilder()
        .putFields("key", Value.newBuilder().setStringValue("text " + index).build());
    return Value.newBuilder().setListValue(list).build();
  }

  /** The row histories repeat with this period: see {@link #getExpectedCart}. */
  static final int HISTORY_COUNT = 5;

  /** The rows are large enough that the built-in table converts them into pages. */
  static OldCart createOldCart(int index) {
    return new OldCart("old " + index, index, "fax ".repeat(100) + index);
  }

  static Cart createCart(int index) {
    return new Cart("new " + index, 100L * index + 99, "coupon " + index);
  }

  /** Every row was first written by the old build, with {@link #createOldCart}. */
  static Cart getExpectedCart(int index) {
    Cart written = createCart(index);
    return switch (index % HISTORY_COUNT) {
      case 0 -> Cart.fromOldCart(createOldCart(index));
      // The new build wrote the row, and then the old build changed the name or the amount.
      case 1 -> new Cart("edited", written.cents(), written.coupon());
      case 2 -> new Cart(written.owner(), 100_000, written.coupon());
      // The new build wrote the row: 3 before the switch, and 4 after it.
      default -> written;
    };
  }

  static OldCart getExpectedOldCart(int index) {
    Cart cart = getExpectedCart(index);
    return new OldCart(cart.owner(), cart.cents() / 100, createOldCart(index).fax());
  }

  /** The old build wrote the rows with an even index. */
  static Duration createTimer(int index) {
    return Duration.newBuilder().setSeconds(index).setNanos(index % 2 == 0 ? 0 : index).build();
  }

  static Cart createOrder(String name) {
    return new Cart(name, 1_999, "coupon " + name);
  }

  static Duration createReceipt(String orderName) {
    return createTimer(2 * ORDER_NAMES.indexOf(orderName) + 1);
  }

  /** Returns the result of the run that committed, whose coupon is that run's {@code release}. */
  static Cart runDebit(Phasegate client, Message<Cart> message, String release) throws Exception {
    String name = message.getValue().owner();
    String key = formatLedgerKey(release, name);
    return message.runStep(
        "debit",
        key,
        ORDER,
        transaction -> {
          appendEffect(client.getTable(LEDGER), transaction, key, "debit");
          transaction.enqueue(client.getQueue(TIMER, "receipts"), createReceipt(name));
          return new Cart(name, 1, release);
        });
  }

  static void runCredit(Phasegate client, Message<Cart> message, String release, Cart debit)
      throws Exception {
    String key = formatLedgerKey(release, message.getValue().owner());
    message.runStep(
        "credit",
        key,
        transaction -> appendEffect(client.getTable(LEDGER), transaction, key, "credit " + debit));
  }

  /** Each release uses other step keys, so a marker can be in another shard. */
  static String formatLedgerKey(String release, String orderName) {
    return release + "/" + orderName;
  }

  private static void appendEffect(
      Table<Ledger> ledgers, Transaction transaction, String key, String effect) {
    List<String> effects =
        new ArrayList<>(transaction.get(ledgers, key).map(Ledger::effects).orElse(List.of()));
    effects.add(effect);
    transaction.put(ledgers, key, new Ledger(effects));
  }
}
