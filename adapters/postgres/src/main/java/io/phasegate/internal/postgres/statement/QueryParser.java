package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.QueryTree.Block;
import io.phasegate.internal.postgres.statement.QueryTree.Clause;
import io.phasegate.internal.postgres.statement.QueryTree.Position;
import io.phasegate.internal.postgres.statement.QueryTree.Source;
import io.phasegate.internal.postgres.statement.QueryTree.SourceKind;
import io.phasegate.internal.postgres.statement.SqlLexer.Token;
import io.phasegate.internal.postgres.statement.TableReferences.Reference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link QueryTree} in one pass. It reads clauses and FROM items, but no expression, and
 * accepts any tokens, also a statement of PL/pgSQL.
 */
final class QueryParser {
  private static final Set<String> KEYWORDS_AFTER_SOURCE =
      Set.of(
          ("WHERE ON USING JOIN LEFT RIGHT FULL INNER CROSS NATURAL GROUP ORDER LIMIT OFFSET FETCH"
                  + " FOR HAVING WINDOW UNION INTERSECT EXCEPT RETURNING WITH TABLESAMPLE INTO LOOP"
                  + " WHEN FROM TO")
              .split(" "));

  /** TABLE after one of these is a query, and otherwise part of DDL. */
  private static final Set<String> TABLE_QUERY_STARTS =
      Set.of(
          "",
          "(",
          ")",
          "AS",
          "UNION",
          "INTERSECT",
          "EXCEPT",
          "ALL",
          "DISTINCT",
          "FOR",
          "IN",
          "EXPLAIN",
          "ANALYZE");

  private static final Position OUTSIDE = new Position(null, Clause.EXPRESSION, -1, false);

  /** The state of one level of brackets. */
  private static final class Frame {
    final Position outer;
    Position position;

    /** The block that began at this level, and the write whose source it may be. */
    @Nullable Block block;

    @Nullable Block write;
    @Nullable Source function;
    boolean isInFromClause;
    boolean expectsSource;
    boolean isSource;
    boolean hasJoin;
    boolean followsSetOperator;
    int outerSourceCount;
    boolean isInWithClause;
    boolean isRecursive;
    final List<QueryName> queryNames = new ArrayList<>(0);

    Frame(Position outer) {
      this.outer = outer;
      this.position = outer;
    }
  }

  /** The name of a WITH query, which hides a table between two tokens. */
  private static final class QueryName {
    final String name;
    int firstIndex = Integer.MAX_VALUE;
    int endIndex = Integer.MAX_VALUE;

    QueryName(String name) {
      this.name = name;
    }
  }

  private final String sql;
  private final List<Token> tokens;
  private final List<Position> positions;
  private final List<Source> sources = new ArrayList<>();
  private final List<QueryName> queryNames = new ArrayList<>(0);
  private final Deque<Frame> outerFrames = new ArrayDeque<>();
  private Frame frame = new Frame(OUTSIDE);
  private int firstQueryIndex = -1;
  private int endQueryIndex;

  private QueryParser(String sql, List<Token> tokens) {
    this.sql = sql;
    this.tokens = tokens;
    this.positions = new ArrayList<>(tokens.size());
    this.endQueryIndex = tokens.size();
  }

  static QueryTree parse(String sql, List<Token> tokens) {
    QueryParser parser = new QueryParser(sql, tokens);
    while (parser.positions.size() < tokens.size()) {
      parser.readToken(parser.positions.size());
    }
    return parser.createTree();
  }

  private QueryTree createTree() {
    for (QueryName query : queryNames) {
      for (Source source : sources) {
        if (source.kind == SourceKind.TABLE
            && source.reference.schema().isEmpty()
            && source.reference.table().equals(query.name)
            && source.firstIndex >= query.firstIndex
            && source.firstIndex < query.endIndex) {
          source.kind = SourceKind.OTHER;
        }
      }
    }
    if (getText(0).equals("COPY") && getText(1).equals("(")) {
      endQueryIndex = SqlLexer.skipGroup(tokens, 1);
    }
    int firstIndex = Math.max(firstQueryIndex, 0);
    while (getText(firstIndex - 1).equals("(")) {
      firstIndex--;
    }
    return new QueryTree(sql, tokens, positions, sources, firstIndex, endQueryIndex);
  }

