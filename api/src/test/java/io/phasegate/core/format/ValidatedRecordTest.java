package io.phasegate.core.format;

import static io.phasegate.core.format.EditedChange.mapElements;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Constructors or converters reject every generated sample. */
class ValidatedRecordTest {
  static void checkSku(String sku) {
    if (sku == null || !sku.startsWith("SKU-")) {
      throw new IllegalArgumentException("sku=" + sku + " must start with SKU-");
    }
  }

  enum Status {
    OTHER,
    PAID,
    REFUNDED
  }

  record ParcelV1(String sku, int ounces, String name, String status) {
    ParcelV1 {
      checkSku(sku);
    }
  }

  record Parcel(String sku, int grams, String name, String label, Status status) {
    Parcel {
      checkSku(sku);
    }
  }

  record BoxV1(List<ParcelV1> parcels) {}

  record Box(List<Parcel> parcels) {}

  record Sku(String code, int size) {
    Sku {
      checkSku(code);
    }
  }

  record StockV1(String code, int count) {}

  record Stock(Sku sku, int count, String shelf) {}

  record StoreV1(List<StockV1> stocks) {}

  record Store(List<Stock> stocks) {}

  static Parcel convertUp(ParcelV1 old) {
    return new Parcel(
        old.sku(),
        (int) (old.ounces() * 28.35),
        old.name(),
        "to " + old.name(),
        "paid".equals(old.status()) ? Status.PAID : Status.OTHER);
  }

  static ParcelV1 convertDown(Parcel parcel) {
    return new ParcelV1(
        parcel.sku(),
        (int) (parcel.grams() / 28.35),
        parcel.name(),
        parcel.status() == null ? null : parcel.status().name().toLowerCase(Locale.ROOT));
  }

  record ItemV1(String sku, int ounces, String name) {}

  record Item(String sku, int grams, String name, String label) {}

  @Test
  void keepsEditIfConvertersRejectSamples() {
    EditedChange<ItemV1, Item> items =
        EditedChange.create(
            ItemV1.class,
            JsonCodec.of(Item.class),
            old -> {
              checkSku(old.sku());
              return new Item(
                  old.sku(), (int) (old.ounces() * 28.35), old.name(), "to " + old.name());
            },
            item -> {
              checkSku(item.sku());
              return new ItemV1(item.sku(), (int) (item.grams() / 28.35), item.name());
            });
    assertThat(
            items.readAfterEdits(
                new Item("SKU-7", 100, "Al", "fragile"), List.of(new ItemV1("SKU-7", 4, "Bo"))))
        .isEqualTo(new Item("SKU-7", 113, "Bo", "fragile"));
  }

  @Test
  void keepsEditsIfConstructorsRejectSamples() {
    EditedChange<ParcelV1, Parcel> change =
        EditedChange.create(
            ParcelV1.class,
            JsonCodec.of(Parcel.class),
            ValidatedRecordTest::convertUp,
            ValidatedRecordTest::convertDown);
    EditedChange<ParcelV1, Parcel> reader =
        EditedChange.create(
            ParcelV1.class,
            JsonCodec.of(Parcel.class),
            ValidatedRecordTest::convertUp,
            ValidatedRecordTest::convertDown);
    Parcel parcel = new Parcel("SKU-7", 100, "Al", "fragile", Status.REFUNDED);
    assertThat(
            reader
                .newBuild()
                .decode(
                    change.writeThenEdit(
                        parcel, List.of(new ParcelV1("SKU-7", 4, "Al", "refunded")))))
        .isEqualTo(new Parcel("SKU-7", 113, "Al", "fragile", Status.REFUNDED));
    assertThat(change.readAfterEdits(parcel, List.of(new ParcelV1("SKU-7", 3, "Bo", "refunded"))))
        .isEqualTo(new Parcel("SKU-7", 100, "Bo", "fragile", Status.REFUNDED));
    assertThat(change.readAfterEdits(parcel, List.of(new ParcelV1("SKU-7", 3, "Al", "lost"))))
        .isEqualTo(new Parcel("SKU-7", 100, "Al", "fragile", Status.OTHER));
    EditedChange<BoxV1, Box> boxes =
        EditedChange.create(
            BoxV1.class,
            JsonCodec.of(Box.class).withListKey("parcels", "sku"),
            old -> new Box(mapElements(old.parcels(), ValidatedRecordTest::convertUp)),
            box -> new BoxV1(mapElements(box.parcels(), ValidatedRecordTest::convertDown)));
    assertThat(
            boxes.readAfterEdits(
                new Box(List.of(parcel)),
                List.of(new BoxV1(List.of(new ParcelV1("SKU-7", 4, "Al", "refunded"))))))
        .isEqualTo(new Box(List.of(new Parcel("SKU-7", 113, "Al", "fragile", Status.REFUNDED))));
  }

  @Test
  void keepsFieldsOfElementsWhoseKeyIsAnObject() {
    EditedChange<StoreV1, Store> stores =
        EditedChange.create(
            StoreV1.class,
            JsonCodec.of(Store.class).withListKey("stocks", "sku"),
            old ->
                new Store(
                    mapElements(
                        old.stocks(),
                        stock -> new Stock(new Sku(stock.code(), 0), stock.count(), null))),
            store ->
                new StoreV1(
                    mapElements(
                        store.stocks(), stock -> new StockV1(stock.sku().code(), stock.count()))));
    IntFunction<Store> createStore =
        count ->
            new Store(
                List.of(
                    new Stock(new Sku("SKU-1", 5), count, "top"),
                    new Stock(new Sku("SKU-2", 6), 2, "bottom")));
    assertThat(
            stores.readAfterEdits(
                createStore.apply(1),
                List.of(new StoreV1(List.of(new StockV1("SKU-1", 9), new StockV1("SKU-2", 2))))))
        .isEqualTo(createStore.apply(9));
  }
}
