package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A column returns the written value, or the write is refused. */
class ColumnTypeTest extends TableFixture {
  private void baselineAndEnforceColumn(String type) throws SQLException {
    executeSql(
        """
        CREATE TYPE "UserRole" AS ENUM ('VIEWER'); CREATE DOMAIN price AS numeric(8,2) NOT NULL;
        CREATE TYPE amount AS (units numeric(4,1), currency text);
        CREATE TABLE carts (id text PRIMARY KEY, value %s)
        """
            .formatted(type));
    baselineAndEnforceTable(FORMAT, "carts", Map.of("v", new TableMapping.Column("value", type)));
    raiseFence(1, 1, 1);
  }

  private CompletableFuture<CommitResponse> sendValue(String json) {
    return sendWrite(1, createPut("a", createEnvelope(1, "{\"v\": " + json + " }")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      # type           | written                       | read, if it differs           | refused
      numeric(8,2)     | 19.90                         |                               | 1.005
      numeric          | 12345678901234567890.12345678 |                               | "x"
      numeric(8,2)[]   | [1.50,null]                   |                               | [1.005]
      price            | 1.5                           | 1.50                          | 1.005
      integer          | -7                            |                               | "007"
      smallint         | 7                             |                               | 70000
      real             | 0.1                           |                               | 0.123456789
      double precision | -0.0                          |                               | 9007199254740993
      double precision | "NaN"                         |                               | 0.10000000000000000001
      boolean          | true                          |                               | "yes"
      text             | "a \\" é"                     |                               | {"a":1}
      text             | true                          |                               | [true]
      text             | -1.50                         |                               | [5]
      varchar(3)       | 5                             |                               | 1234
      integer          | "5"                           |                               | "+5"
      numeric          | "NaN"                         |                               | "nan"
      boolean          | "true"                        |                               | "t"
      varchar(3)       | "bob"                         |                               | "bob "
      char(3)          | "bob"                         |                               | "b"
      bytea            | "wP/u"                        |                               | "not base64!"
      bytea[]          | ["AQID",""]                   |                               | [1]
      "UserRole"       | "VIEWER"                      |                               | "ADMIN"
      amount           | {"units":1.5,"currency":"E"}  |                               | {"units":1.55,"currency":"E"}
      date             | "2024-02-29"                  |                               | "2024-02-29T10:00:00"
      time             | "10:00"                       | "10:00:00"                    | "10:00:00.0000001"
      timestamp        | "2024-01-01T10:00:00.123456"  |                               | "2024-01-01T10:00:00+02:00"
      timestamp(0)     | "2024-01-01T10:00:00"         |                               | "2024-01-01T10:00:00.5"
      timestamptz      | "2024-01-01T10:00:00.120Z"    |                               | "2024-01-01T10:00:00.123456789Z"
      timestamptz      | 1704103200.000001000          | "2024-01-01T10:00:00.000001Z" | "2024-01-01T10:00:00"
      timestamptz      | "infinity"                    |                               | "2024-01-01T10:00:00+02:00"
      interval         | "PT36H1.5S"                   |                               | "PT0.0000001S"
      inet             | "127.0.0.1"                   |                               | "127.0.0.1/32"
      json             | {"b": 1.0E7, "a":-0.0}        |                               | {
      jsonb            | [1.0E7, 1.10]                 | [10000000.0, 1.10]            | [1e2000]
      jsonb            | "text"                        |                               | -0.0
      uuid             | "0000000a-0000-0000-0000-000000000000" |                      | "0000000A-0000-0000-0000-000000000000"
      """)
  void returnsWrittenValueOrRefusesIt(String type, String written, String expected, String refused)
      throws SQLException {
    baselineAndEnforceColumn(type);

    awaitResult(sendValue(written));
    assertFailure(sendValue(refused), ErrorCode.INVALID_ARGUMENT);

    assertThat(getRow(1, "a").getEnvelope())
        .isEqualTo(
            createEnvelope(1, "{\"v\":" + Objects.requireNonNullElse(expected, written) + "}"));
  }

  @Test
  void distinguishesOmittedFieldFromNullAndKeepsJsonNull() throws SQLException {
    baselineAndEnforceColumn("jsonb");
    awaitResult(sendWrite(1, createPut("a", createEnvelope(1, "{}"))));
    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(createEnvelope(1, "{}"));
    executeSql("SET phasegate.epoch = 1; UPDATE carts SET value = 'null'");

    awaitResult(sendValue("null"));

    assertThat(executeSql("SELECT value FROM carts")).containsExactly("null");
  }

  @Test
  void followsTypeThatChangesWhileClientRuns() throws SQLException {
    baselineAndEnforceColumn("numeric(8,3)");
    awaitResult(sendValue("1.005"));

    executeSql("ALTER TABLE carts ALTER value TYPE numeric(8,2)");

    assertThat(assertFailure(sendValue("1.005"), ErrorCode.INVALID_ARGUMENT).getMessage())
        .contains("column=value of type=numeric(8,2)");
  }
}
