package io.phasegate.core.format;

import io.phasegate.protocol.Envelope;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the CPU time of writes, reads and conversions on one thread. An argument selects the
 * workloads whose names match it. docs/testing/module-benchmarks.md has the command.
 */
public final class ConversionBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long ROUND_NANOS = 50_000_000;
  private static final int ROUND_COUNT = 12;
  private static final int RECORD_COUNT = 200;
  private static final List<String> OPERATIONS =
      List.of("put", "put switched", "put expanded", "get", "up", "down");

  /** Keeps the compiler from eliminating an operation. */
  private static final Object[] RESULTS = new Object[RECORD_COUNT];

  record ListingV1(String id, String title, String description, long cents, String fax) {}

  record Listing(String id, String name, String description, long cents, String coupon) {}

  private ConversionBenchmark() {}

  public static void main(String[] arguments) {
    Upgrade<ListingV1, Listing> flat =
        Upgrade.of(
            ListingV1.class,
            Listing.class,
            old -> new Listing(old.id(), old.title(), old.description(), old.cents(), ""),
            value ->
                new ListingV1(value.id(), value.name(), value.description(), value.cents(), ""));
    Upgrade<Orders.V1, Orders.V2> nested =
        Upgrade.of(
            JsonCodec.of(Orders.V1.class),
            JsonCodec.of(Orders.V2.class).withListKey("items", "sku"),
            Orders.V1::toV2,
            Orders.V2::toV1);
    Upgrade<OrderMessages.V2, OrderMessages.V3> protobuf =
        Upgrade.of(
            ProtobufCodec.of(OrderMessages.V2.getDefaultInstance()),
            ProtobufCodec.of(OrderMessages.V3.getDefaultInstance()),
            ConversionBenchmark::convertUp,
            ConversionBenchmark::convertDown);
    Map<String, Runnable> workloads = new LinkedHashMap<>();
    for (String fax : List.of("", "+47 555 0100")) {
      String suffix = fax.isEmpty() ? " lossless" : " lossy";
      workloads.put(
          "flat" + suffix,
          () ->
              measureUpgrade(
                  flat,
                  index ->
                      new ListingV1(
                          "listing-" + index,
                          "Oak table " + index,
                          "Solid wood. ".repeat(12),
                          index * 99L,
                          fax)));
      workloads.put(
          "nested" + suffix, () -> measureUpgrade(nested, index -> createOrder(index, 3, fax)));
      workloads.put(
          "protobuf" + suffix,
          () -> measureUpgrade(protobuf, index -> createMessage(createOrder(index, 3, fax))));
    }
    workloads.put(
        "nested 64 KiB", () -> measureUpgrade(nested, index -> createOrder(index, 2000, "")));
    System.out.printf("%-18s", "us a record");
    OPERATIONS.forEach(operation -> System.out.printf("%13s", operation));
    workloads.forEach(
        (name, workload) -> {
          if (arguments.length == 0 || name.matches(arguments[0])) {
            System.out.printf("%n%-18s", name);
            workload.run();
          }
        });
    System.out.println();
  }

  /** Prints one column for each of {@link #OPERATIONS}. */
  private static <O, N> void measureUpgrade(Upgrade<O, N> upgrade, IntFunction<O> generator) {
    Format<N> format = upgrade.newBuild();
    List<Envelope> oldRecords =
        IntStream.range(0, RECORD_COUNT)
            .mapToObj(
                index -> upgrade.oldBuild().encode(generator.apply(index), States.ONLY_V1, null))
            .toList();
    List<Envelope> newRecords =
        oldRecords.stream().map(record -> format.convert(record, States.SWITCHED)).toList();
    List<N> values = oldRecords.stream().map(format::decode).toList();
    measureOperation(index -> format.encode(values.get(index), States.CONTRACTED, null));
    measureOperation(
        index -> format.encode(values.get(index), States.SWITCHED, newRecords.get(index)));
    measureOperation(
        index -> format.encode(values.get(index), States.EXPANDED, oldRecords.get(index)));
    measureOperation(index -> format.decode(oldRecords.get(index)));
    measureOperation(index -> format.convert(oldRecords.get(index), States.SWITCHED));
    measureOperation(index -> format.convert(newRecords.get(index), States.EXPANDED));
  }

  private static void measureOperation(IntFunction<Object> operation) {
    measureOperation(RECORD_COUNT, operation);
  }

  /** Prints the fastest round, since compilation and other processes only add time. */
  static void measureOperation(int batchSize, IntFunction<Object> operation) {
    double minNanos = Double.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      long recordCount = 0;

      for (;
          THREADS.getCurrentThreadCpuTime() - startNanos < ROUND_NANOS;
          recordCount += batchSize) {
        for (int index = 0; index < batchSize; index++) {
          RESULTS[index] = operation.apply(index);
        }
      }
      minNanos =
          Math.min(
              minNanos, (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / recordCount);
    }
    System.out.printf("%13.2f", minNanos / 1e3);
  }

  private static Orders.V1 createOrder(int index, int itemCount, String fax) {
    Random random = new Random(index);
    List<Orders.ItemV1> items =
        Stream.generate(
                () -> new Orders.ItemV1("s" + random.nextInt(100_000_000), random.nextInt(9)))
            .limit(itemCount)
            .toList();
    return new Orders.V1(
        "Mary Smith" + index,
        random.nextInt(1000),
        fax,
        Orders.StatusV1.SHIPPED,
        "user" + index + "@example.com",
        items);
  }

  private static OrderMessages.V2 createMessage(Orders.V1 order) {
    OrderMessages.V2.Builder message =
        OrderMessages.V2.newBuilder().setFirst(order.name()).setCents(order.dollars());
    message.getContactBuilder().setEmail(order.email()).setPhone(order.fax());
    order
        .items()
        .forEach(item -> message.addItemsBuilder().setSku(item.sku()).setQuantity(item.quantity()));
    return message.build();
  }

  private static OrderMessages.V3 convertUp(OrderMessages.V2 old) {
    return OrderMessages.V3
        .newBuilder()
        .setFirst(old.getFirst())
        .setCents(old.getCents())
        .setEmail(old.getContact().getEmail())
        .addAllLines(old.getItemsList())
        .build();
  }

  private static OrderMessages.V2 convertDown(OrderMessages.V3 value) {
    return OrderMessages.V2
        .newBuilder()
        .setFirst(value.getFirst())
        .setCents(value.getCents())
        .setContact(OrderMessages.Contact.newBuilder().setEmail(value.getEmail()))
        .addAllItems(value.getLinesList())
        .build();
  }
}
