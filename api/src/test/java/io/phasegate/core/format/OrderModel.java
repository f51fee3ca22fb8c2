package io.phasegate.core.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * The reference model: one slot for each field of any version, holding its last written value.
 * Edits never return to an earlier value, which a merge cannot detect.
 */
final class OrderModel {
  private final Random random;
  private final List<Orders.Item> items = new ArrayList<>();
  private String first = "Ada";
  private String last = "King";
  private long cents;
  private Orders.Status status = Orders.Status.OPEN;
  private String fax = "";
  private String email = "";
  private String phone = "";
  private String coupon = "";
  private int editCount;

  OrderModel(Random random) {
    this.random = random;
  }

  Object getView(int version) {
    return switch (version) {
      case 1 ->
          new Orders.V1(
              first + " " + last,
              (int) (cents / 100),
              fax,
              Orders.StatusV1.valueOf(
                  status == Orders.Status.REFUNDED ? "CANCELLED" : status.name()),
              email,
              items.stream().map(item -> new Orders.ItemV1(item.sku(), item.quantity())).toList());
      case 2 ->
          new Orders.V2(
              first, last, cents, status, new Orders.Contact(email, phone), List.copyOf(items));
      default -> new Orders.V3(first, last, cents, status, email, List.copyOf(items), coupon);
    };
  }

  /** Changes one field that {@code version} can see. */
  void editRandomField(int version) {
    editCount++;
    String text = random.nextInt(4) == 0 ? "" : "text" + editCount;
    switch (random.nextInt(8)) {
      case 0 -> {
        boolean twoFirstNames = version > 1 && random.nextBoolean();
        first = twoFirstNames ? "Mary Ann" : "Mary";
        last = (twoFirstNames ? "Smith" : "Ann Smith") + editCount;
      }
      case 1 -> cents = editCount * 100L + (version > 1 ? random.nextInt(100) : 0);
      case 2 -> status = List.of(Orders.Status.values()).get(random.nextInt(version > 1 ? 4 : 2));
      case 3 -> email = text;
      case 4 -> setExclusiveField(version, text);
      default -> editItems(version, text);
    }
  }

  private void setExclusiveField(int version, String text) {
    switch (version) {
      case 1 -> fax = text;
      case 2 -> phone = text;
      default -> coupon = text;
    }
  }

  private void editItems(int version, String note) {
    int index = random.nextInt(Math.max(1, items.size()));
    switch (items.isEmpty() ? 4 : random.nextInt(5)) {
      case 0 -> items.remove(index);
      case 1 -> Collections.shuffle(items, random);
      case 2 ->
          items.set(
              index,
              new Orders.Item(
                  items.get(index).sku(), editCount, version > 1 ? note : items.get(index).note()));
      default -> items.add(index, new Orders.Item("sku" + editCount, 1, version > 1 ? note : ""));
    }
  }
}
