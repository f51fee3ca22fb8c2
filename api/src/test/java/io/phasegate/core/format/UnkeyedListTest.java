package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An edit of a list without a key keeps what the old version cannot show of the other elements. */
class UnkeyedListTest {
  record Amounts(List<Long> values) {}

  record Line(String name, long amount) {}

  record Lines(List<Line> lines) {}

  /** The old version has dollars, and no negative amounts. */
  private static final Upgrade<Amounts, Amounts> AMOUNTS =
      Upgrade.of(
          Amounts.class,
          Amounts.class,
          old -> new Amounts(old.values().stream().map(dollars -> dollars * 100).toList()),
          value ->
              new Amounts(
                  value.values().stream()
                      .filter(cents -> cents >= 0)
                      .map(cents -> cents / 100)
                      .toList()));

  @Test
  void keepsRoundedElementsThroughInsertionRemovalAndReordering() {
    Amounts written = new Amounts(List.of(1999L, 250L, 725L, 1950L));
    assertThat(AMOUNTS.readAfterEdit(written, new Amounts(List.of(19L, 2L, 7L, 19L, 5L))).values())
        .containsExactly(1999L, 250L, 725L, 1950L, 500L);
    assertThat(AMOUNTS.readAfterEdit(written, new Amounts(List.of(7L, 19L, 3L, 19L))).values())
        .containsExactly(725L, 1999L, 300L, 1950L);
  }

  @Test
  void keepsElementsThatDownOmits() {
    assertThat(
            AMOUNTS
                .readAfterEdit(
                    new Amounts(List.of(1999L, -5L, 250L)), new Amounts(List.of(19L, 2L, 4L)))
                .values())
        .containsExactly(1999L, -5L, 250L, 400L);
  }

  @Test
  void keepsRoundedFieldOfEditedElement() {
    Upgrade<Lines, Lines> upgrade =
        Upgrade.of(
            Lines.class,
            Lines.class,
            old ->
                new Lines(
                    old.lines().stream()
                        .map(line -> new Line(line.name(), line.amount() * 100))
                        .toList()),
            value ->
                new Lines(
                    value.lines().stream()
                        .map(line -> new Line(line.name(), line.amount() / 100))
                        .toList()));
    Lines written = new Lines(List.of(new Line("a", 1999), new Line("b", 250), new Line("c", 725)));
    Lines edited = new Lines(List.of(new Line("renamed", 19), new Line("b", 3), new Line("c", 7)));
    assertThat(upgrade.readAfterEdit(written, edited).lines())
        .containsExactly(new Line("renamed", 1999), new Line("b", 300), new Line("c", 725));
    assertThat(
            upgrade.readAfterEdit(
                new Lines(List.of(new Line("a", 99))), new Lines(List.of(new Line("renamed", 0)))))
        .isEqualTo(new Lines(List.of(new Line("renamed", 99))));
  }
}
