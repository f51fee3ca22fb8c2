package io.phasegate.core.format;

import io.phasegate.core.format.ErasureTest.Address;
import io.phasegate.core.format.ErasureTest.FullAddress;
import io.phasegate.protocol.Envelope;
import java.util.List;
import java.util.stream.IntStream;

/** Prints the CPU time of writes whose residuals have erasable fields, and the stored size. */
public final class ErasureBenchmark {
  record OldOrder(String note, Integer year, Address address, List<OldLine> lines) {
    Order toOrder() {
      return new Order(
          note,
          year == null ? null : year * 10_000,
          addStreet(address),
          lines.stream().map(line -> new Line(line.id(), addStreet(line.address()))).toList(),
          "");
    }
  }

  record Order(String note, Integer date, FullAddress address, List<Line> lines, String coupon) {
    OldOrder toOldOrder() {
      return new OldOrder(
          note,
          date == null ? null : date / 10_000,
          removeStreet(address),
          lines.stream()
              .map(line -> new OldLine(line.id(), removeStreet(line.address())))
              .toList());
    }
  }

  record OldLine(String id, Address address) {}

  record Line(String id, FullAddress address) {}

  private ErasureBenchmark() {}

  public static void main(String[] arguments) {
    Format<OldOrder> oldBuild = Format.define("order", 1, JsonCodec.of(OldOrder.class));
    Format<Order> adjacent = addOrderVersion(oldBuild);
    FullAddress address = new FullAddress("Oslo", "Kaigata");
    String note = "Solid wood. ".repeat(12);
    Order refined = new Order(note, 19800517, address, List.of(), "A");
    System.out.printf("%-18s%13s%13s%13s%n", "us a record", "new put", "old put", "bytes");
    measureWrites("added field", oldBuild, adjacent, new Order(note, null, null, List.of(), "A"));
    measureWrites("2 sources", oldBuild, adjacent, refined);
    measureWrites(
        "2 versions above",
        oldBuild,
        addOrderVersion(
            oldBuild.addVersion(2, JsonCodec.of(OldOrder.class), old -> old, old -> old)),
        refined);
    for (int lineCount : List.of(3, 100, 1000)) {
      List<Line> lines =
          IntStream.range(0, lineCount)
              .mapToObj(index -> new Line("line" + index, address))
              .toList();
      measureWrites(
          lineCount + " elements", oldBuild, adjacent, new Order(note, null, null, lines, ""));
    }
  }

  private static Format<Order> addOrderVersion(Format<OldOrder> format) {
    return format.addVersion(
        format.getNewestVersion() + 1,
        JsonCodec.of(Order.class).withListKey("lines", "id"),
        OldOrder::toOrder,
        Order::toOldOrder);
  }

  private static void measureWrites(
      String name, Format<OldOrder> oldBuild, Format<Order> newBuild, Order order) {
    Envelope stored = newBuild.encode(order, States.ONLY_V1, null);
    OldOrder old = order.toOldOrder();
    int batchSize = Math.max(1, 100 / (1 + order.lines().size()));
    System.out.printf("%-18s", name);
    ConversionBenchmark.measureOperation(
        batchSize, index -> newBuild.encode(order, States.ONLY_V1, null));
    ConversionBenchmark.measureOperation(
        batchSize, index -> oldBuild.encode(old, States.ONLY_V1, stored));
    System.out.printf("%13d%n", stored.getSerializedSize());
  }

  private static FullAddress addStreet(Address address) {
    return address == null ? null : new FullAddress(address.city(), "");
  }

  private static Address removeStreet(FullAddress address) {
    return address == null ? null : new Address(address.city());
  }
}