  private String getText(int index) {
    return SqlLexer.getText(tokens, index);
  }

  private boolean isName(int index) {
    return index < tokens.size() && SqlLexer.isName(tokens.get(index));
  }

  /** Consumes at least the token at {@code index}. */
  private void readToken(int index) {
    String text = getText(index);
    boolean isLabel =
        getText(index - 1).equals(".")
            || (getText(index - 1).equals("AS") && isInClause(Clause.OUTPUT));
    if (text.equals("(") || text.equals("[")) {
      openFrame(index);
    } else if ((text.equals(")") || text.equals("]")) && !outerFrames.isEmpty()) {
      closeFrame(index);
    } else if (frame.isInWithClause && startsQueryName(index)) {
      addQueryName(index);
    } else if (!isLabel && !startBlock(index)) {
      if (frame.expectsSource) {
        readSource(index);
      } else {
        readKeyword(index);
      }
    }
    if (positions.size() == index) {
      positions.add(frame.position);
    }
  }

  private boolean isInClause(Clause clause) {
    return frame.block != null && frame.position.clause() == clause;
  }

  private void setClause(@Nullable Block block, Clause clause) {
    frame.block = block;
    frame.position =
        block == null ? frame.outer : new Position(block, clause, frame.outer.openIndex(), true);
    frame.isInFromClause = clause == Clause.FROM;
    frame.expectsSource = frame.isInFromClause;
  }

  /** Consumes the tokens before {@code endIndex} as names. */
  private void skipNames(int endIndex) {
    Position names = new Position(frame.position.block(), Clause.NAMES, -1, false);
    while (positions.size() < Math.min(endIndex, tokens.size())) {
      positions.add(names);
    }
  }

  private void openFrame(int index) {
    Position position = frame.position;
    positions.add(position);
    Frame inner = new Frame(new Position(position.block(), position.clause(), index, false));
    inner.isSource = frame.expectsSource;
    inner.isInFromClause = frame.expectsSource;
    inner.expectsSource = frame.expectsSource;
    inner.outerSourceCount = position.block() == null ? 0 : position.block().sources.size();
    frame.expectsSource = false;
    outerFrames.push(frame);
    frame = inner;
  }

  private void closeFrame(int index) {
    Frame inner = frame;
    frame = outerFrames.pop();
    positions.add(frame.position);
    inner.queryNames.forEach(query -> query.endIndex = index);
    Block block = frame.position.block();
    if (frame.function != null) {
      frame.function.lastIndex = index;
      readSuffix(frame.function);
      frame.function = null;
    } else if (inner.isSource && block != null) {
      addParenthesizedSource(block, inner, index);
    }
    // In (SELECT ...) ORDER BY, the clause belongs to that query.
    if (getText(index + 1).equals("ORDER")
        && inner.block != null
        && (frame.block == null || isInClause(Clause.INSERT_SOURCE))) {
      setClause(inner.block, Clause.ORDERING);
    }
  }

  private void addParenthesizedSource(Block block, Frame inner, int closeIndex) {
    Source source =
        new Source(
            block, SourceKind.OTHER, new Reference("", "", inner.outer.openIndex(), closeIndex));
    readSuffix(source);
    List<Source> members = block.sources.subList(inner.outerSourceCount, block.sources.size());
    if (!inner.hasJoin) {
      members.clear();
    } else if (source.hasAlias) {
      members.forEach(member -> member.isInAliasedJoin = true);
    } else {
      frame.hasJoin = true;
      return;
    }
    addSource(source);
  }

