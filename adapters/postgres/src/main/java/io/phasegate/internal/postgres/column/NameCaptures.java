package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds the functions in which a new column would hide a parameter or an outer query's column, or
 * make a name ambiguous. The server resolves the names in a function's text for each session.
 */
public final class NameCaptures {
  private static final Pattern COMMENT = compile("--[^\\n]*|/\\*.*?\\*/");
  private static final Pattern STRING = compile("'[^']*'");
  private static final Pattern DYNAMIC_SQL = compile("\\bexecute\\b");
  private static final Pattern NATURAL_JOIN = compile("\\bnatural\\b");

  /** The column lists of INSERT, ON CONFLICT and USING, and the variables of INTO. */
  private static final Pattern TARGET_LIST =
      compile(
          "(?:\\binsert\\s+into\\s+[\\w.\"]+|\\bconflict|\\busing)\\s*\\([\\w\\s,\"]*\\)|(?<!insert\\s|merge\\s)\\binto\\s+(?:strict\\s+)?\\w+(?:\\s*,\\s*\\w+)*");

  private NameCaptures() {}

  /**
   * Describes each function that would take one of {@code addedNames} for a column of {@code
   * table}.
   */
  public static List<String> listProblems(
      Pipeline pipeline, TableName table, Collection<String> addedNames) throws SQLException {
    List<String> problems = new ArrayList<>();
    for (String name : addedNames) {
      String exemption = "phasegate: does not use " + table.table() + "." + name;
      for (List<String> function :
          pipeline.commitQuery(
              Sql.of(
                  """
                  SELECT p.oid::regprocedure, prosrc, relname
                  FROM pg_proc p JOIN pg_language l ON l.oid = prolang
                    JOIN pg_class c ON c.oid IN $1 AND strpos(lower(prosrc), lower(relname)) > 0
                  WHERE pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'phasegate')
                    AND lanname IN ('sql', 'plpgsql') AND prosrc !~ $2
                    AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = $3)
                  ORDER BY p.oid
                  """,
                  table.selectTree(),
                  ColumnDependent.createWordPattern(exemption),
                  name),
              row -> List.of(row.getString(1), row.getString(2), row.getString(3)))) {
        if (isCaptured(function.get(1), function.get(2), name)) {
          problems.add(
              "function=%s would take column=%s for another use of that name; qualify the name, or else add the comment `-- %s`"
                  .formatted(function.get(0), name, exemption));
        }
      }
    }
    return problems.stream().distinct().toList();
  }

  /** Returns whether a statement of {@code body} reads the table, and has the unqualified name. */
  private static boolean isCaptured(String body, String tableName, String columnName) {
    Pattern readsTable =
        compile(
            "(?:\\b(?:from|join|update|using|into|only)\\s|[,(])\\s*(?:[\\w\"]+\\.)?\"?"
                + ColumnDependent.createWordPattern(tableName)
                + "(?![\".]?\\s*%)");
    String name = "\"?" + ColumnDependent.createWordPattern(columnName) + "\"?+";
    // An alias, a type, a field, a target of SET, a function, a qualifier or an argument's name.
    Pattern otherUse =
        compile("(?:\\b(?:as|set)\\s|::|\\.)\\s*" + name + "|" + name + "\\s*(?:[(.']|:=|=>)");
    Pattern anyUse = compile(name);
    String text = COMMENT.matcher(body).replaceAll(" ");
    if (!DYNAMIC_SQL.matcher(text).find()) {
      text = STRING.matcher(text).replaceAll("''");
    }
    for (String statement : text.split(";", -1)) {
      String references =
          otherUse.matcher(TARGET_LIST.matcher(statement).replaceAll(" ")).replaceAll(" ");
      if (readsTable.matcher(statement).find()
          && (anyUse.matcher(references).find() || NATURAL_JOIN.matcher(statement).find())) {
        return true;
      }
    }
    return false;
  }

  private static Pattern compile(String expression) {
    return Pattern.compile(expression, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }
}
