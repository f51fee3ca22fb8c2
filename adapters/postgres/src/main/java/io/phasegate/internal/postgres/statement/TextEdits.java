package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.statement.SqlLexer.Token;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Replaces ranges of tokens, which must not overlap, and keeps the text between them. */
final class TextEdits {
  private record Edit(int offset, int endOffset, String text) {}

  private final String sql;
  private final List<Edit> edits = new ArrayList<>();

  TextEdits(String sql) {
    this.sql = sql;
  }

  /** The spaces keep {@code text} from joining an adjacent word, as in {@code SELECT*FROM}. */
  void replace(Token first, Token last, String text) {
    edits.add(new Edit(first.offset(), last.endOffset(), " " + text + " "));
  }

  void replaceExactly(Token first, Token last, String text) {
    edits.add(new Edit(first.offset(), last.endOffset(), text));
  }

  void insertBefore(Token token, String text) {
    edits.add(new Edit(token.offset(), token.offset(), " " + text + " "));
  }

  void insertAfter(Token token, String text) {
    edits.add(new Edit(token.endOffset(), token.endOffset(), " " + text + " "));
  }

  String formatAll() {
    return edits.isEmpty() ? sql : formatRange(0, sql.length());
  }

  /** Returns the edited text from {@code first} to {@code last}, which contains every edit. */
  String formatRange(Token first, Token last) {
    return formatRange(first.offset(), last.endOffset());
  }

  private String formatRange(int offset, int endOffset) {
    edits.sort(Comparator.comparingInt(Edit::offset).thenComparingInt(Edit::endOffset));
    StringBuilder text = new StringBuilder();
    int copiedOffset = offset;
    for (Edit edit : edits) {
      text.append(sql, copiedOffset, edit.offset()).append(edit.text());
      copiedOffset = edit.endOffset();
    }
    return text.append(sql, copiedOffset, endOffset).toString();
  }
}
