package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.phasegate.client.Phasegate;
import io.phasegate.client.table.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;

class DashboardTest {
  private static final String MARKUP = "<img/src=x/onerror=alert(1)><b>incident</b>";

  @AutoClose("quit")
  private ChromeDriver browser;

  @AutoClose private TestCluster cluster;

  @Test
  void followsChangeWithoutReload(@TempDir Path directory) throws Exception {
    browser = Browser.startHeadless();
    cluster = TestCluster.start(directory);
    String url = cluster.getHttpUri("coordinator-1", "/").toString();
    browser.get(url);
    waitForText("#changes", "No change has been started");

    Ratings.writeOldRows(cluster, "1", "2", "3");
    try (Phasegate unused = cluster.connectClient("web", Ratings.OLD_FORMAT)) {
      cluster.runSuccessfully("start rating --to 2 --hold before-backfill");
      waitForText(".change .current", "PENDING");
      waitForText(".change .blocker", "service web", "build rating[1]", "Next:");
    }

    try (Phasegate client = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      waitForText(".change .current", "MIGRATING");
      waitForText("#builds", "web", "rating v1,v2");
      waitForText(".change", "3 in v1", "rollback is possible");
      waitForText("#nodes", "table", "1 of 1");
      waitForElement(".chart .version-1");

      cluster.runSuccessfully("pause rating --reason " + MARKUP);
      waitForText(".change", MARKUP);
      waitForText("#alerts", "rating: ", MARKUP);
      waitForText("#history", MARKUP);
      assertThat(browser.findElements(By.cssSelector("main img, main b"))).isEmpty();

      cluster.runSuccessfully("resume rating");
      cluster.runSuccessfully("promote rating");
      waitForText(".change", "3 in v2");
      waitForElement(".chart .version-2");

      cluster.sendStaleWrite("rating", 0xfedcba9876543210L);
      waitForText("#stale-writers", "fedcba9876543210", "1 refused");
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () -> {
                IntStream.range(0, 100)
                    .forEach(
                        index -> client.getTable(Ratings.NEW_FORMAT).get("key-1").getOrThrow());
                assertThat(readText("#latency")).containsPattern("table.*\\d ms");
              });

      cluster.runSuccessfully("contract rating");
      waitForText(".change .current", "STABLE");
      waitForText("#latency", "No traffic");
    }
    assertThat(
            (List<?>)
                browser.executeScript(
                    "return performance.getEntriesByType('resource').map(entry => entry.name)"))
        .isNotEmpty()
        .allSatisfy(resource -> assertThat(resource).asString().startsWith(url));

