package io.phasegate.cli;

import static io.phasegate.cli.UpgradeShop.LEDGER;
import static io.phasegate.cli.UpgradeShop.OLD_TIMER;
import static io.phasegate.cli.UpgradeShop.ORDER;
import static io.phasegate.cli.UpgradeShop.ORDER_NAMES;
import static io.phasegate.cli.UpgradeShop.PROFILE;
import static io.phasegate.cli.UpgradeShop.QUARANTINED_CART;
import static io.phasegate.cli.UpgradeShop.QUARANTINED_KEY;
import static io.phasegate.cli.UpgradeShop.ROW_COUNT;
import static io.phasegate.cli.UpgradeShop.SETTING;
import static io.phasegate.cli.UpgradeShop.TIMER;
import static io.phasegate.cli.UpgradeShop.formatKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Duration;
import com.google.protobuf.Int64Value;
import io.phasegate.cli.UpgradeShop.Address;
import io.phasegate.cli.UpgradeShop.Cart;
import io.phasegate.cli.UpgradeShop.Ledger;
import io.phasegate.cli.UpgradeShop.OldCart;
import io.phasegate.cli.UpgradeShop.Profile;
import io.phasegate.cli.UpgradeShop.Role;
import io.phasegate.cli.UpgradeShop.Stage;
import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.DeadLetter;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.result.ReadResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the data of each earlier release, which was stopped in the middle of changes and
 * deliveries.
 */
@Tag("slow")
class UpgradeTest {
  /** Has the fingerprint of {@link Profile} in release 0.1.0, and writes other bytes. */
  record IndexedProfile(
      UUID id,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Role role,
      BigDecimal balance,
      Map<String, Address> addresses) {}

  private static final String RELEASE = "current";
  private static final Set<String> ORDERS_WITH_OLD_DEBIT =
      Set.of("settled", "dead", "debited", "unrelayed", "relayed");

  @TempDir private Path directory;
  private UpgradeFixture fixture;
  private TestCluster nodes;

  @ParameterizedTest
  @CsvSource({
    "0.1.0, stopped",
    "0.1.0, killed",
    "0.1.0, postgres",
    "0.2.0, stopped",
    "0.2.0, killed",
    "0.2.0, postgres",
    "0.3.0, stopped",
    "0.3.0, killed",
    "0.3.0, postgres",
    "0.4.0, stopped",
    "0.4.0, killed",
    "0.4.0, postgres",
    "0.4.0, backup"
  })
  void keepsAllDataAndContinuesEachChange(String oldRelease, String fixtureName) throws Exception {
    try (UpgradeFixture opened = new UpgradeFixture(oldRelease, fixtureName, directory)) {
      fixture = opened;
      nodes = opened.nodes;
      assertPhasesAndHistory();
      if (!oldRelease.equals("0.1.0")) {
        evictOldApplications();
      }
      try (Phasegate client = UpgradeShop.createDeployedBuilder(nodes.clusterFile).connect()) {
        assertRows(client);
        assertRevisionsAndStoredVersions(client);
        assertAdmissions();
        assertCacheBinding(client);
        assertEachEffectOnce(client, oldRelease);
        continueChanges(client, oldRelease);
      }
      nodes.stopNodes();
      nodes.startAllNodes();
      assertFinalState();
    }
  }

  private void assertPhasesAndHistory() throws IOException {
    Map<String, String> phases = new TreeMap<>();
    for (JsonNode status : nodes.runCommand("status --json").parseJson().path("changes")) {
      JsonNode change = status.path("change");
      phases.put(
          change.path("format").asText(),
          change.path("phase").asText()
              + (change.path("pauseReason").asText().isEmpty() ? "" : " paused"));
    }
    assertThat(phases)
        .isEqualTo(
            Map.of(
                "PENDING", "PENDING",
                "EXPANDED", "EXPANDED",
                "TO_FINISH", "MIGRATING paused",
                "TO_ROLL_BACK", "MIGRATING paused",
                "timer", "MIGRATING paused",
                "MIGRATED", "MIGRATED",
                "ROLLING_BACK", "ROLLING_BACK",
                "ROLLED_BACK", "ROLLED_BACK",
                "CONTRACTED", "STABLE"));
    assertThat(nodes.runSuccessfully("history ROLLED_BACK"))
        .contains("started the change", "requested a rollback");
  }

  /** They ended after the coordinator, so no leader saw their connections close. */
  private void evictOldApplications() throws IOException {
    for (JsonNode member :
        nodes.runCommand("members --service shop --json").parseJson().path("members")) {
      runCommands("evict --session " + member.at("/identity/sessionId").asText());
    }
  }

  private static void assertRows(Phasegate client) {
    assertValues(client, PROFILE, UpgradeShop::createProfile);
    assertThat(client.getTable(PROFILE).get("deleted").getOrThrow()).isEmpty();
    assertValues(client, SETTING, UpgradeShop::createSetting);
    assertValues(client, TIMER, UpgradeShop::createTimer);
    for (Stage stage : Stage.values()) {
      assertValues(client, stage.format, UpgradeShop::getExpectedCart);
    }
  }

