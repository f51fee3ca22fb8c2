package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Converters whose results grow with a number are not run on large generated numbers. */
class SampleLimitsTest {
  record Grid(String name, int rowCount, int columnCount, String note) {}

  record Cells(String name, List<String> cells, int columnCount) {}

  private static final long MAX_CELL_COUNT = 100_000;

  private long maxCellCount;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void boundsResultsOfSamples(boolean isQuadratic, boolean rejectsSamples) {
    Function<String, String> checkName =
        name -> {
          if (rejectsSamples && !name.startsWith("grid-")) {
            throw new IllegalArgumentException("name=" + name);
          }
          return name;
        };
    Upgrade<Cells, Grid> upgrade =
        Upgrade.of(
            Cells.class,
            Grid.class,
            old ->
                new Grid(
                    checkName.apply(old.name()),
                    old.cells().size() / (isQuadratic ? old.columnCount() : 1),
                    old.columnCount(),
                    null),
            grid ->
                new Cells(
                    checkName.apply(grid.name()),
                    createCells((long) grid.rowCount() * (isQuadratic ? grid.columnCount() : 1)),
                    grid.columnCount()));

    Grid read =
        upgrade.readAfterEdit(
            new Grid("grid-a", 3, 2, "hidden"),
            new Cells("grid-b", createCells(isQuadratic ? 6 : 3), 2));

    assertThat(read).isEqualTo(new Grid("grid-b", 3, 2, "hidden"));
    assertThat(maxCellCount).isLessThanOrEqualTo(MAX_CELL_COUNT);
  }

  @Test
  void keepsAllSamplesOfConverterThatAddsALargeConstant() {
    record Note(String title) {}
    record Page(String title, String template) {}
    Format<Page> format =
        Upgrade.of(
                Note.class,
                Page.class,
                note -> new Page(note.title(), "x".repeat(20_000)),
                page -> new Note(page.title()))
            .newBuild();

    assertThat(format.getCapability().getVersions(1).getConverter().getSampleDigestsList())
        .doesNotContain(0);
  }

  private List<String> createCells(long cellCount) {
    maxCellCount = Math.max(maxCellCount, cellCount);
    return Collections.nCopies((int) Math.min(cellCount, MAX_CELL_COUNT), "empty");
  }
}
