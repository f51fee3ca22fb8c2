package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.ColumnChanges;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.internal.postgres.table.ApplicationTriggers;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column change beside the application's triggers, functions and settings. */
class ColumnTriggerTest extends SqlTableFixture {
  private static final String TABLES =
      """
      CREATE TABLE items (id int PRIMARY KEY, title text, terms tsvector, twice int GENERATED ALWAYS AS (id * 2) STORED);
      CREATE TABLE history (id int, title text, terms tsvector, twice int);
      CREATE TABLE log (entry text);
      CREATE SCHEMA IF NOT EXISTS audit;
      """;

  private static ColumnChanges addSize(ColumnChanges columns) {
    return columns.addColumn("size", "int", "length(title)");
  }

  private static String formatTrigger(String event, String body) {
    return "CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$; CREATE TRIGGER run %s EXECUTE FUNCTION run()"
        .formatted(body, event);
  }

  @Test
  void staysInBackfillWhileTransactionCanRunItsFunction() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, stock int); INSERT INTO items VALUES (1, 0), (2, 0)");
    startChange(columns -> columns.addColumn("currency", "text", "'USD'"));
    advanceUntil(activity -> activity.startsWith("converting rows, "));
    try (Connection unused =
        POSTGRES.database.beginTransaction(
            "READ COMMITTED", "UPDATE items SET stock = 1 WHERE id = 1")) {
      assertThatThrownBy(this::advanceOnce).hasMessageContaining(" timeout");
    }
    finishChange();
    assertThat(executeSql("SELECT currency FROM items")).containsExactly("USD", "USD");
  }

  @Test
  void keepsWritersOwnColumnWhenTriggerChangesItsInput() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, email text, alias text);"
            + formatTrigger(
                "BEFORE INSERT OR UPDATE ON items FOR EACH ROW", "NEW.email := lower(NEW.email)"));
    applyChange(
        columns ->
            columns
                .renameColumn("email", "login")
                .addColumn("contact", "text", "email")
                .dropColumnAcceptingLoss("alias", "login"));
    String returning = " RETURNING (email, login, contact)";

    assertThat(
            executeAs(
                2, "INSERT INTO items (id, login, contact) VALUES (1, 'A', 'own')" + returning))
        .containsExactly("(a,a,own)");
    assertThat(executeAs(2, "UPDATE items SET login = 'B'" + returning))
        .containsExactly("(b,b,own)");
    assertThat(executeAs(1, "UPDATE items SET email = 'C'" + returning))
        .containsExactly("(c,c,own)");
    executeAs(2, "UPDATE items SET contact = login");
    assertThat(executeAs(1, "UPDATE items SET email = 'E'" + returning)).containsExactly("(e,e,e)");

    executeSql(
        "CREATE OR REPLACE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.login := lower(NEW.login); RETURN NEW; END'");
    assertThat(executeAs(1, "INSERT INTO items VALUES (2, 'D', 'own') RETURNING (email, alias)"))
        .containsExactly("(d,own)");
  }

  @Test
  void convertsChangeThatSessionDoesNotPrint() throws Exception {
    executeSql("CREATE TABLE items (score real); INSERT INTO items VALUES (1234567)");
    applyChange(columns -> columns.renameColumn("score", "points"));
    executeSql("SET extra_float_digits = 0; UPDATE items SET score = score + 1");
    assertThat(executeSql("SELECT points::int FROM items")).containsExactly("1234568");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      AFTER INSERT ON items FOR EACH ROW | INSERT INTO history SELECT NEW.* | order of the table's columns
      AFTER DELETE ON items FOR EACH ROW | INSERT INTO history VALUES (OLD.*) | order of the table's columns
      AFTER INSERT ON items FOR EACH ROW | EXECUTE 'INSERT INTO history SELECT ($1).*' USING NEW | order of the table's columns
      AFTER INSERT ON items REFERENCING NEW TABLE AS added | INSERT INTO history SELECT * FROM added | order of the table's columns
      AFTER DELETE ON items REFERENCING OLD TABLE AS moved | INSERT INTO history TABLE moved | order of the table's columns
      AFTER INSERT ON log | INSERT INTO history (TABLE items) | order of the table's columns
      AFTER INSERT ON items | EXECUTE format('INSERT INTO history SELECT * FROM %I', TG_TABLE_NAME) | order of the table's columns
      AFTER INSERT ON log | INSERT INTO history SELECT i.* FROM items i | order of the table's columns
      AFTER INSERT ON log | INSERT INTO items (id, title) VALUES (1, 'a') | column=size would not be computed
      AFTER UPDATE OF twice ON items FOR EACH ROW | NULL | would fire for every UPDATE
      """)
  void refusesTriggerThatAddedColumnWouldBreak(String event, String body, String expectedMessage)
      throws Exception {
    executeSql(TABLES + formatTrigger(event, body));
    assertRefused(ColumnTriggerTest::addSize, expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CREATE FUNCTION f() RETURNS SETOF items LANGUAGE sql AS 'SELECT id, title, terms, twice FROM items' | function=f()
      CREATE FUNCTION f() RETURNS SETOF items LANGUAGE sql BEGIN ATOMIC SELECT * FROM items; END | function=f()
      CREATE FUNCTION f() RETURNS SETOF history LANGUAGE sql AS 'SELECT * FROM items' | function=f()
      CREATE TABLE copies (item items) | column item of table copies depends on the row type
      ALTER TABLE items ADD CONSTRAINT whole CHECK (items IS NOT NULL) | constraint=whole reads the whole row
      CREATE RULE relay AS ON INSERT TO log DO ALSO INSERT INTO items (id, title) VALUES (1, 'a') | rule=relay
      CREATE TRIGGER search BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(terms, 'pg_catalog.english', title) | argument of trigger=search
      ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id) INCLUDE (title) | which is a primary key
      ALTER TABLE items ADD EXCLUDE (lower(title) WITH =) | which is an exclusion constraint
      ALTER TABLE items ADD UNIQUE (twice) INCLUDE (title) DEFERRABLE | which is DEFERRABLE
      ALTER TABLE items ADD UNIQUE (twice) INCLUDE (title); ALTER TABLE history ADD FOREIGN KEY (id) REFERENCES items (twice) | is referenced by
      """)
  void refusesObjectThatRenameWouldBreak(String creation, String expectedMessage) throws Exception {
    executeSql(TABLES + creation);
    assertRefused(columns -> columns.renameColumn("title", "name"), expectedMessage);
  }

  @Test
  void refusesTriggerThatIsCreatedDuringRowCheck() throws Exception {
    executeSql(TABLES);
    startChange(ColumnTriggerTest::addSize);
    advanceUntil("adding columns"::equals);
    executeSql(
        formatTrigger("AFTER INSERT ON items FOR EACH ROW", "INSERT INTO history SELECT NEW.*"));
    assertThatThrownBy(this::advanceUntilIdle).hasMessageContaining("function=run()");
  }

  @Test
  void acceptsFunctionsThatUseRowAsOneValue() throws Exception {
    executeSql(
        TABLES
            + formatTrigger(
                "AFTER INSERT OR UPDATE ON items FOR EACH ROW",
                """
                IF NEW.* IS DISTINCT FROM OLD.* AND ROW(NEW.*) IS DISTINCT FROM ROW(OLD.*) THEN
                  INSERT INTO log VALUES (to_jsonb(NEW.*)), (ROW(NEW.*)::text); -- not NEW.*
                  INSERT INTO log SELECT count(*) * 2 FROM items WHERE EXISTS (SELECT * FROM items);
                END IF
                """)
            + """
            ;CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items;';
            CREATE FUNCTION get_item() RETURNS items LANGUAGE plpgsql
              AS 'DECLARE item items; BEGIN SELECT * INTO item FROM items; RETURN item; END';
            CREATE OR REPLACE FUNCTION audit.record_item() RETURNS void LANGUAGE plpgsql
              AS 'BEGIN INSERT INTO audit.items VALUES (1); END'
            """);
    applyChange(ColumnTriggerTest::addSize);
    executeAs(1, "INSERT INTO items VALUES (1, 'abc')");
    assertThat(executeSql("SELECT size FROM list_items() UNION ALL SELECT size FROM get_item()"))
        .containsExactly("3", "3");
    assertThat(executeSql("SELECT count(*) FROM log")).containsExactly("3");
  }

  @Test
  void holdsContractForFunctionThatTriggerPassesRowTo() throws Exception {
    executeSql(
        TABLES
            + "CREATE FUNCTION label(item jsonb) RETURNS text LANGUAGE sql AS $$ SELECT item ->> 'title' $$;"
            + formatTrigger(
                "AFTER INSERT ON items FOR EACH ROW",
                "INSERT INTO log VALUES (label(to_jsonb(NEW)))"));
    applyChange(columns -> columns.renameColumn("title", "name"));
    assertThatThrownBy(this::contractOldestVersion).hasMessageContaining("function label(jsonb)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE low DISABLE TRIGGER run",
        "ALTER TABLE items DISABLE TRIGGER run; ALTER TABLE high ENABLE TRIGGER run"
      })
  void keepsTriggerStateOfEachPartition(String alteration) throws Exception {
    executeSql(
        """
        CREATE TABLE items (id int, title text, edits int DEFAULT 0) PARTITION BY LIST (id);
        CREATE TABLE low PARTITION OF items FOR VALUES IN (1);
        CREATE TABLE high PARTITION OF items DEFAULT;
        INSERT INTO items VALUES (1, 'a'), (2, 'b');
        """
            + formatTrigger("BEFORE UPDATE ON items FOR EACH ROW", "NEW.edits := OLD.edits + 1")
            + ";"
            + alteration);
    applyChange(ColumnTriggerTest::addSize);
    executeAs(1, "UPDATE items SET title = 'c'");
    assertThat(executeSql("SELECT edits FROM items ORDER BY id")).containsExactly("0", "1");
  }

  @Test
  void widensColumnForTriggerThatSessionHasRun() throws Exception {
    executeSql(
        "CREATE TABLE items (title varchar(2)); INSERT INTO items VALUES ('a');"
            + formatTrigger("BEFORE UPDATE ON items FOR EACH ROW", "NEW.title := trim(NEW.title)"));
    try (Connection connection = POSTGRES.database.openConnection()) {
      // The planning creates a temporary schema, which discards the plans of every session.
      startChange(columns -> columns.widenColumn("title", "varchar(9)"));
      advanceUntil("adding columns"::equals);
      TestDatabase.executeSql(connection, "UPDATE items SET title = 'b'");
      finishChange();
      assertThat(
              TestDatabase.executeSql(
                  connection, "UPDATE items SET title = ' longer' RETURNING title"))
          .containsExactly("longer");
    }
  }

  @Test
  void keepsVersionsOfEditAfterFunctionClearsItsOwn() throws Exception {
    executeSql("CREATE TABLE items (title text)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    try (Connection edit =
        POSTGRES.database.beginTransaction(
            "READ COMMITTED",
            "SELECT phasegate.start_edit('items=1'); SET LOCAL phasegate.versions = ''; INSERT INTO items VALUES ('a')")) {
      fenceOldestVersion();
      assertThatThrownBy(() -> TestDatabase.executeSql(edit, "COMMIT"))
          .hasMessageContaining("NOT_ADMITTED");
    }
  }

  @Test
  void keepsWritersOwnColumnWhenTriggerChangesInputOfEarlierVersion() throws Exception {
    executeSql(
        "CREATE TABLE items (title text);"
            + formatTrigger(
                "BEFORE INSERT OR UPDATE ON items FOR EACH ROW", "NEW.title := trim(NEW.title)"));
    applyChange(columns -> columns.renameColumn("title", "name"));
    applyChange(columns -> columns.addColumn("slug", "text", "lower(name)"));

    assertThat(executeAs(3, "INSERT INTO items (name, slug) VALUES ('A ', 'own') RETURNING items"))
        .containsExactly("(A,A,own)");
    assertThat(executeAs(3, "UPDATE items SET name = 'B ' RETURNING items"))
        .containsExactly("(B,B,own)");
    assertThat(executeAs(2, "UPDATE items SET name = 'D ' RETURNING items"))
        .containsExactly("(D,D,own)");
    executeAs(3, "UPDATE items SET slug = 'd'");
    assertThat(executeAs(2, "UPDATE items SET name = 'C ' RETURNING items"))
        .containsExactly("(C,C,c)");
  }

  /** A function's statement has the version of its caller, whichever columns it names. */
  @Test
  void convertsDerivedColumnsForStatementOfOtherVersion() throws Exception {
    executeSql("CREATE TABLE items (price int, total int); INSERT INTO items VALUES (1, 2)");
    applyChange(
        columns ->
            columns
                .renameColumn("price", "unit")
                .dropColumn("total", "unit * 2")
                .addColumn("cents", "int", "price * 100"));

    assertThat(executeAs(2, "UPDATE items SET price = 3, total = 6 RETURNING cents"))
        .containsExactly("300");
    assertThat(executeAs(1, "UPDATE items SET unit = 5 RETURNING (total, cents)"))
        .containsExactly("(10,500)");
    executeAs(2, "UPDATE items SET cents = 300");
    assertThat(executeAs(2, "UPDATE items SET price = 4, total = 8 RETURNING cents"))
        .containsExactly("300");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rest", "public.titles"})
  void refusesFunctionThatInsertsThroughPartitionOrView(String target) throws Exception {
    executeSql(
        """
        CREATE TABLE items (title text) PARTITION BY LIST (title);
        CREATE TABLE rest PARTITION OF items DEFAULT;
        CREATE VIEW titles AS TABLE items;
        CREATE FUNCTION add_item() RETURNS void LANGUAGE sql AS 'INSERT INTO %s (title) SELECT 1'
        """
            .formatted(target));
    assertRefused(ColumnTriggerTest::addSize, "function=add_item()");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXECUTE format('INSERT INTO %I (title) VALUES ($1)', 'items') USING 'a'",
        "EXECUTE 'INSERT INTO ' || quote_ident(current_schema()) || '.items (title) SELECT 1'",
        "EXECUTE format('INSERT INTO %I.items (title) SELECT 1', current_schema())",
        "EXECUTE format('INSERT INTO %s (title) SELECT 1', TG_ARGV[0])"
      })
  void refusesFunctionThatInsertsWithDynamicSql(String body) throws Exception {
    executeSql(
        TABLES
            + formatTrigger("AFTER INSERT ON log", body)
                .replace(
                    "EXECUTE FUNCTION run()",
                    body.contains("TG_ARGV")
                        ? "EXECUTE FUNCTION run(items)"
                        : "EXECUTE FUNCTION run()"));
    assertRefused(ColumnTriggerTest::addSize, "function=run()");
    rollBackAllChanges();
    assertRefused(columns -> columns.renameColumn("title", "name"), "function=run()");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXECUTE format('INSERT INTO %I SELECT count(*) FROM items', 'log')",
        "EXECUTE format('INSERT INTO log VALUES (%L)', 'items')",
        "EXECUTE format('INSERT INTO %I VALUES (%L)', 'log', 'items'); -- phasegate: does not insert into items\nNULL"
      })
  void acceptsDynamicInsertIntoOtherTable(String body) throws Exception {
    executeSql(TABLES + formatTrigger("AFTER INSERT ON items", body));
    applyChange(ColumnTriggerTest::addSize);
    assertThat(executeAs(1, "INSERT INTO items VALUES (1, 'abc') RETURNING size"))
        .containsExactly("3");
  }

  private static String formatInsertingFunction(String statement) {
    return "CREATE FUNCTION add_row(target text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE %s; END $$"
        .formatted(statement);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format('INSERT INTO %I (id, title) VALUES (1, NULL)', target)",
        "format('insert into %2$I.%1$I(\"id\", Title) SELECT 1, NULL', target, 'public')",
        "'INSERT INTO public.' || quote_ident(target) || ' (id, title) VALUES (1, NULL)'",
        "format('INSERT INTO %I VALUES (1, 1)', target)",
        "format('INSERT INTO %I.%I (%s) SELECT 1', 'public', target, 'id')",
        "format('INSERT INTO %s (id, %I) VALUES (1, 1)', target, 'title')",
        "'INSERT INTO ' || target || ' SELECT * FROM staging'",
        "'INSERT INTO ' || target || ' (' || 'id' || ') VALUES (1)'",
        "format('MERGE INTO %I t USING log ON false WHEN NOT MATCHED THEN INSERT VALUES (1)', target)"
      })
  void refusesFunctionWhoseCallerNamesTable(String statement) throws Exception {
    executeSql(TABLES + formatInsertingFunction(statement));
    assertRefused(ColumnTriggerTest::addSize, "function=add_row(text)");
    rollBackAllChanges();
    assertRefused(columns -> columns.renameColumn("title", "name"), "function=add_row(text)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format('INSERT INTO %I (id, entry) VALUES (1, NULL)', target)",
        "format('INSERT INTO %I (%s) VALUES (1)', 'log', target)",
        "format('INSERT INTO %I_history (id, title) VALUES (1, NULL)', target)",
        "'INSERT INTO ' || target || '_history (id, title) VALUES (1, NULL)'"
      })
  void acceptsFunctionWhoseInsertDoesNotFitTable(String statement) throws Exception {
    executeSql(TABLES + formatInsertingFunction(statement));
    applyChange(ColumnTriggerTest::addSize);
    assertThat(describeTable()).contains("size integer");
  }

  @Test
  void acceptsGenericFunctionThatStatesItsTargets() throws Exception {
    executeSql(
        TABLES
            + formatInsertingFunction(
                "format('INSERT INTO %I VALUES (1)', target) -- phasegate: does not insert into items\n"));
    applyChange(ColumnTriggerTest::addSize);
    assertThat(describeTable()).contains("size integer");
  }

  @Test
  void refusesTriggerThatOwnerCannotCreateAgain() throws Exception {
    executeSql(
        """
        CREATE TABLE items (title text); ALTER TABLE items OWNER TO pg_monitor;
        GRANT USAGE ON SCHEMA public TO pg_monitor; CREATE SCHEMA closed;
        CREATE FUNCTION closed.audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        REVOKE ALL ON FUNCTION closed.audit FROM PUBLIC;
        CREATE TRIGGER audit AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION closed.audit()
        """);
    try (Connection connection = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(connection, "SET ROLE pg_monitor");
      assertThat(
              new ApplicationTriggers(TableName.ofSqlTable("items"))
                  .listRefusals(Pipeline.createUnchecked(connection)))
          .satisfiesExactly(
              refusal -> assertThat(refusal).contains("GRANT EXECUTE ON FUNCTION closed.audit()"),
              refusal -> assertThat(refusal).contains("GRANT USAGE ON SCHEMA closed"));
    }
  }

  @Test
  void refusesDroppedColumnWhoseBaseDomainRefusesNull() throws Exception {
    executeSql(
        """
        CREATE DOMAIN required AS text NOT NULL; CREATE DOMAIN label AS required;
        CREATE TABLE items (id int PRIMARY KEY, title label)
        """);
    assertRefused(
        columns -> columns.dropColumnAcceptingLoss("title", "'none'"),
        "has a domain that refuses NULL");
  }

  @Test
  void refusesFunctionThatInsertsIntoAliasOfDroppedColumn() throws Exception {
    executeSql(
        TABLES
            + """
            CREATE VIEW labels AS SELECT id, title AS label FROM items;
            CREATE VIEW captions AS SELECT id, label AS caption FROM labels;
            CREATE FUNCTION add_item() RETURNS void LANGUAGE sql AS 'INSERT INTO captions (id, caption) SELECT 1, NULL'
            """);
    assertRefused(columns -> columns.renameColumn("title", "name"), "function=add_item()");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "f(name text) RETURNS void LANGUAGE sql AS 'UPDATE items SET id = 0 WHERE title = name'",
        "f(name text) RETURNS void LANGUAGE sql AS 'UPDATE items SET title = \"name\"'",
        "f() RETURNS void LANGUAGE plpgsql AS 'DECLARE name text; BEGIN DELETE FROM items WHERE title = NAME; END'",
        "f() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM sellers WHERE EXISTS (SELECT FROM items WHERE title = name)'",
        "f() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM sellers NATURAL JOIN items'",
        "f() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT name FROM sellers, items'; END $$"
      })
  void refusesFunctionWhoseNameAddedColumnWouldCapture(String function) throws Exception {
    executeSql(TABLES + "CREATE TABLE sellers (name text); CREATE FUNCTION " + function);
    assertRefused(columns -> columns.renameColumn("title", "name"), "would take column=name");
  }

  @Test
  void acceptsFunctionsWhoseNamesAddedColumnCannotCapture() throws Exception {
    executeSql(
        TABLES
            + """
            CREATE TABLE sellers (name text);
            INSERT INTO items VALUES (1, 'a'), (2, 'b');
            CREATE FUNCTION count_items(name text) RETURNS bigint LANGUAGE sql AS $$
              INSERT INTO sellers (name) SELECT title AS name FROM items; -- the name of items
              UPDATE sellers SET name = title FROM items;
              DELETE FROM sellers WHERE name = 'items';
              SELECT json_build_object('name', title::name) FROM items;
              SELECT count(*) FROM items WHERE title = count_items.name $$;
            CREATE FUNCTION find_item(name text) RETURNS int RETURN (SELECT id FROM items WHERE title = name);
            CREATE FUNCTION get_title() RETURNS text LANGUAGE plpgsql AS $$
              DECLARE item items; name text; BEGIN SELECT title INTO name FROM items WHERE id = 2; RETURN name; END $$
            """);
    applyChange(columns -> columns.renameColumn("title", "name"));
    assertThat(executeSql("SELECT (count_items('a'), find_item('b'), get_title())"))
        .containsExactly("(1,2,b)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE item history%ROWTYPE; BEGIN SELECT * INTO item FROM items; END",
        "DECLARE n int; item history; BEGIN SELECT i.* FROM public.items i INTO STRICT item; END",
        "DECLARE item history; BEGIN FOR item IN SELECT * FROM items LOOP END LOOP; END",
        "DECLARE item history; BEGIN DELETE FROM items RETURNING * INTO item; END",
        "DECLARE a int; b text; c CURSOR FOR SELECT * FROM items; BEGIN OPEN c; FETCH c INTO a, b; END",
        "DECLARE item history; c refcursor; BEGIN OPEN c FOR SELECT * FROM items; FETCH NEXT FROM c INTO item; END",
        "DECLARE a int; b text; BEGIN FOR a, b IN SELECT * FROM items LOOP END LOOP; END",
        "DECLARE entry record; item history; BEGIN SELECT * INTO entry FROM items; item := entry; END",
        "DECLARE entry items; item history := entry; BEGIN NULL; END"
      })
  void holdsContractForVariableThatReceivesRowByPosition(String body) throws Exception {
    String function = "CREATE OR REPLACE FUNCTION f() RETURNS void LANGUAGE plpgsql AS '%s'";
    executeSql(TABLES + function.formatted(body));
    applyChange(columns -> columns.renameColumn("title", "name"));
    assertThatThrownBy(this::contractOldestVersion).hasMessageContaining("function=f() assigns");

    executeSql(
        function.formatted(
            """
            DECLARE item public.items%ROWTYPE; entry record; copy history; line text;
              c CURSOR FOR SELECT * FROM items; d CURSOR FOR SELECT * FROM history; BEGIN
              FETCH c INTO entry; FETCH d INTO copy; item := entry; line := item;
              FOR entry IN c LOOP line := entry.id; END LOOP;
              SELECT * INTO item FROM items; SELECT * INTO entry FROM items;
              SELECT * INTO copy FROM history WHERE id IN (SELECT id FROM items); END
            """));
    contractOldestVersion();
    assertThat(describeTable()).noneMatch(line -> line.startsWith("title"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE item items%ROWTYPE; BEGIN SELECT * INTO item FROM history; END",
        "DECLARE item items; BEGIN SELECT id, title INTO item FROM items; END",
        "DECLARE item public.items; BEGIN FOR item IN SELECT * FROM history LOOP END LOOP; END"
      })
  void refusesFunctionThatFillsRowVariableFromOtherSource(String body) throws Exception {
    executeSql(TABLES + "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS '" + body + "'");
    assertRefused(
        columns -> columns.renameColumn("title", "name"), "function=f() fills a variable");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "json LANGUAGE sql AS 'SELECT to_json(i) FROM items i'",
        "jsonb LANGUAGE sql AS 'SELECT jsonb_agg(items.* ORDER BY id) FROM public.items'",
        "json LANGUAGE sql AS 'SELECT json_build_object(''item'', i) FROM items AS i'",
        "json LANGUAGE sql AS 'SELECT json_agg(page) FROM (SELECT * FROM items LIMIT 9) page'",
        "text LANGUAGE sql AS 'SELECT md5(i::text) FROM items i'",
        "jsonb LANGUAGE plpgsql AS 'DECLARE r record; BEGIN SELECT * INTO r FROM items; RETURN to_jsonb(r); END'"
      })
  void refusesFunctionThatReturnsSerializedRow(String definition) throws Exception {
    executeSql(TABLES + "CREATE FUNCTION f() RETURNS " + definition);
    assertRefused(columns -> columns.renameColumn("title", "name"), "function=f() can return");
  }

  @Test
  void acceptsFunctionsThatReturnNoSerializedRow() throws Exception {
    executeSql(
        TABLES
            + """
            CREATE TABLE entries (entry jsonb);
            CREATE FUNCTION log_items() RETURNS void LANGUAGE sql AS 'INSERT INTO entries SELECT to_jsonb(i) FROM items i';
            CREATE FUNCTION list_ids() RETURNS json LANGUAGE sql AS
              'SELECT json_agg(page) FROM (SELECT i.id, to_json(i.id), i.id::text AS label FROM items i) page';
            CREATE FUNCTION list_entries() RETURNS json LANGUAGE sql AS 'SELECT json_agg(l) FROM entries l, items'
            """);
    applyChange(columns -> columns.renameColumn("title", "name"));
    contractOldestVersion();
    assertThat(describeTable()).noneMatch(line -> line.startsWith("title"));
  }

  @Test
  void refusesViewThatReadsWholeRow() throws Exception {
    executeSql(TABLES + "CREATE VIEW documents AS SELECT to_json(i) FROM items i");
    assertRefused(columns -> columns.renameColumn("title", "name"), "view=documents reads");
  }
}