    cluster.stopNode("queue-1");
    waitForText("#alerts", "node queue-1 is not ready");
    cluster.stopNodes();
    waitForText(".stale #connection", "Not updated since", "this coordinator does not answer");
    assertThat(browser.getTitle()).startsWith("No status");
  }

  @Test
  void explainsARollbackWithoutWorkerOnANarrowScreen(@TempDir Path directory) throws Exception {
    browser = Browser.startHeadless();
    cluster = TestCluster.start(directory);
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    browser.get(cluster.getHttpUri("coordinator-1", "/").toString());
    Ratings.writeOldRows(cluster, "1", "2", "3");
    try (Phasegate unused = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      cluster.runSuccessfully("start rating --to 2");
      waitForText(".change .current", "MIGRATED");
    }

    cluster.runSuccessfully("rollback rating");

    waitForText(".change h2", "v2 → v1 (rollback)");
    waitForText("#alerts", "rating: no backfill worker");
    waitForText("#deployable", "builds with v1 and v2");
    waitForText("#history", "started the change", "requested a rollback");
    waitForText("#latency", "No traffic");
    assertThat(readText(".change")).doesNotContain("Throttled", "rollback is possible");
    assertThat(browser.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
        .isEqualTo(true);
  }

  @Test
  void showsFailedCheckStagedRecordsAndSeal(@TempDir Path directory) throws Exception {
    browser = Browser.startHeadless();
    cluster = TestCluster.start(directory);
    browser.get(cluster.getHttpUri("coordinator-1", "/").toString());
    Ratings.writeOldRows(cluster, "1", "many");
    try (Phasegate unused = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      waitForText("#alerts", "1 quarantined", "phasegate quarantine list rating");
      waitForText("#summary", "Quarantined records1");
      waitForText("#passes", "rating/", "finished");
      waitForText("#deployable", "failed the check");
      cluster.runSuccessfully("start rating --to 2");
      waitForText(".change .current", "MIGRATING");
    }

    // A seal lasts only milliseconds on a healthy cluster, so the view gets an edited status.
    Object text =
        browser.executeAsyncScript(
            """
            const [resolve] = arguments;
            Promise.all([import('./views.js'), fetch('api/status').then(reply => reply.json())])
              .then(([views, status]) => {
                status.committedState.formats.rating.sealed = true;
                status.changes[0].backfill.stagedRecordCount = '30000';
                resolve(views.createChanges(status, [])[0].textContent);
              });
            """);

    assertThat((String) text).contains("cannot be undone", "30,000 staged in v2");
  }

  @Test
  void plotsStagedRecordsAndDropsTheP99OfAnEndedOperation(@TempDir Path directory)
      throws Exception {
    browser = Browser.startHeadless();
    String settings =
        "coordinator: {nodes: %s}\ntable: {shards: 1, options: {minStagedRecordCount: 1}, nodes: %s}"
            .formatted(
                TestCluster.formatNodes("coordinator", 1), TestCluster.formatNodes("table", 1));
    cluster =
        new TestCluster(Files.writeString(directory.resolve("cluster.yaml"), settings))
            .startAllNodes();
    browser.get(cluster.getHttpUri("coordinator-1", "/").toString());
    Ratings.writeOldRows(cluster, "1", "2", "3");
    try (Phasegate client = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      cluster.runSuccessfully("start rating --to 2");
      waitForText(".change .current", "MIGRATED");
      waitForText(".change", "0 in v1", "3 staged in v2", "Ends after the hold");
      waitForElement(".chart .version-2");
      browser.executeScript(
          """
          getSelection().selectAllChildren(document.querySelector('.change code'));
          window.firstChart = document.querySelector('.chart').outerHTML;
          """);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  (Boolean)
                      browser.executeScript(
                          "return document.querySelector('.chart').outerHTML !== firstChart"));
      assertThat(browser.executeScript("return getSelection().toString()"))
          .isEqualTo("phasegate contract rating --to 2");

      Table<Ratings.NumericRating> table = client.getTable(Ratings.NEW_FORMAT);
      waitForOnlyLatency(
          "table-write", () -> table.put("other", new Ratings.NumericRating(1)).getOrThrow());
      waitForOnlyLatency("table-read", () -> table.get("other").getOrThrow());
    }
  }

  @Test
  void raisesNoAlertForTheWaitsOfAHealthyCluster(@TempDir Path directory) throws Exception {
    browser = Browser.startHeadless();
    cluster = TestCluster.start(directory);
    browser.get(cluster.getHttpUri("coordinator-1", "/").toString());
    Ratings.writeOldRows(cluster, "1");
    cluster.runSuccessfully("start rating --to 2");

    // These waits last only milliseconds, so the view gets an edited status.
    Object alertCounts =
        browser.executeAsyncScript(
            """
            const [resolve] = arguments;
            Promise.all([import('./alerts.js'), fetch('api/status').then(reply => reply.json())])
              .then(([{listAlerts}, status]) => {
                Object.assign(status, {unreadyNodes: [], storeErrors: []});
                status.blockers = [{kind: 'VERDICT', reason: 'verdict=SUSPECT'}];
                status.changes[0].blockers = [{kind: 'SHARD', reason: 'waiting for a shard'}];
                const healthyCount = listAlerts(status).length;
                status.blockers[0].reason = 'verdict=UNREACHABLE';
                status.unreadyNodes = [{nodeId: 'table-1', reason: 'stopped'}];
                resolve([healthyCount, listAlerts(status).length]);
              });
            """);

    assertThat(alertCounts).isEqualTo(List.of(0L, 3L));
  }

  /** Repeats {@code operation} until the latency panel lists nothing but {@code name}. */
  private void waitForOnlyLatency(String name, Runnable operation) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              IntStream.range(0, 50).forEach(index -> operation.run());
              assertThat(readText("#latency")).matches(name + "[0-9.]+ ms");
            });
  }

  private void waitForText(String selector, String... expectedTexts) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(readText(selector))
                    .as("%s of %s", selector, readText("body"))
                    .contains(expectedTexts));
  }

  private void waitForElement(String selector) {
    await(selector)
        .atMost(TestCluster.TIMEOUT)
        .until(() -> !browser.findElements(By.cssSelector(selector)).isEmpty());
  }

  /** Uses one script, because the page can replace an element between two commands. */
  private String readText(String selector) {
    return (String)
        browser.executeScript(
            "return document.querySelector(arguments[0])?.textContent ?? ''", selector);
  }
}