  private void addSource(Source source) {
    source.block.sources.add(source);
    sources.add(source);
  }

  private boolean startsQueryName(int index) {
    String previous = getText(index - 1);
    return isName(index)
        && (getText(index + 1).equals("AS") || getText(index + 1).equals("("))
        && (previous.equals("WITH") || previous.equals("RECURSIVE") || previous.equals(","));
  }

  private void addQueryName(int index) {
    QueryName query = new QueryName(SqlLexer.readName(sql, tokens.get(index)));
    if (frame.isRecursive) {
      query.firstIndex = Math.max(frame.outer.openIndex(), 0);
    }
    frame.queryNames.add(query);
    queryNames.add(query);
    int endIndex =
        getText(index + 1).equals("(") ? SqlLexer.skipGroup(tokens, index + 1) : index + 1;
    skipNames(endIndex);
    while (!getText(endIndex).isEmpty() && !getText(endIndex).equals("(")) {
      endIndex++;
    }
    // Without RECURSIVE, the query's own body still reads the table.
    query.firstIndex = Math.min(query.firstIndex, SqlLexer.skipGroup(tokens, endIndex));
  }

  /** Returns whether the token at {@code index} is the first word of a block. */
  private boolean startBlock(int index) {
    if (frame.block != null && !isInClause(Clause.INSERT_SOURCE)) {
      return false;
    }
    String command = getText(index);
    String next = getText(index + 1);
    switch (command) {
      case "SELECT" -> addBlock(command, index, Clause.OUTPUT);
      case "PERFORM" -> {
        if (!outerFrames.isEmpty() || frame.block != null) {
          return false;
        }
        addBlock("SELECT", index, Clause.OUTPUT);
      }
      case "VALUES" -> {
        if (!next.equals("(")) {
          return false;
        }
        addBlock(command, index, Clause.EXPRESSION);
      }
      case "TABLE" -> {
        if (frame.block == null && !TABLE_QUERY_STARTS.contains(getText(index - 1))) {
          return false;
        }
        addBlock(command, index, Clause.FROM);
      }
      default -> {
        return frame.block == null && startWrite(command, index);
      }
    }
    return true;
  }

  private Block addBlock(String command, int index, Clause clause) {
    Block block = new Block(command, index, frame.outer);
    block.comparesOutput = frame.followsSetOperator;
    block.storesOutput = frame.write != null;
    if (firstQueryIndex < 0) {
      firstQueryIndex = index;
    }
    frame.isInWithClause = false;
    setClause(block, clause);
    return block;
  }

  private boolean startWrite(String command, int index) {
    int nameIndex =
        switch (command) {
          case "INSERT", "MERGE" -> getText(index + 1).equals("INTO") ? index + 2 : -1;
          case "DELETE" -> getText(index + 1).equals("FROM") ? index + 2 : -1;
          case "UPDATE" -> startsUpdate(index) ? index + 1 : -1;
          case "COPY" -> index == 0 ? 1 : -1;
          default -> -1;
        };
    if (nameIndex < 0 || !isName(nameIndex)) {
      return false;
    }
    boolean isInsert = command.equals("INSERT");
    Block block = addBlock(command, index, isInsert ? Clause.INSERT_SOURCE : Clause.EXPRESSION);
    frame.write = block;
    Source target = readTable(block, SourceKind.TARGET, nameIndex);
    String next = getText(positions.size());
    if (next.equals("AS")) {
      readAlias(target, positions.size() + 1);
    } else if (!isInsert && !next.equals("SET") && !KEYWORDS_AFTER_SOURCE.contains(next)) {
      readAlias(target, positions.size());
    }
    for (String name : isInsert ? List.of("excluded", "old", "new") : List.of("old", "new")) {
      Source row = new Source(block, SourceKind.TARGET_ROW, target.reference);
      row.name = name;
      addSource(row);
    }
    return true;
  }

