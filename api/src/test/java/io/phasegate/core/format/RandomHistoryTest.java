package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;

/**
 * Compares random histories of writes, switches, backfills and rollbacks with {@link OrderModel}.
 */
@Tag("slow")
class RandomHistoryTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final List<Class<?>> RECORD_TYPES =
      List.of(Orders.V1.class, Orders.V2.class, Orders.V3.class);
  private static final List<Message> MESSAGES =
      List.of(
          OrderMessages.V1.getDefaultInstance(),
          OrderMessages.V2.getDefaultInstance(),
          OrderMessages.V3.getDefaultInstance());
  private static final List<Build<?>> JSON_BUILDS = createJsonBuilds();
  private static final List<Build<?>> PROTOBUF_BUILDS = createProtobufBuilds();

  @Property(tries = 1000, seed = "1")
  void keepsEveryJsonField(@ForAll long seed) {
    runHistory(JSON_BUILDS, new Random(seed));
  }

  @Property(tries = 150, seed = "2")
  void keepsEveryProtobufField(@ForAll long seed) {
    runHistory(PROTOBUF_BUILDS, new Random(seed));
  }

  private static void runHistory(List<Build<?>> builds, Random random) {
    OrderModel model = new OrderModel(random);
    int newestLive = 1;
    int writeVersion = 1;
    Envelope stored = builds.get(0).writeView(model, States.ONLY_V1, null);
    for (int step = 0; step < 100; step++) {
      FormatState state =
          States.createState(
              writeVersion, IntStream.rangeClosed(1, newestLive).boxed().toArray(Integer[]::new));
      List<Build<?>> admitted = builds.subList(newestLive - 1, builds.size());
      Build<?> build = admitted.get(random.nextInt(admitted.size()));
      switch (random.nextInt(10)) {
        case 0 -> newestLive = Math.min(builds.size(), newestLive + 1);
        case 1, 2 -> writeVersion = 1 + random.nextInt(newestLive);
        case 3 -> stored = build.format().convert(stored, state);
        case 4 -> newestLive = Math.max(writeVersion, stored.getVersion());
        default -> {
          for (int edit = random.nextInt(3); edit >= 0; edit--) {
            model.editRandomField(build.format().getNewestVersion());
          }
          stored = build.writeView(model, state, stored);
        }
      }
      for (Build<?> reader : admitted) {
        assertThat(reader.readView(stored))
            .as("step=%d", step)
            .isEqualTo(model.getView(reader.format().getNewestVersion()));
      }
    }
  }

  private static List<Build<?>> createJsonBuilds() {
    Format<Orders.V1> v1 = Format.define("order", 1, JsonCodec.of(Orders.V1.class));
    Format<Orders.V2> v2 =
        v1.addVersion(
            2,
            JsonCodec.of(Orders.V2.class).withListKey("items", "sku"),
            Orders.V1::toV2,
            Orders.V2::toV1);
    Format<Orders.V3> v3 =
        v2.addVersion(3, JsonCodec.of(Orders.V3.class), Orders.V2::toV3, Orders.V3::toV2);
    return List.of(
        new Build<>(v1, Orders.V1.class::cast, value -> value),
        new Build<>(v2, Orders.V2.class::cast, value -> value),
        new Build<>(v3, Orders.V3.class::cast, value -> value));
  }

  private static List<Build<?>> createProtobufBuilds() {
    Format<Message> v1 = Format.define("order", 1, ProtobufCodec.of(MESSAGES.get(0)));
    Format<Message> v2 =
        v1.addVersion(
            2,
            ProtobufCodec.of(MESSAGES.get(1)).withListKey("items", "sku"),
            old -> toMessage(((Orders.V1) toRecord(old)).toV2()),
            value -> toMessage(((Orders.V2) toRecord(value)).toV1()));
    Format<Message> v3 =
        v2.addVersion(
            3,
            ProtobufCodec.of(MESSAGES.get(2)),
            old -> toMessage(((Orders.V2) toRecord(old)).toV3()),
            value -> toMessage(((Orders.V3) toRecord(value)).toV2()));
    return Stream.of(v1, v2, v3)
        .<Build<?>>map(
            format ->
                new Build<>(format, RandomHistoryTest::toMessage, RandomHistoryTest::toRecord))
        .toList();
  }

  private static Message toMessage(Object record) {
    Message.Builder builder =
        MESSAGES.get(RECORD_TYPES.indexOf(record.getClass())).newBuilderForType();
    try {
      JsonFormat.parser().merge(MAPPER.writeValueAsString(record), builder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return builder.build();
  }

  private static Object toRecord(Message message) {
    Class<?> type = RECORD_TYPES.get(MESSAGES.indexOf(message.getDefaultInstanceForType()));
    try {
      return MAPPER.readValue(
          JsonFormat.printer().includingDefaultValueFields().print(message), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private record Build<T>(
      Format<T> format, Function<Object, T> fromView, Function<T, Object> toView) {
    /** Passes the stored record only where {@link Format#isReadRequired} demands it. */
    Envelope writeView(OrderModel model, FormatState state, Envelope stored) {
      boolean blind =
          stored == null || (!format.isReadRequired(state) && stored.getResidualsCount() == 0);
      return format.encode(
          fromView.apply(model.getView(format.getNewestVersion())), state, blind ? null : stored);
    }

    Object readView(Envelope stored) {
      return toView.apply(format.decode(stored));
    }
  }
}
