package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.SqlLexer.Token;
import io.phasegate.internal.postgres.statement.TableReferences.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The query levels of one statement, and the relations that each reads or writes.
 *
 * @param tokens ranges of {@code sql}, which can have further statements
 * @param positions one for each token
 * @param firstQueryIndex with {@code endQueryIndex}, the tokens that form a query by themselves,
 *     such as that of {@code CREATE VIEW}
 */
record QueryTree(
    String sql,
    List<Token> tokens,
    List<Position> positions,
    List<Source> sources,
    int firstQueryIndex,
    int endQueryIndex) {

  enum Clause {
    /** A select list, or RETURNING. */
    OUTPUT,
    FROM,
    /** GROUP BY or ORDER BY, in which a name or a number can denote an output column. */
    ORDERING,
    EXPRESSION,
    /** The column list and the values of an INSERT, which cannot refer to its target. */
    INSERT_SOURCE,
    /** Names of relations, aliases or variables, which contain no expression. */
    NAMES
  }

  /** One SELECT, TABLE, VALUES, INSERT, UPDATE, DELETE, MERGE or COPY. The parser fills it. */
  static final class Block {
    final String command;
    final int firstIndex;
    final Position outer;
    final List<Source> sources = new ArrayList<>();
    boolean hasNaturalJoin;
    boolean hasUsingJoin;
    boolean hasGroupBy;

    /** It has DISTINCT or a set operator, which compare whole output rows. */
    boolean comparesOutput;

    /** It is the source of an INSERT, or has INTO. */
    boolean storesOutput;

    Block(String command, int firstIndex, Position outer) {
      this.command = command;
      this.firstIndex = firstIndex;
      this.outer = outer;
    }
  }

  /**
   * The place of a token in the tree.
   *
   * @param openIndex of the innermost bracket around it, or -1
   * @param isDirect whether no bracket is between it and {@code block}
   */
  record Position(@Nullable Block block, Clause clause, int openIndex, boolean isDirect) {}

  enum SourceKind {
    TABLE,
    FUNCTION,
    TARGET,
    /** {@code excluded}, {@code old} or {@code new}, which have the columns of the target. */
    TARGET_ROW,
    /** A subquery, a WITH query, or a join with an alias. */
    OTHER
  }

  /** A relation of a block. The parser fills it. */
  static final class Source {
    final Block block;
    final Reference reference;
    SourceKind kind;

    /** The tokens that produce the rows, with ONLY or a function's arguments. */
    int firstIndex;

    int lastIndex;

    /** The last token of the alias, the column aliases or TABLESAMPLE, or {@code lastIndex}. */
    int lastSuffixIndex;

    /** The alias, or else the name of the relation. Empty if it has neither. */
    String name;

    boolean hasAlias;
    final List<String> columnAliases = new ArrayList<>(0);
    boolean hasOrdinality;
    boolean isInAliasedJoin;

    Source(Block block, SourceKind kind, Reference reference) {
      this.block = block;
      this.kind = kind;
      this.reference = reference;
      this.firstIndex = reference.firstIndex();
      this.lastIndex = reference.lastIndex();
      this.lastSuffixIndex = reference.lastIndex();
      this.name = reference.table();
    }

    boolean isWritten() {
      return kind == SourceKind.TARGET || kind == SourceKind.TARGET_ROW;
    }
  }

  /** Parses {@code sql}, which is one statement. */
  static QueryTree parse(String sql, boolean standardConformingStrings) {
    return QueryParser.parse(sql, SqlLexer.listTokens(sql, standardConformingStrings));
  }

  String getText(int index) {
    return SqlLexer.getText(tokens, index);
  }

  boolean isName(int index) {
    return index >= 0 && index < tokens.size() && SqlLexer.isName(tokens.get(index));
  }

  String readName(int index) {
    return SqlLexer.readName(sql, tokens.get(index));
  }

  boolean containsName(Set<String> names) {
    return SqlLexer.containsName(sql, tokens, names);
  }

  int skipGroup(int index) {
    return SqlLexer.skipGroup(tokens, index);
  }

  /** Returns the SQL from the token at {@code firstIndex} to that at {@code lastIndex}. */
  String formatRange(int firstIndex, int lastIndex) {
    return sql.substring(tokens.get(firstIndex).offset(), tokens.get(lastIndex).endOffset());
  }

  String formatStatement() {
    return formatRange(0, tokens.size() - 1);
  }

  /** Returns whether the rows of {@code block} are only the result of the statement or cursor. */
  boolean returnsToClient(Block block) {
    return block.outer.openIndex() < 0
        && (firstQueryIndex == 0 || getText(0).equals("DECLARE"))
        && !getText(block.firstIndex).equals("PERFORM")
        && !block.storesOutput;
  }

  /** Returns the positions of the token at {@code index} in each block that it can refer to. */
  List<Position> listScopes(int index) {
    List<Position> scopes = new ArrayList<>();
    Position position = positions.get(index);
    for (Block block = position.block(); block != null; block = position.block()) {
      if (position.clause() != Clause.INSERT_SOURCE) {
        scopes.add(position);
      }
      position = block.outer;
    }
    return scopes;
  }

  /**
   * Returns the sources that {@code name} can denote at {@code index}, innermost first. There can
   * be several, because a FROM clause sees only some of its own items.
   */
  List<Source> resolveName(String name, int index) {
    List<Source> candidates = new ArrayList<>();
    for (Position scope : listScopes(index)) {
      boolean isCertain = false;
      for (Source source : scope.block() == null ? List.<Source>of() : scope.block().sources) {
        if (source.name.equals(name) && isVisible(source, scope)) {
          candidates.add(source);
          isCertain |= scope.clause() != Clause.FROM && !source.isInAliasedJoin;
        }
      }
      if (isCertain) {
        break;
      }
    }
    return candidates;
  }

  /** Only RETURNING sees {@code old} and {@code new}, unless a relation has that name. */
  private static boolean isVisible(Source source, Position scope) {
    return source.kind != SourceKind.TARGET_ROW
        || ((source.name.equals("excluded") || scope.clause() == Clause.OUTPUT)
            && source.block.sources.stream().filter(other -> other.name.equals(source.name)).count()
                == 1);
  }
}