  private void assertRevisionsAndStoredVersions(Phasegate client) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Format<?> format : UpgradeShop.listFormats()) {
      for (int index = 0; index < ROW_COUNT && !format.equals(LEDGER); index++) {
        ReadResult.Value<?> row =
            (ReadResult.Value<?>) client.getTable(format).get(formatKey(index));
        lines.add(
            "%s %d %d %d".formatted(format.getName(), index, row.revision(), row.storedVersion()));
      }
    }
    assertThat(lines).isEqualTo(fixture.readRecordedRevisions());
  }

  /** Runs after the deployed build has connected, and so has pinned what 0.1.0 did not record. */
  private void assertAdmissions() {
    assertOldBuildReads(Stage.PENDING);
    assertOldBuildReads(Stage.ROLLED_BACK);
    assertNewBuildReads(Stage.CONTRACTED);
    for (Stage stage : EnumSet.complementOf(EnumSet.of(Stage.PENDING, Stage.ROLLED_BACK))) {
      assertRefused(stage.oldFormat, ErrorCode.NOT_ADMITTED, stage.name());
    }
    for (Stage stage : EnumSet.range(Stage.TO_FINISH, Stage.ROLLING_BACK)) {
      assertRefused(defineWithOtherConverter(stage), ErrorCode.NOT_ADMITTED, "converter");
    }
    assertRefused(
        Format.define("profile", 1, JsonCodec.of(Address.class)),
        ErrorCode.FINGERPRINT_MISMATCH,
        "field=");
    assertRefused(
        Format.define("profile", 1, JsonCodec.of(IndexedProfile.class)),
        ErrorCode.FINGERPRINT_MISMATCH,
        "field=role");
  }

  private static void assertCacheBinding(Phasegate client) {
    ReadThroughCache<Profile> cache = client.getReadThroughCache(PROFILE, "profile:");
    for (int index = 0; index < 2; index++) {
      Profile profile = UpgradeShop.createProfile(index);
      client.getTable(PROFILE).put("cached", profile).getOrThrow();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> {
                ReadThroughCache.Lookup<Profile> lookup = cache.lookUpAsync("cached").join();
                assertThat(lookup.result().getOrThrow()).contains(profile);
                return lookup.cacheHit();
              });
    }
  }

  private void assertEachEffectOnce(Phasegate client, String oldRelease) throws Exception {
    Queue<Cart> orders = client.getQueue(ORDER, "orders");
    assertThat(orders.getDeadLetters().list(10))
        .extracting(DeadLetter::reason)
        .singleElement()
        .asString()
        .contains("the order fails after its debit");
    orders.getDeadLetters().replayAll();
    List<Cart> deliveredOrders = new CopyOnWriteArrayList<>();
    List<Duration> deliveredReceipts = new CopyOnWriteArrayList<>();
    List<QueueConsumer> consumers = new ArrayList<>();
    for (Queue<Cart> queue : List.of(orders, client.getQueue(ORDER, "backlog"))) {
      consumers.add(
          queue.consume(
              UpgradeShop.ORDER_OPTIONS,
              message -> {
                deliveredOrders.add(message.getValue());
                UpgradeShop.runCredit(
                    client, message, RELEASE, UpgradeShop.runDebit(client, message, RELEASE));
              }));
    }
    consumers.add(
        client
            .getQueue(TIMER, "receipts")
            .consume(
                ConsumerOptions.DEFAULT, message -> deliveredReceipts.add(message.getValue())));
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(deliveredReceipts).hasSizeGreaterThanOrEqualTo(ORDER_NAMES.size()));
    waitUntilOnlyNeverDueOrderRemains();
    consumers.forEach(QueueConsumer::close);

    assertThat(Set.copyOf(deliveredOrders))
        .containsExactlyInAnyOrderElementsOf(
            ORDER_NAMES.stream()
                .filter(name -> !name.equals("settled"))
                .map(UpgradeShop::createOrder)
                .toList());
    assertThat(deliveredReceipts)
        .containsExactlyInAnyOrderElementsOf(
            ORDER_NAMES.stream().map(UpgradeShop::createReceipt).toList());
    for (String name : ORDER_NAMES) {
      Cart debit = new Cart(name, 1, ORDERS_WITH_OLD_DEBIT.contains(name) ? oldRelease : RELEASE);
      assertThat(
              Stream.of(oldRelease, RELEASE)
                  .map(
                      release ->
                          client
                              .getTable(LEDGER)
                              .get(UpgradeShop.formatLedgerKey(release, name))
                              .getOrThrow())
                  .flatMap(Optional::stream)
                  .map(Ledger::effects)
                  .flatMap(List::stream))
          .as("order=%s", name)
          .containsExactly("debit", "credit " + debit);
    }
  }

  private void waitUntilOnlyNeverDueOrderRemains() {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              Map<String, Long> counts = new TreeMap<>();
              for (JsonNode queue : nodes.runCommand("status --json").parseJson().path("queues")) {
                counts.put(
                    queue.path("queue").asText(),
                    queue.path("pendingCount").asLong() + queue.path("deadLetterCount").asLong());
              }
              counts.values().removeIf(count -> count == 0);
              assertThat(counts).isEqualTo(Map.of("orders", 1L));
            });
  }

  private void continueChanges(Phasegate client, String oldRelease) throws Exception {
    try (Phasegate unused =
        UpgradeShop.createDeployedBuilder(nodes.clusterFile).backfill(true).connect()) {
      repairQuarantinedRow();
      runCommands(
          "throttle TO_FINISH --unlimited",
          "resume TO_FINISH",
          "rollback TO_ROLL_BACK",
          "rollback timer",
          "promote EXPANDED --hold before-switch");
      for (String format : List.of("TO_ROLL_BACK", "timer", "ROLLING_BACK")) {
        runCommands("wait " + format + " --until rolled-back");
      }
      assertThat(nodes.runSuccessfully("status PENDING")).contains("cron", "monthly");
      runCommands("wait EXPANDED --until migrated");
      assertThat(client.getState().getFormatsOrThrow("PENDING").getLiveVersionsList())
          .containsExactly(1);
      if (fixture.hasDatabase() && !oldRelease.equals("0.1.0")) {
        // Release 0.2.0 leaves this constraint to the operator, and it would block the contracts.
        for (String table : List.of("to_finish", "expanded", "migrated")) {
          fixture.executeSql("ALTER TABLE public." + table + " ALTER name DROP NOT NULL");
        }
      }
      runCommands("retire cron", "start ROLLED_BACK --to 2");
      for (String format : List.of("TO_FINISH", "EXPANDED", "MIGRATED", "PENDING", "ROLLED_BACK")) {
        runCommands("contract " + format + " --to 2", "wait " + format + " --until stable");
      }
    }
  }

  private void repairQuarantinedRow() throws IOException {
    JsonNode records =
        nodes.runCommand("quarantine list TO_FINISH --json").parseJson().path("records");
    assertThat(records).hasSize(1);
    String record = "TO_FINISH " + records.at("/0/id").asText();
    Path payloadFile = directory.resolve("payload.json");
    runCommands("quarantine show " + record + " --output " + payloadFile);
    assertThat(new ObjectMapper().readValue(payloadFile.toFile(), OldCart.class))
        .isEqualTo(QUARANTINED_CART);
    Files.writeString(payloadFile, "{\"name\":\"repaired\",\"dollars\":1,\"fax\":\"\"}");
    runCommands("quarantine repair " + record + " " + payloadFile);
  }

  private void assertFinalState() throws Exception {
    try (Phasegate client = UpgradeShop.createDeployedBuilder(nodes.clusterFile).connect()) {
      assertRows(client);
      assertThat(client.getTable(ORDER).get(QUARANTINED_KEY).getOrThrow())
          .contains(new Cart("repaired", 100, ""));
    }
    waitUntilOnlyNeverDueOrderRemains();
    assertNewBuildReads(Stage.TO_FINISH);
    assertOldBuildReads(Stage.TO_ROLL_BACK);
    assertOldBuildReads(Stage.ROLLING_BACK);
    try (Phasegate client = connectBuild(OLD_TIMER)) {
      assertValues(client, OLD_TIMER, Int64Value::of);
    }
    if (fixture.hasDatabase()) {
      assertThat(
              fixture.executeSql(
                  "SELECT count(*) FROM public.to_roll_back WHERE (name, dollars, fax, unmapped) IS NOT NULL"))
          .containsExactly(Integer.toString(ROW_COUNT));
      assertThat(fixture.executeSql("SELECT DISTINCT unmapped FROM public.to_finish"))
          .containsExactly("kept");
    }
  }

  private void assertOldBuildReads(Stage stage) {
    try (Phasegate client = connectBuild(stage.oldFormat)) {
      assertValues(client, stage.oldFormat, UpgradeShop::getExpectedOldCart);
    }
  }

  private void assertNewBuildReads(Stage stage) {
    Format<Cart> format = Format.define(stage.name(), 2, JsonCodec.of(Cart.class));
    try (Phasegate client = connectBuild(format)) {
      assertValues(client, format, UpgradeShop::getExpectedCart);
    }
  }

  private static <T> void assertValues(
      Phasegate client, Format<T> format, IntFunction<T> getExpectedValue) {
    for (int index : UpgradeShop.listRowIndexes()) {
      assertThat(client.getTable(format).get(formatKey(index)).getOrThrow())
          .as("format=%s index=%d", format, index)
          .contains(getExpectedValue.apply(index));
    }
  }

  private void assertRefused(Format<?> format, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(() -> connectBuild(format).close(), "format=%s", format)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            PhasegateException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
  }

  private static Format<Cart> defineWithOtherConverter(Stage stage) {
    return stage.oldFormat.addVersion(
        2,
        JsonCodec.of(Cart.class),
        old -> new Cart(old.name(), old.dollars() * 10, ""),
        Cart::toOldCart);
  }

  private Phasegate connectBuild(Format<?> format) {
    return UpgradeShop.createBuilder(nodes.clusterFile, format.toString()).format(format).connect();
  }

  private void runCommands(String... commandLines) {
    Stream.of(commandLines).forEach(nodes::runSuccessfully);
  }
}
