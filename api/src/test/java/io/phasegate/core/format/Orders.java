package io.phasegate.core.format;

import java.util.List;

/**
 * Three versions of one record. Version 2 splits, drops, nests and adds fields, widens an enum and
 * changes a unit; version 3 renames a list, drops a field of version 2 and adds another.
 */
final class Orders {
  enum StatusV1 {
    OPEN,
    SHIPPED,
    CANCELLED
  }

  enum Status {
    OPEN,
    SHIPPED,
    CANCELLED,
    REFUNDED
  }

  record ItemV1(String sku, int quantity) {}

  record Item(String sku, int quantity, String note) {}

  record Contact(String email, String phone) {}

  record V1(
      String name, int dollars, String fax, StatusV1 status, String email, List<ItemV1> items) {
    V2 toV2() {
      String[] parts = name.split(" ", 2);
      return new V2(
          parts[0],
          parts[1],
          dollars * 100L,
          Status.valueOf(status.name()),
          new Contact(email, ""),
          items.stream().map(item -> new Item(item.sku(), item.quantity(), "")).toList());
    }
  }

  record V2(
      String first, String last, long cents, Status status, Contact contact, List<Item> items) {
    V1 toV1() {
      return new V1(
          first + " " + last,
          (int) (cents / 100),
          "",
          status == Status.REFUNDED ? StatusV1.CANCELLED : StatusV1.valueOf(status.name()),
          contact.email(),
          items.stream().map(item -> new ItemV1(item.sku(), item.quantity())).toList());
    }

    V3 toV3() {
      return new V3(first, last, cents, status, contact.email(), items, "");
    }
  }

  record V3(
      String first,
      String last,
      long cents,
      Status status,
      String email,
      List<Item> lines,
      String coupon) {
    V2 toV2() {
      return new V2(first, last, cents, status, new Contact(email, ""), lines);
    }
  }

  private Orders() {}
}
