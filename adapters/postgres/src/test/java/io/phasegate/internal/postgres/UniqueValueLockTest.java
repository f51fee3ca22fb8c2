package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Upserts of a value that exists, while its unique index has a copy. */
class UniqueValueLockTest extends SqlTableFixture {
  @Test
  void waitsNeitherForRowLockNorForOtherUpsert() throws Exception {
    executeSql(
        "CREATE TABLE items (title text UNIQUE); INSERT INTO items VALUES ('a'), (NULL), (NULL)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    String upsert =
        tagStatement(2, "INSERT INTO items (name) VALUES ('a') ON CONFLICT (name) DO NOTHING");

    try (Connection first =
            POSTGRES.database.beginTransaction(
                "READ COMMITTED", "SELECT FROM items WHERE title = 'a' FOR UPDATE");
        Connection second =
            POSTGRES.database.beginTransaction("READ COMMITTED", "SET LOCAL lock_timeout = '5s'")) {
      TestDatabase.executeSql(first, upsert);
      TestDatabase.executeSql(
          first,
          "DELETE FROM items WHERE ctid = (SELECT min(ctid) FROM items WHERE title IS NULL)");
      TestDatabase.executeSql(second, upsert);
      TestDatabase.executeSql(
          second,
          "DELETE FROM items WHERE ctid = (SELECT max(ctid) FROM items WHERE title IS NULL)");
      assertThat(TestDatabase.executeSql(second, "SELECT count(*) FROM items"))
          .containsExactly("2");
    }
  }

  @Test
  void evaluatesKeyOnlyForRowsInPredicate() throws Exception {
    executeSql(
        """
        CREATE TABLE items (kind text, code text);
        CREATE UNIQUE INDEX ON items ((code::bigint)) WHERE kind = 'number';
        INSERT INTO items VALUES ('word', 'a'), ('number', '1')
        """);
    applyChange(columns -> columns.renameColumn("code", "label"));

    executeAs(1, "INSERT INTO items VALUES ('word', 'b'), ('number', '2')");
    executeAs(1, "UPDATE items SET kind = 'number', code = '3' WHERE code = 'a'");
    executeAs(1, "UPDATE items SET kind = 'word', code = 'c' WHERE code = '1'");
    executeAs(1, "DELETE FROM items WHERE code = 'b'");
    assertThat(executeSql("SELECT label FROM items ORDER BY 1")).containsExactly("2", "3", "c");
  }

  @Test
  void insertsWhileScanEvaluatesKeyBeforePredicate() throws Exception {
    executeSql(
        """
        CREATE TABLE items (kind text, code text);
        CREATE FUNCTION is_number(kind text) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
          AS $$ BEGIN RETURN kind = 'number'; END $$;
        CREATE UNIQUE INDEX ON items ((code::bigint)) WHERE is_number(kind);
        INSERT INTO items VALUES ('word', 'a'), ('number', '1')
        """);
    applyChange(columns -> columns.renameColumn("code", "label"));
    executeSql(
        "SET enable_indexscan = off; SET enable_bitmapscan = off;"
            + tagStatement(1, "INSERT INTO items VALUES ('number', '2')"));
    assertThat(executeSql("SELECT label FROM items ORDER BY 1")).containsExactly("1", "2", "a");
  }

  @Test
  void insertsAsRoleThatCannotReadTable() throws Exception {
    executeSql("CREATE TABLE items (title text UNIQUE)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    executeSql(
        """
        GRANT INSERT ON items TO pg_monitor; GRANT USAGE ON SCHEMA phasegate, public TO pg_monitor;
        GRANT ALL ON ALL TABLES IN SCHEMA phasegate TO pg_monitor;
        GRANT ALL ON ALL SEQUENCES IN SCHEMA phasegate TO pg_monitor
        """);
    executeSql("SET ROLE pg_monitor;" + tagStatement(1, "INSERT INTO items VALUES ('a')"));
    assertThat(executeSql("SELECT name FROM items")).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DELETE FROM items", "UPDATE items SET name = 'b'", "UPDATE items SET id = 0"})
  void upsertsValueTwiceWhileItIsRemoved(String removal) throws Exception {
    // The server fills this index after its search for a conflict, and before the unique ones.
    executeSql(
        """
        CREATE TABLE items (id int, title text);
        INSERT INTO items VALUES (1, 'a');
        CREATE FUNCTION wait_for_lock(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(7) WHERE id > 1; RETURN id; END';
        CREATE INDEX ON items (wait_for_lock(id));
        CREATE UNIQUE INDEX ON items (title) WHERE id > 0
        """);
    applyChange(columns -> columns.renameColumn("title", "name"));
    ExecutorService executor = Executors.newFixedThreadPool(2);
    try (Connection deletion = POSTGRES.database.beginTransaction("READ COMMITTED", removal);
        Connection gate =
            POSTGRES.database.beginTransaction(
                "READ COMMITTED", "SELECT pg_advisory_xact_lock(7)")) {
      List<Future<List<String>>> upserts = new ArrayList<>();
      for (int id = 2; id <= 3; id++) {
        String upsert =
            "INSERT INTO items (id, name) VALUES ("
                + id
                + ", 'a') ON CONFLICT (name) WHERE id > 0 DO NOTHING";
        upserts.add(executor.submit(() -> executeAs(2, upsert)));
      }
      String deletionId = TestDatabase.executeSql(deletion, "SELECT txid_current()").get(0);
      waitForTwoBlockedSessions("true");
      TestDatabase.executeSql(deletion, "COMMIT");
      waitForTwoBlockedSessions("transactionid::text IS DISTINCT FROM '" + deletionId + "'");
      TestDatabase.executeSql(gate, "COMMIT");
      for (Future<List<String>> upsert : upserts) {
        upsert.get();
      }
    } finally {
      executor.shutdown();
    }
    assertThat(executeSql("SELECT id FROM items WHERE id > 1")).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "a value that exists is not locked",
      withExceptions = ExecutionException.class)
  void upsertsValueTwiceThatIsDeletedAfterTheirTriggers() throws Exception {
    // The server evaluates the check before its search for a conflict, and the index after it.
    executeSql(
        """
        CREATE TABLE items (id int, title text);
        INSERT INTO items VALUES (1, 'a');
        CREATE FUNCTION wait_for_lock(id int, lock_id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(lock_id) WHERE id > 1; RETURN id; END';
        ALTER TABLE items ADD CHECK (wait_for_lock(id, 6) > 0);
        CREATE INDEX ON items (wait_for_lock(id, 7));
        CREATE UNIQUE INDEX ON items (title)
        """);
    applyChange(columns -> columns.renameColumn("title", "name"));
    ExecutorService executor = Executors.newFixedThreadPool(2);
    try (Connection checkGate =
            POSTGRES.database.beginTransaction(
                "READ COMMITTED", "SELECT pg_advisory_xact_lock(6)");
        Connection indexGate =
            POSTGRES.database.beginTransaction(
                "READ COMMITTED", "SELECT pg_advisory_xact_lock(7)")) {
      String upsert = "INSERT INTO items (id, name) VALUES (2, 'a') ON CONFLICT (name) DO NOTHING";
      Future<?> first = executor.submit(() -> executeAs(2, upsert));
      Future<?> second = executor.submit(() -> executeAs(2, upsert));
      waitForTwoBlockedSessions("objid = 6");
      executeSql("DELETE FROM items");
      TestDatabase.executeSql(checkGate, "COMMIT");
      waitForTwoBlockedSessions("objid IS DISTINCT FROM 6");
      TestDatabase.executeSql(indexGate, "COMMIT");
      first.get();
      second.get();
    } finally {
      executor.shutdown();
    }
    assertThat(executeSql("SELECT id FROM items")).containsExactly("2");
  }

  private static void waitForTwoBlockedSessions(String condition) throws Exception {
    TestDatabase.waitUntil(
        () ->
            executeSql("SELECT pid FROM pg_locks WHERE NOT granted AND " + condition).size() == 2);
  }
}
