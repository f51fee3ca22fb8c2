package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.internal.postgres.statement.StatementTagger;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementTaggerTest {
  /** Each {@code #} is an expected position of the comment. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "#SELECT 1;# SELECT 2; -- end",
        "#/* a; /* nested; */ COMMIT; */ SELECT ';', \";\", 'a'';'",
        "#SELECT E'\\';COMMIT', '\\';#SELECT $a$;$$;$a$, a$b$ FROM t;#SELECT $1",
        "#SELECT CASE WHEN a THEN 1 END, (SELECT t.end AS case FROM t);#SELECT 2",
        "#CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2);#SELECT 3",
        "#CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END;#SELECT 2",
        "{? = call #f(?)}",
        "#SELECT 'unterminated; COMMIT"
      })
  void tagsEachStatement(String expected) throws SQLException {
    assertThat(StatementTagger.tagStatements(expected.replace("#", ""), "#", true).text())
        .isEqualTo(expected);
  }

  @Test
  void keepsCallAsFirstWord() throws SQLException {
    assertThat(StatementTagger.tagStatements("/* a */ CALL p(?);Call q()", "#", true).text())
        .isEqualTo("call #/* a */  p(?);call # q()");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      select * from t                 | true
      SELECT t.*, 1 FROM t            | true
      DELETE FROM t RETURNING *       | true
      TABLE t                         | true
      SELECT count(*), a * b FROM t   | false
      """)
  void findsResultWithAllColumns(String sql, boolean expected) throws SQLException {
    assertThat(
            StatementTagger.tagStatements(sql, "", true)
                .properties()
                .contains(Property.SELECTS_ALL_COLUMNS))
        .isEqualTo(expected);
  }

  @Test
  void recognizesStringThatTakesNoSnapshot() throws SQLException {
    assertThat(
            StatementTagger.tagStatements("SET a.b = 1; SHOW a.b; RESET a.b; LOCK items", "", true)
                .properties())
        .contains(Property.TAKES_NO_SNAPSHOT);
    assertThat(StatementTagger.tagStatements("SHOW a.b; TABLE items", "", true).properties())
        .doesNotContain(Property.TAKES_NO_SNAPSHOT);
  }
}
