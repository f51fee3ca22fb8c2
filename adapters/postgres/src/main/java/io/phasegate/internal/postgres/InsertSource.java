package io.phasegate.internal.postgres;

import static io.phasegate.internal.postgres.SqlLexer.getText;
import static io.phasegate.internal.postgres.SqlLexer.skipGroup;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import io.phasegate.internal.postgres.InsertColumnList.Insert;
import io.phasegate.internal.postgres.SqlLexer.Token;
import io.phasegate.internal.postgres.TableReferences.Reference;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** The query that supplies the values of {@code insert}, whose text does not show their number. */
record InsertSource(String sql, List<Token> tokens, Insert insert) {
  private static final Set<String> FROM_CLAUSE_ENDS =
      Set.of("", ")", "WHERE", "ORDER", "LIMIT", "OFFSET", "FOR", "ON", "RETURNING", "UNION");

  /** Returns the table whose columns are the values, if the query has no others. */
  Optional<Reference> findExpandedTable() {
    if (tokens.stream().anyMatch(token -> token.text().equals("WITH"))) {
      return Optional.empty();
    }
    int index = InsertColumnList.findSourceIndex(tokens, insert.listIndex());
    while (getText(tokens, index).equals("(")) {
      index++;
    }
    if (getText(tokens, index).equals("TABLE") && index + 1 < tokens.size()) {
      return Optional.of(TableReferences.readReference(sql, tokens, index + 1));
    }
    index += Set.of("DISTINCT", "(").contains(getText(tokens, index + 1)) ? 2 : 1;
    if (getText(tokens, index).equals("*")
        && getText(tokens, index + 1).equals("FROM")
        && index + 2 < tokens.size()
        && SqlLexer.isName(tokens.get(index + 2))) {
      Reference table = TableReferences.readReference(sql, tokens, index + 2);
      if (table.table().matches("jsonb?_populate_record(set)?")
          && getText(tokens, index + 4).equals("NULL")
          && getText(tokens, index + 5).equals(":")
          && index + 7 < tokens.size()) {
        return Optional.of(TableReferences.readReference(sql, tokens, index + 7));
      }
      int next = findAliasIndex(table);
      boolean hasAlias =
          !FROM_CLAUSE_ENDS.contains(getText(tokens, next)) && SqlLexer.isName(tokens.get(next));
      return FROM_CLAUSE_ENDS.contains(getText(tokens, hasAlias ? next + 1 : next))
          ? Optional.of(table)
          : Optional.empty();
    }
    return getText(tokens, index + 1).equals(".")
            && getText(tokens, index + 2).equals("*")
            && !getText(tokens, index + 3).equals(",")
        ? findTableOfQualifier(SqlLexer.readName(sql, tokens.get(index)))
        : Optional.empty();
  }

  private int findAliasIndex(Reference table) {
    return table.lastIndex() + (getText(tokens, table.lastIndex() + 1).equals("AS") ? 2 : 1);
  }

  /** {@code qualifier} is a table's name, an alias, or a variable of a block. */
  private Optional<Reference> findTableOfQualifier(String qualifier) {
    for (Reference table : TableReferences.listReferences(sql, tokens)) {
      int aliasIndex = findAliasIndex(table);
      if (table.table().equals(qualifier)
          || (aliasIndex < tokens.size()
              && SqlLexer.readName(sql, tokens.get(aliasIndex)).equals(qualifier))) {
        return Optional.of(table);
      }
    }
    Matcher declaration =
        Pattern.compile(
                "(?i)(?:\\bdeclare|;)\\s*%s\\s+(?!record\\b)([\\w.\"]+)\\s*(?:%%rowtype\\s*)?[;:=]"
                    .formatted(Pattern.quote(qualifier)))
            .matcher(sql);
    if (!declaration.find()) {
      return Optional.empty();
    }
    String type = declaration.group(1);
    return Optional.of(
        TableReferences.readReference(
            type, SqlLexer.splitStatements(type, true).get(0).tokens(), 0));
  }

