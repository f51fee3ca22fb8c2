package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createConversion;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.protocol.Envelope;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row that a converter can read is returned in its written notation. */
class WrittenNotationTest extends TableFixture {
  private void baselineColumn(String type) throws SQLException {
    executeSql(
        """
        CREATE DOMAIN price AS numeric(8,2); CREATE TYPE amount AS (units numeric(4,1), currency text);
        CREATE TABLE carts (id text PRIMARY KEY, value %s, note text)
        """
            .formatted(type));
    Map<String, TableMapping.Column> fields = Map.of("v", new TableMapping.Column("value", type));
    awaitResult(
        getStore()
            .baselineTable(
                new TableMapping(
                    FORMAT,
                    "public",
                    "carts",
                    List.of("id"),
                    1,
                    null,
                    Map.of(1, fields, 2, fields))));
    awaitResult(getStore().enforceTable(FORMAT));
    raiseFence(1, 1, 1);
  }

  private void baselineJsonbPayload() throws SQLException {
    executeSql("CREATE TABLE carts (id text PRIMARY KEY, body jsonb)");
    baselineAndEnforceTable(FORMAT, "carts", Map.of());
    raiseFence(1, 1, 1);
  }

  private String readPayload(long epoch) {
    return getRow(epoch, "a").getEnvelope().getPayload().toStringUtf8();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      numeric(8,2)     | 25
      numeric(8,2)[]   | [0,-1.5,null,1.50,1.500,1E+3,0E-8]
      numeric          | 1.0E+3
      price            | 1.5
      amount           | {"currency":"E","units":2}
      real             | 1.50
      double precision[] | [25,-0.0,1.0E7,1.2345678E7,-1.0E-5,0.00001,100000000000000000000.0]
      time             | "10:00"
      timestamp        | "2024-01-01T10:00:00.500"
      timestamptz[]    | ["2024-01-01T10:00Z","2024-01-01T10:00:00.000+00:00","infinity"]
      jsonb            | {"long":1E+3,"é":{"b":"\\"","a":[]},"c":{}}
      json             | {"b": 1.0E7, "a":"\\ud83d\\ude00", "a":1}
      """)
  void returnsWrittenNotation(String type, String value) throws SQLException {
    baselineColumn(type);
    String payload = "{\"v\":" + value + "}";
    Envelope withResidual = createEnvelope(1, payload, 2);

    awaitResult(sendWrite(1, createPut("a", withResidual)));
    awaitResult(sendWrite(1, createPut("b", createEnvelope(1, payload)).setWriterVersion(2)));

    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(withResidual);
    assertThat(getRow(1, "b").getEnvelope()).isEqualTo(createEnvelope(1, payload));
  }

  @Test
  void keepsScaleUntilPlainSqlChangesNumber() throws SQLException {
    baselineColumn("numeric(8,2)");
    awaitResult(sendWrite(1, createPut("a", createEnvelope(1, "{\"v\":25}", 2))));

    executeSql("SET phasegate.epoch = 1; UPDATE carts SET note = 'x'");
    assertThat(readPayload(1)).isEqualTo("{\"v\":25}");

    executeSql("SET phasegate.epoch = 1; UPDATE carts SET value = 25.5");
    assertThat(readPayload(1)).isEqualTo("{\"v\":25.50}");
  }

  @Test
  void keepsScaleOfConvertedRowUntilContract() throws SQLException {
    baselineColumn("numeric(12,4)");
    awaitResult(sendWrite(1, createPut("a", createEnvelope(1, "{\"v\":1}"))));
    raiseFence(2, 2, 1, 2);

    Envelope converted = createEnvelope(2, "{\"v\":15.00}");
    scanShards(
        createScan(2, 0, 2),
        (scan, page) ->
            sendConversions(List.of(createConversion(scan, page, envelope -> converted))));
    assertThat(readPayload(2)).isEqualTo("{\"v\":15.00}");

    raiseFence(3, 2, 2);
    assertThat(readPayload(3)).isEqualTo("{\"v\":15.0000}");

    assertThat(countResiduals()).containsOnlyKeys(1);
    scanShards(
        createScan(3, 0, 2).setMinResidualVersion(2),
        (scan, page) ->
            sendConversions(List.of(createConversion(scan, page, envelope -> envelope))));
    assertThat(countResiduals()).isEmpty();
    assertThat(executeSql("SELECT phasegate_residuals IS NULL FROM carts")).containsExactly("t");
  }

  @Test
  void keepsKeyOrderOfEachObjectWhileNewerVersionIsRegistered() throws SQLException {
    baselineJsonbPayload();
    String payload =
        """
        [{"Stockholm":5,"Oslo":10},{"Oslo":1,"Stockholm":2},{"Stockholm":3,"Oslo":4},\
        {"a":1,"b":2},{"b":1,"a":2}]""";

    awaitResult(sendWrite(1, createPut("a", createEnvelope(1, payload))));

    assertThat(readPayload(1)).isEqualTo(payload);
  }

  @Test
  void returnsPayloadThatPlainSqlReplaced() throws SQLException {
    baselineJsonbPayload();
    awaitResult(sendWrite(1, createPut("a", createEnvelope(1, "{\"b\":1,\"a\":2}"))));

    executeSql("SET phasegate.epoch = 1; UPDATE carts SET body = body || '{\"c\":3}'");
    assertThat(readPayload(1)).isEqualTo("{\"a\":2,\"b\":1,\"c\":3}");

    executeSql("SET phasegate.epoch = 1; UPDATE carts SET body = NULL");
    assertThat(readPayload(1)).isEmpty();
  }
}
