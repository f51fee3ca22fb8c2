package io.phasegate.core.format;

import static io.phasegate.core.format.EditedChange.mapElements;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.protocol.Envelope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Seeded histories that edit values in lists of many shapes. The oracle needs no model: the result
 * converts to the edited record, and has every unique hidden text.
 */
class ListShapeHistoryTest {
  private static final int HISTORY_COUNT = 100;
  private static final JsonCodec<Rows> ROWS = JsonCodec.of(Rows.class).withListKey("rows", "sku");
  private static final JsonCodec<Groups> GROUPS =
      JsonCodec.of(Groups.class).withListKey("groups", "sku").withListKey("groups[].rows", "sku");

  private final Random random = new Random(77);
  private int textCount;

  record RowV1(String sku, int quantity, String name) {}

  record RowsV1(List<RowV1> rows, long total) {}

  record Row(
      String sku,
      int quantity,
      String first,
      String last,
      String note,
      int rank,
      boolean archived) {}

  record Rows(List<Row> rows) {}

  record RowsBySku(Map<String, Row> rows) {}

  record Group(String sku, String note, List<Row> rows) {}

  record Groups(List<Group> groups) {}

  record TwoLists(List<Row> rows, List<Row> extraRows) {}

  private static Row convertUp(RowV1 old) {
    String[] parts = (old.name() + " ").split(" ", 2);
    return new Row(old.sku(), old.quantity(), parts[0], parts[1].trim(), null, 0, false);
  }

  private static RowV1 convertDown(Row row) {
    return new RowV1(row.sku(), row.quantity(), row.first() + " " + row.last());
  }

  private static List<Row> convertUp(RowsV1 old) {
    return mapElements(old.rows(), ListShapeHistoryTest::convertUp);
  }

  private static RowsV1 convertDown(Stream<Row> rows) {
    List<RowV1> shown = rows.map(ListShapeHistoryTest::convertDown).toList();
    return new RowsV1(shown, shown.stream().mapToLong(RowV1::quantity).sum());
  }

