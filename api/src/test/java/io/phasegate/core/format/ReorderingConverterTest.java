package io.phasegate.core.format;

import static io.phasegate.core.format.Upgrade.mapElements;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.UnknownFieldSet;
import io.phasegate.core.format.ExtensionMessages.Parcel;
import io.phasegate.internal.format.protobuf.UnknownFields;
import io.phasegate.protocol.Envelope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A converter that sorts undoes no edit, and moves no field to another element. */
class ReorderingConverterTest {
  record Task(String name, int priority) {}

  record Board(List<Task> tasks) {}

  @Test
  void keepsEveryEditOfOneOrTwoElementsOfASortedList() {
    UnaryOperator<Board> sortTasks =
        board ->
            new Board(
                board.tasks().stream().sorted(Comparator.comparingInt(Task::priority)).toList());
    Upgrade<Board, Board> upgrade = Upgrade.of(Board.class, Board.class, old -> old, sortTasks);
    for (int priorities = 0; priorities < 27; priorities++) {
      Board written =
          new Board(
              List.of(
                  new Task("ship", priorities % 3),
                  new Task("pack", priorities / 3 % 3),
                  new Task("bill", priorities / 9)));
      for (int edit = 0; edit < 9; edit++) {
        List<Task> edited = new ArrayList<>(sortTasks.apply(written).tasks());
        edited.set(0, new Task(edited.get(0).name(), edit % 3));
        edited.set(1, new Task(edited.get(1).name(), edit / 3));

        assertThat(upgrade.readAfterEdit(written, new Board(edited)).tasks())
            .containsExactlyInAnyOrderElementsOf(edited);
      }
    }
  }

  @Test
  void keepsEditOfOneOfTwoEqualNumbers() {
    record Prices(List<Long> amounts) {}
    Upgrade<Prices, Prices> upgrade =
        Upgrade.of(
            Prices.class,
            Prices.class,
            old -> new Prices(mapElements(old.amounts(), dollars -> dollars * 100)),
            prices ->
                new Prices(prices.amounts().stream().map(cents -> cents / 100).sorted().toList()));

    assertThat(
            upgrade
                .readAfterEdit(new Prices(List.of(19L, 5L)), new Prices(List.of(3L, 0L)))
                .amounts())
        .map(cents -> cents / 100)
        .containsExactlyInAnyOrder(3L, 0L);
  }

  @Test
  void keepsEditOfOneOfTwoFieldsThatTheConverterSwapped() {
    record Range(int from, int to) {}
    UnaryOperator<Range> orderEnds =
        range -> new Range(Math.min(range.from(), range.to()), Math.max(range.from(), range.to()));
    Upgrade<Range, Range> upgrade = Upgrade.of(Range.class, Range.class, old -> old, orderEnds);

    for (Range edited : List.of(new Range(5, 30), new Range(25, 30), new Range(20, 40))) {
      assertThat(orderEnds.apply(upgrade.readAfterEdit(new Range(30, 20), edited)))
          .isEqualTo(edited);
    }
  }

  @Test
  void keepsEditThatReversesTheOrderOfTwoSwappedFields() {
    record Range(int from, int to) {}
    UnaryOperator<Range> orderEnds =
        range -> new Range(Math.min(range.from(), range.to()), Math.max(range.from(), range.to()));
    Upgrade<Range, Range> upgrade = Upgrade.of(Range.class, Range.class, old -> old, orderEnds);

    assertThat(orderEnds.apply(upgrade.readAfterEdit(new Range(100, 20), new Range(20, 5))))
        .isEqualTo(new Range(5, 20));
  }

  @Test
  void keepsEditToAValueThatTheConverterNeverGives() {
    record Stock(int count, int reserved) {}
    Upgrade<Stock, Stock> upgrade =
        Upgrade.of(
            Stock.class,
            Stock.class,
            old -> old,
            stock -> new Stock(stock.count(), Math.min(stock.count(), stock.reserved())));

    assertThat(upgrade.readAfterEdit(new Stock(5, 9), new Stock(5, 7))).isEqualTo(new Stock(5, 7));
    assertThat(upgrade.readAfterEdit(new Stock(5, 9), new Stock(5, 5))).isEqualTo(new Stock(5, 9));
  }

  @Test
  void refusesToMoveUnknownFieldBetweenElementsThatDifferOnlyInANestedMessage() {
    ProtobufCodec<Parcel> codec =
        ProtobufCodec.of(Parcel.getDefaultInstance(), ExtensionRegistry.getEmptyRegistry());
    UnaryOperator<Parcel> reverseParts =
        parcel ->
            Parcel.newBuilder()
                .setId(parcel.getId())
                .addAllParts(
                    IntStream.range(0, parcel.getPartsCount())
                        .mapToObj(index -> parcel.getParts(parcel.getPartsCount() - 1 - index))
                        .map(part -> (Parcel) UnknownFields.removeAllFields(part))
                        .toList())
                .build();
    Upgrade<Parcel, Parcel> upgrade = Upgrade.of(codec, codec, reverseParts, reverseParts);
    UnknownFieldSet unknown =
        UnknownFieldSet.newBuilder()
            .addField(9, UnknownFieldSet.Field.newBuilder().addVarint(50).build())
            .build();
    Parcel written =
        Parcel.newBuilder()
            .addParts(Parcel.newBuilder().addParts(Parcel.newBuilder().setId("pear")))
            .addParts(
                Parcel.newBuilder()
                    .addParts(Parcel.newBuilder().setId("apple"))
                    .setUnknownFields(unknown))
            .build();
    Envelope stored = upgrade.oldBuild().encode(written, States.ONLY_V1, null);

    assertThatThrownBy(() -> upgrade.newBuild().convert(stored, States.SWITCHED))
        .hasMessageContainingAll("CONVERSION_FAILED", "unknown field=parts.9");
  }
}