  /**
   * Returns nothing if the server cannot plan the query by itself. Executes no part of it, and
   * leaves the transaction as it was.
   */
  Optional<Integer> loadColumnCount(BaseConnection connection) throws SQLException {
    int firstIndex = InsertColumnList.findSourceIndex(tokens, insert.listIndex());
    String query =
        "EXPLAIN (VERBOSE, FORMAT JSON) %s SELECT * FROM (%s) source LIMIT 0"
            .formatted(formatWithClause(), formatRange(firstIndex, findEndIndex(firstIndex)));
    boolean isInTransaction = connection.getTransactionState() != TransactionState.IDLE;
    if (isInTransaction) {
      connection.execSQLUpdate("SAVEPOINT phasegate_source");
    }
    try (ResultSet row = connection.execSQLQuery(query)) {
      row.next();
      return Optional.of(countOutputs(row.getString(1)));
    } catch (SQLException e) {
      // The classes are unsupported features, invalid values or schemas, and errors of analysis.
      if (!String.valueOf(e.getSQLState()).matches("(0A|22|3F|42).*")) {
        throw e;
      }
      return Optional.empty();
    } finally {
      if (isInTransaction && !connection.isClosed()) {
        connection.execSQLUpdate("ROLLBACK TO phasegate_source; RELEASE phasegate_source");
      }
    }
  }

  /** The first list of outputs is that of the plan's root. */
  private static int countOutputs(String plan) throws SQLException {
    try (JsonText text = new JsonText(ByteString.copyFromUtf8(plan))) {
      JsonParser parser = text.parser;
      int count = 0;
      while (parser.nextToken() != null) {
        if (parser.currentToken() == JsonToken.START_ARRAY
            && "Output".equals(parser.currentName())) {
          while (parser.nextToken() == JsonToken.VALUE_STRING) {
            count++;
          }
          break;
        }
      }
      return count;
    } catch (IOException e) {
      throw new SQLException("the result of EXPLAIN is not JSON", e);
    }
  }

  /** Omits a WHERE clause where that is valid, because its parameters need values. */
  private int findEndIndex(int firstIndex) {
    boolean needsLaterClauses =
        tokens.stream().anyMatch(token -> Set.of("GROUP", "WINDOW").contains(token.text()));
    int index = firstIndex;
    while (!Set.of("", ")", "RETURNING").contains(getText(tokens, index))
        && !(getText(tokens, index).equals("ON") && getText(tokens, index + 1).equals("CONFLICT"))
        && (needsLaterClauses || !getText(tokens, index).equals("WHERE"))) {
      index = skipGroup(tokens, index);
    }
    return index;
  }

  /** Returns the WITH queries that precede the INSERT, or the WITH query that contains it. */
  private String formatWithClause() {
    int insertIndex = insert.target().firstIndex() - 2;
    int withIndex = -1;
    int commaIndex = -1;
    int index = 0;
    for (; index < insertIndex; index = skipGroup(tokens, index)) {
      if (withIndex < 0 && getText(tokens, index).equals("WITH")) {
        withIndex = index;
      } else if (getText(tokens, index).equals(",")) {
        commaIndex = index;
      }
    }
    return withIndex < 0 ? "" : formatRange(withIndex, index == insertIndex ? index : commaIndex);
  }

  /** Returns the text of a range of tokens, with NULL for each parameter of the driver. */
  private String formatRange(int firstIndex, int endIndex) {
    StringBuilder text = new StringBuilder();
    for (int index = firstIndex; index < endIndex; index++) {
      Token token = tokens.get(index);
      if (index > firstIndex) {
        text.append(sql, tokens.get(index - 1).endOffset(), token.offset());
      }
      if (sql.startsWith("??", token.offset())) {
        text.append('?');
        index++;
      } else if (token.text().equals("?")) {
        text.append(" NULL ");
      } else {
        text.append(sql, token.offset(), token.endOffset());
      }
    }
    return text.toString();
  }
}
