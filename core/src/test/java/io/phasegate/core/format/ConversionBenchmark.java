package io.phasegate.core.format;

import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the CPU time of {@link Format#convert} on one thread. docs/formats.md has the command. */
public final class ConversionBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long ROUND_NANOS = 400_000_000;
  private static final int WARMUP_ROUND_COUNT = 5;
  private static final int MEASURED_ROUND_COUNT = 3;

  private ConversionBenchmark() {}

  public static void main(String[] arguments) {
    Upgrade<Orders.V1, Orders.V2> json =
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
    for (int itemCount : List.of(3, 2000)) {
      for (String dropped : List.of("", "+47 555 0100")) {
        String label = dropped.isEmpty() ? " lossless" : " lossy";
        measureUpgrade("json" + label, json, index -> createOrder(index, itemCount, dropped));
        measureUpgrade(
            "protobuf" + label,
            protobuf,
            index -> createMessage(createOrder(index, itemCount, dropped)));
      }
    }
  }

  private static <O> void measureUpgrade(
      String label, Upgrade<O, ?> upgrade, IntFunction<O> generator) {
    List<Envelope> oldRecords =
        IntStream.range(0, 200)
            .mapToObj(
                index -> upgrade.oldBuild().encode(generator.apply(index), States.ONLY_V1, null))
            .toList();
    measureConversion(label + " up", upgrade.newBuild(), oldRecords, States.SWITCHED);
    measureConversion(
        label + " down",
        upgrade.newBuild(),
        oldRecords.stream()
            .map(record -> upgrade.newBuild().convert(record, States.SWITCHED))
            .toList(),
        States.EXPANDED);
  }

  private static void measureConversion(
      String label, Format<?> format, List<Envelope> records, FormatState state) {
    System.out.printf("%-24s", label);
    long outputBytes = 0;
    long totalCount = 0;
    for (int round = 0; round < WARMUP_ROUND_COUNT + MEASURED_ROUND_COUNT; round++) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      long recordCount = 0;
      while (THREADS.getCurrentThreadCpuTime() - startNanos < ROUND_NANOS) {
        for (Envelope record : records) {
          outputBytes += format.convert(record, state).getSerializedSize();
        }
        recordCount += records.size();
      }
      totalCount += recordCount;
      if (round >= WARMUP_ROUND_COUNT) {
        System.out.printf(
            "%9.2f us", (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / recordCount);
      }
    }
    System.out.printf(
        "  %d to %d bytes%n", records.get(0).getSerializedSize(), outputBytes / totalCount);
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
