package io.phasegate.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Rows of text in left-aligned columns. */
final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  TextTable(String... headings) {
    columnWidths = new int[headings.length];
    addRow((Object[]) headings);
  }

  void addRow(Object... cells) {
    List<String> row =
        Arrays.stream(cells).map(String::valueOf).map(TerminalText::escapeLine).toList();
    Arrays.setAll(columnWidths, column -> Math.max(columnWidths[column], row.get(column).length()));
    rows.add(row);
  }

  List<String> formatLines() {
    String pattern =
        Arrays.stream(columnWidths)
            .mapToObj(width -> "%-" + width + "s")
            .collect(Collectors.joining("  "));
    return rows.stream().map(row -> pattern.formatted(row.toArray()).stripTrailing()).toList();
  }
}