  private List<Row> createRows(String prefix, int count, boolean hasEqualKeys) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new Row(
                    prefix + (hasEqualKeys ? random.nextInt(2) : index),
                    1 + random.nextInt(3),
                    random.nextInt(4) == 0 ? "Mary Ann" : "Al",
                    "Smith",
                    createHiddenText(),
                    random.nextInt(5),
                    random.nextInt(3) == 0))
        .toList();
  }

  private RowsV1 editRows(RowsV1 old, int editCount) {
    List<RowV1> rows = new ArrayList<>(old.rows());
    for (int count = 0; count < editCount && !rows.isEmpty(); count++) {
      int index = random.nextInt(rows.size());
      RowV1 row = rows.get(index);
      rows.set(
          index,
          random.nextBoolean()
              ? new RowV1(row.sku(), row.quantity() + 1, row.name())
              : new RowV1(row.sku(), row.quantity(), row.name() + "son"));
    }
    return new RowsV1(rows, rows.stream().mapToLong(RowV1::quantity).sum());
  }

  private static boolean hasHiddenTexts(Object written, Object read) {
    String text = read.toString();
    return Pattern.compile("hidden\\d+_")
        .matcher(written.toString())
        .results()
        .allMatch(match -> text.contains(match.group()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesEveryEditOfPlainList(boolean hasEqualKeys) {
    assertThat(countRefusals(rows -> rows, hasEqualKeys)).isZero();
  }

  @Test
  void mergesEveryEditOfFilteredOrSortedList() {
    assertThat(countRefusals(rows -> rows.filter(row -> !row.archived()), false)).isZero();
    assertThat(countRefusals(rows -> rows.limit(2), false)).isZero();
    assertThat(countRefusals(rows -> rows.sorted(Comparator.comparingInt(Row::rank)), false))
        .isZero();
  }

  @Test
  void mergesOrRefusesEditsOfFilteredListWithEqualKeys() {
    assertThat(countRefusals(rows -> rows.filter(row -> !row.archived()), true))
        .isLessThan(HISTORY_COUNT / 2);
  }

  @Test
  void mergesOrRefusesEditsOfSummedElements() {
    UnaryOperator<Stream<Row>> sum =
        rows ->
            rows
                .collect(
                    Collectors.toMap(
                        Row::sku,
                        row -> row,
                        (first, second) ->
                            new Row(
                                first.sku(),
                                first.quantity() + second.quantity(),
                                first.first(),
                                first.last(),
                                null,
                                0,
                                false),
                        LinkedHashMap::new))
                .values()
                .stream();

    // The edit of a sum belongs to no single element, so most of these are refused.
    assertThat(countRefusals(sum, true)).isLessThan(HISTORY_COUNT * 2 / 3);
  }

  @Test
  void mergesOrRefusesEditsOfMapWithOtherKeys() {
    int refusedCount =
        countRefusals(
            JsonCodec.of(RowsBySku.class),
            old -> indexRows(convertUp(old), ""),
            value ->
                convertDown(value.rows().values().stream().sorted(Comparator.comparing(Row::sku))),
            () -> indexRows(createRows("k", 1 + random.nextInt(4), false), "id-"));

    assertThat(refusedCount).isLessThan(HISTORY_COUNT / 2);
  }

  @Test
  void mergesOrRefusesEditsOfJoinedLists() {
    int refusedCount =
        countRefusals(
            JsonCodec.of(TwoLists.class).withListKey("rows", "sku"),
            old -> new TwoLists(convertUp(old), List.of()),
            value -> convertDown(Stream.concat(value.rows().stream(), value.extraRows().stream())),
            () ->
                new TwoLists(
                    createRows("k", 1 + random.nextInt(2), false),
                    createRows("x", random.nextInt(3), false)));

    assertThat(refusedCount).isLessThan(HISTORY_COUNT / 2);
  }

  @Test
  void mergesOrRefusesEditsOfGroups() {
    assertThat(
            countRefusals(
                GROUPS,
                ListShapeHistoryTest::groupRows,
                ListShapeHistoryTest::flattenGroups,
                this::createGroups))
        .isLessThan(HISTORY_COUNT / 2);
  }

  @Test
  void keepsOldFieldsOfGroupsThatNewCodeEditsFlattened() {
    Format<Groups> oldBuild = Format.define("record", 1, GROUPS);
    Format<RowsV1> newBuild =
        oldBuild.addVersion(
            2,
            JsonCodec.of(RowsV1.class).withListKey("rows", "sku"),
            ListShapeHistoryTest::flattenGroups,
            ListShapeHistoryTest::groupRows);
    Groups original = createGroups();
    Envelope stored = oldBuild.encode(original, States.ONLY_V1, null);
    RowsV1 edited = editRows(newBuild.decode(stored), 1);

    Groups read = oldBuild.decode(newBuild.encode(edited, States.ONLY_V1, stored));

    assertThat(hasHiddenTexts(original, read)).isTrue();
    assertThat(flattenGroups(read)).isEqualTo(edited);
  }

  @Test
  void givesMergeFunctionTheFieldsOfARefusedRecord() {
    EditedChange<RowsV1, Groups> change =
        EditedChange.create(
            RowsV1.class,
            GROUPS,
            ListShapeHistoryTest::groupRows,
            ListShapeHistoryTest::flattenGroups);
    Groups original = createGroups();
    List<RowV1> reversed = new ArrayList<>(flattenGroups(original).rows());
    Collections.reverse(reversed);
    Envelope stored =
        change.writeThenEdit(
            original, List.of(new RowsV1(reversed, flattenGroups(original).total())));
    Format<Groups> repairingBuild =
        change
            .oldBuild()
            .addVersion(
                2,
                GROUPS,
                Converter.of(ListShapeHistoryTest::groupRows)
                    .withMerge((converted, previous) -> previous),
                Converter.of(ListShapeHistoryTest::flattenGroups));

    assertThatThrownBy(() -> change.newBuild().decode(stored))
        .hasMessageContainingAll("field=groups", "withMerge");
    assertThat(hasHiddenTexts(original, repairingBuild.decode(stored))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "elements with equal keys are matched in order",
      withExceptions = AssertionError.class)
  void keepsFieldsOfEditedElementsWithEqualKeysThatDownReorders() {
    EditedChange<RowsV1, Rows> change =
        EditedChange.create(
            RowsV1.class,
            ROWS,
            old -> new Rows(convertUp(old)),
            value -> convertDown(value.rows().stream().sorted(Comparator.comparingInt(Row::rank))));
    IntFunction<Rows> createValue =
        quantity ->
            new Rows(
                List.of(
                    new Row("k", 1, "Al", "Smith", "second", 4, false),
                    new Row("k", quantity, "Al", "Smith", "first", 1, false)));

    change.checkMergedHistory(
        createValue.apply(1),
        change.down().apply(createValue.apply(2)),
        createValue.apply(2)::equals);
  }

  private int countRefusals(UnaryOperator<Stream<Row>> selectRows, boolean hasEqualKeys) {
    return countRefusals(
        ROWS,
        old -> new Rows(convertUp(old)),
        value -> convertDown(selectRows.apply(value.rows().stream())),
        () -> new Rows(createRows("k", 1 + random.nextInt(4), hasEqualKeys)));
  }

  private <N> int countRefusals(
      JsonCodec<N> codec,
      Function<RowsV1, N> up,
      Function<N, RowsV1> down,
      Supplier<N> createValue) {
    EditedChange<RowsV1, N> change = EditedChange.create(RowsV1.class, codec, up, down);
    int refusedCount = 0;
    for (int index = 0; index < HISTORY_COUNT; index++) {
      N written = createValue.get();
      RowsV1 first = editRows(down.apply(written), 1 + random.nextInt(2));
      List<RowsV1> edits = List.of(first, editRows(first, random.nextInt(2)));
      refusedCount +=
          change.checkHistory(written, edits, read -> hasHiddenTexts(written, read)) ? 1 : 0;
    }
    return refusedCount;
  }

  private static RowsBySku indexRows(List<Row> rows, String keyPrefix) {
    return new RowsBySku(
        rows.stream()
            .collect(
                Collectors.toMap(
                    row -> keyPrefix + row.sku(),
                    row -> row,
                    (first, second) -> first,
                    TreeMap::new)));
  }

  private static Groups groupRows(RowsV1 old) {
    return new Groups(List.of(new Group("main", null, convertUp(old))));
  }

  private static RowsV1 flattenGroups(Groups value) {
    return convertDown(value.groups().stream().flatMap(group -> group.rows().stream()));
  }

  private Groups createGroups() {
    return new Groups(
        List.of(
            new Group("east", createHiddenText(), createRows("e", 2, false)),
            new Group("west", createHiddenText(), createRows("w", 2, false))));
  }

  private String createHiddenText() {
    return "hidden" + textCount++ + "_";
  }
}
