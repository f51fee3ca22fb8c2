package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createKeys;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.postgres.jdbc.PostgresOptions;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requirements on the server and the options, and concurrent commits. */
class ServerUseTest extends TableFixture {
  @Test
  void refusesUnknownSchemaVersion() throws SQLException {
    raiseFence(1, 1, 1);
    executeSql("UPDATE phasegate.schema_version SET version = 99");

    assertThat(
            assertFailure(
                    POSTGRES.queue.openProducer(OpenProducerRequest.getDefaultInstance()),
                    ErrorCode.NOT_ADMITTED)
                .getMessage())
        .contains("version=99");
  }

  @Test
  void createsSchemaOnceForConcurrentFirstCalls() {
    List<CompletableFuture<ProducerId>> producers =
        Stream.generate(() -> POSTGRES.queue.openProducer(OpenProducerRequest.getDefaultInstance()))
            .limit(8)
            .toList();

    assertThat(awaitResult(Futures.collectResults(producers))).doesNotHaveDuplicates();
  }

  @Test
  void refusesServerThatAcknowledgesBeforeFlush() {
    String url = POSTGRES.database.server.getUri() + "&options=--synchronous_commit%3Doff";
    try (FencedStore store =
        POSTGRES.database.openStore(
            StoreKind.TABLE, JsonNodeFactory.instance.objectNode().put("url", url))) {
      assertThat(
              assertFailure(
                      store.raiseFence(RaiseFenceRequest.getDefaultInstance()),
                      ErrorCode.FAILED_PRECONDITION)
                  .getMessage())
          .contains("synchronous_commit=off");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"url", "connections", "unknownOption"})
  void namesInvalidOption(String name) {
    JsonNode options =
        JsonNodeFactory.instance
            .objectNode()
            .put("url", POSTGRES.database.server.getUri())
            .put(name, "invalid");

    assertThatThrownBy(() -> POSTGRES.database.openStore(StoreKind.TABLE, options))
        .hasMessageContaining("options." + name);
  }

  @Test
  void acceptsQuotedConnectionCount() {
    JsonNode options = JsonNodeFactory.instance.objectNode().put("connections", "12");

    assertThat(PostgresOptions.parse(options).connections()).isEqualTo(12);
  }

  @Test
  void readsCredentialsAgainForEachLogin() throws SQLException {
    executeSql("CREATE ROLE first_login LOGIN SUPERUSER");
    String url = POSTGRES.database.server.getUri();
    ObjectNode options =
        JsonNodeFactory.instance
            .objectNode()
            .put("url", url.replace("user=phasegate", "user=first_login"));
    StoreConfig first = new StoreConfig("postgres", 1, 1, List.of(), options);
    AtomicReference<StoreConfig> config = new AtomicReference<>(first);
    try (FencedStore store =
        new PostgresProvider()
            .openStore(StoreKind.TABLE, config::get, POSTGRES.database.environment)) {
      awaitResult(store.checkLink(0));

      config.set(new StoreConfig("postgres", 1, 1, List.of(), options.deepCopy().put("url", url)));
      executeSql(
          "ALTER ROLE first_login NOLOGIN; SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'first_login'");

      assertThatCode(() -> awaitResult(store.checkLink(0))).doesNotThrowAnyException();
    }
  }

  @Test
  void holdsNoConnectionWhileServerWaitsForCoordinator() throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(getStore().getRecoveryState(0));
    executeSql("UPDATE phasegate.heartbeats SET run_id = 'before the restart'");
    JsonNode options =
        JsonNodeFactory.instance
            .objectNode()
            .put("url", POSTGRES.database.server.getUri() + "&ApplicationName=waiting");
    try (FencedStore application = POSTGRES.database.openStore(StoreKind.TABLE, options);
        Connection observer = POSTGRES.database.openConnection()) {
      String query = "SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'waiting%'";
      List<CompletableFuture<Empty>> calls =
          Stream.generate(() -> application.checkLink(0)).limit(20).toList();

      TestDatabase.waitUntil(() -> !TestDatabase.executeSql(observer, query).isEmpty());
      TestDatabase.waitUntil(() -> TestDatabase.executeSql(observer, query).isEmpty());
      executeSql("UPDATE phasegate.heartbeats SET run_id = phasegate.get_run_id()");

      assertThat(awaitResult(Futures.collectResults(calls))).hasSize(20);
    }
  }

  @Test
  void leavesValueOfHighestRevisionAfterConcurrentWrites() {
    raiseFence(1, 1, 1);

    List<Long> revisions =
        awaitResult(
            Futures.collectResults(
                IntStream.range(0, 50)
                    .mapToObj(
                        index ->
                            sendWrite(1, createPut("a", createEnvelope(1, Integer.toString(index))))
                                .thenApply(CommitResponse::getRevision))
                    .toList()));

    long highestRevision = Collections.max(revisions);
    assertThat(getRow(1, "a").getRevision()).isEqualTo(highestRevision);
    assertThat(getRow(1, "a").getEnvelope())
        .isEqualTo(createEnvelope(1, Integer.toString(revisions.indexOf(highestRevision))));
  }

  @Test
  void commitsOneOfConcurrentStepsWithSameMarker() {
    raiseFence(1, 1, 1);
    InboxMarker marker =
        InboxMarker.newBuilder()
            .setId(InboxMarkerId.newBuilder().setSource("jobs").setSequence(1))
            .build();

    List<CommitResponse> responses =
        awaitResult(
            Futures.collectResults(
                createKeys(20).stream()
                    .map(
                        key ->
                            getStore()
                                .commit(
                                    createCommit(getStore(), 1, createPut(key, OLD_RECORD))
                                        .setMarker(marker)
                                        .build()))
                    .toList()));

    assertThat(responses)
        .filteredOn(response -> response.getOutcome() == CommitResponse.Outcome.DUPLICATE)
        .hasSize(19);
    assertThat(countRecords()).containsExactly(Map.entry(1, 1L));
  }
}