  /** The word is not reserved, and also occurs in DDL. SET follows the target and its alias. */
  private boolean startsUpdate(int index) {
    for (int next = index + 2; next < Math.min(index + 12, tokens.size()); next++) {
      if (getText(next).equals("SET")) {
        return !getText(index - 1).equals("ON");
      }
    }
    return false;
  }

  private void readSource(int index) {
    Block block = frame.position.block();
    String text = getText(index);
    if (text.equals("LATERAL") || text.equals("{") || getText(index - 1).equals("{")) {
      return;
    }
    frame.expectsSource = false;
    if (block == null) {
      return;
    }
    if (!isName(index)) {
      addSource(new Source(block, SourceKind.OTHER, new Reference("", "", index, index)));
    } else if (text.equals("WITH")) {
      frame.isInFromClause = false;
      readKeyword(index);
    } else if (text.equals("ROWS") && getText(index + 1).equals("FROM")) {
      frame.function = new Source(block, SourceKind.OTHER, new Reference("", "", index, index));
      addSource(frame.function);
      skipNames(index + 2);
    } else {
      Source source = readTable(block, SourceKind.TABLE, index);
      if (getText(positions.size()).equals("(")) {
        source.kind = SourceKind.FUNCTION;
        frame.function = source;
      } else {
        readSuffix(source);
      }
    }
  }

  /** Reads {@code name}, {@code name *}, {@code ONLY name} or {@code ONLY (name)}. */
  private Source readTable(Block block, SourceKind kind, int index) {
    boolean hasOnly = getText(index).equals("ONLY");
    boolean hasParentheses = hasOnly && getText(index + 1).equals("(");
    int nameIndex = Math.min(index + (hasParentheses ? 2 : hasOnly ? 1 : 0), tokens.size() - 1);
    Source source = new Source(block, kind, TableReferences.readReference(sql, tokens, nameIndex));
    source.firstIndex = index;
    if (hasParentheses || getText(source.lastIndex + 1).equals("*")) {
      source.lastIndex = Math.min(source.lastIndex + 1, tokens.size() - 1);
    }
    source.lastSuffixIndex = source.lastIndex;
    skipNames(source.lastIndex + 1);
    addSource(source);
    return source;
  }

  private void readSuffix(Source source) {
    if (getText(positions.size() + 1).equals("ORDINALITY")
        && getText(positions.size()).equals("WITH")) {
      source.hasOrdinality = true;
      skipNames(positions.size() + 2);
      source.lastIndex = positions.size() - 1;
    }
    boolean hasKeyword = getText(positions.size()).equals("AS");
    if (hasKeyword || !KEYWORDS_AFTER_SOURCE.contains(getText(positions.size()))) {
      skipNames(positions.size() + (hasKeyword ? 1 : 0));
      readAlias(source, positions.size());
    }
    if ((hasKeyword || source.hasAlias) && getText(positions.size()).equals("(")) {
      int endIndex = SqlLexer.skipGroup(tokens, positions.size());
      for (int index = positions.size() + 1; index < endIndex && isName(index); index += 2) {
        source.columnAliases.add(SqlLexer.readName(sql, tokens.get(index)));
      }
      skipNames(endIndex);
    }
    int index = positions.size();
    if (getText(index).equals("TABLESAMPLE")) {
      index = SqlLexer.skipGroup(tokens, index + 2);
      index = getText(index).equals("REPEATABLE") ? SqlLexer.skipGroup(tokens, index + 1) : index;
    }
    source.lastSuffixIndex = Math.min(index, tokens.size()) - 1;
  }

  private void readAlias(Source source, int index) {
    if (isName(index)) {
      source.name = SqlLexer.readName(sql, tokens.get(index));
      source.hasAlias = true;
      source.lastSuffixIndex = index;
      skipNames(index + 1);
    }
  }

  private void readKeyword(int index) {
    Block block = frame.position.block();
    switch (getText(index)) {
      case "WITH" -> readWith(index);
      case ";" -> endStatement();
      case "LOOP" -> {
        if (outerFrames.isEmpty()) {
          endLoopHeader(index);
        }
      }
      case "UNION", "INTERSECT", "EXCEPT" -> {
        if (frame.block != null) {
          frame.block.comparesOutput = true;
        }
        frame.followsSetOperator = true;
        setClause(null, Clause.EXPRESSION);
      }
      case ",", "JOIN" -> {
        frame.expectsSource = frame.isInFromClause;
        frame.hasJoin |= frame.isInFromClause;
      }
      case "NATURAL" -> {
        if (block != null) {
          block.hasNaturalJoin = true;
        }
      }
      case "USING" -> {
        if (block != null && frame.isInFromClause) {
          block.hasUsingJoin = true;
        } else if (frame.block != null && frame.block == frame.write) {
          setClause(frame.block, Clause.FROM);
        }
      }
      case "RETURNING" -> {
        if (frame.write != null) {
          setClause(frame.write, Clause.OUTPUT);
        }
      }
      case "ON" -> {
        if (frame.write != null && getText(index + 1).equals("CONFLICT")) {
          setClause(frame.write, Clause.EXPRESSION);
        }
      }
      default -> {
        if (frame.block != null) {
          readClauseStart(frame.block, index);
        }
      }
    }
  }

  private void endStatement() {
    frame.write = null;
    frame.followsSetOperator = false;
    setClause(null, Clause.EXPRESSION);
  }

  /** LOOP ends the query of a FOR, but is also a valid name. */
  private void endLoopHeader(int index) {
    for (int earlier = 0; earlier < index; earlier = SqlLexer.skipGroup(tokens, earlier)) {
      if (getText(earlier).equals("FOR") && positions.get(earlier).block() == null) {
        endStatement();
        return;
      }
    }
  }

  private void readWith(int index) {
    String next = getText(index + 1);
    if (next.equals("RECURSIVE") || (startsQueryName(index + 1) && !next.equals("ORDINALITY"))) {
      frame.isInWithClause = true;
      frame.isRecursive = next.equals("RECURSIVE");
      if (firstQueryIndex < 0) {
        firstQueryIndex = index;
      }
    } else if (firstQueryIndex >= 0
        && outerFrames.isEmpty()
        && next.matches("NO|DATA|CHECK|LOCAL|CASCADED")) {
      endQueryIndex = index;
      setClause(null, Clause.EXPRESSION);
    }
  }

  private void readClauseStart(Block block, int index) {
    String previous = getText(index - 1);
    String next = getText(index + 1);
    switch (getText(index)) {
      case "FROM" -> {
        boolean isComparison =
            previous.equals("DISTINCT")
                && (getText(index - 2).equals("IS") || getText(index - 2).equals("NOT"));
        if (!isComparison && !block.command.equals("COPY")) {
          setClause(block, Clause.FROM);
        }
      }
      case "WHERE", "HAVING", "WINDOW", "LIMIT", "OFFSET", "FETCH" ->
          setClause(block, Clause.EXPRESSION);
      case "GROUP", "ORDER" -> {
        if (next.equals("BY")) {
          block.hasGroupBy |= getText(index).equals("GROUP");
          setClause(block, Clause.ORDERING);
        }
      }
      case "FOR" -> {
        if (!previous.equals("COLLATION")) {
          setClause(block, Clause.NAMES);
        }
      }
      case "INTO" -> {
        block.storesOutput = true;
        setClause(block, Clause.NAMES);
      }
      case "DISTINCT" ->
          block.comparesOutput |= index == block.firstIndex + 1 && !next.equals("ON");
      case "WHEN" -> {
        if (block.command.equals("MERGE")
            && (next.equals("MATCHED") || getText(index + 2).equals("MATCHED"))) {
          setClause(block, Clause.EXPRESSION);
        }
      }
      default -> {}
    }
  }
}
