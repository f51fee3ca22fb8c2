package io.phasegate.internal.store.table.benchmark;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** JSON rows of about 200 bytes in two layouts, and a Jackson converter between them. */
final class BenchmarkRows {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final List<String> WORDS =
      new SplittableRandom(1)
          .longs(2000, 1L << 20, 1L << 40)
          .mapToObj(value -> Long.toString(value, 36))
          .toList();

  record FlatRow(long id, String name, String street, String city, long priceCents, String note) {}

  record Location(String street, String city) {}

  record NestedRow(long id, String name, Location location, long priceCents, String note) {}

  private BenchmarkRows() {}

  static String createKey(long index) {
    return "row-" + (1_000_000_000L + index);
  }

  static Envelope createRow(long seed, int version) {
    SplittableRandom random = new SplittableRandom(seed);
    return encodeRow(
        new FlatRow(
            seed,
            createText(random, 2),
            createText(random, 3),
            createText(random, 1),
            random.nextInt(100_000),
            createText(random, 9)),
        version);
  }

  static Envelope convertRow(Envelope envelope, int version) {
    byte[] payload = envelope.getPayload().toByteArray();
    try {
      if (envelope.getVersion() == 1) {
        return encodeRow(MAPPER.readValue(payload, FlatRow.class), version);
      }
      NestedRow row = MAPPER.readValue(payload, NestedRow.class);
      return encodeRow(
          new FlatRow(
              row.id(),
              row.name(),
              row.location().street(),
              row.location().city(),
              row.priceCents(),
              row.note()),
          version);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Envelope encodeRow(FlatRow row, int version) {
    Object value =
        version == 1
            ? row
            : new NestedRow(
                row.id(),
                row.name(),
                new Location(row.street(), row.city()),
                row.priceCents(),
                row.note());
    try {
      return Envelope.newBuilder()
          .setVersion(version)
          .setPayload(UnsafeByteOperations.unsafeWrap(MAPPER.writeValueAsBytes(value)))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String createText(SplittableRandom random, int wordCount) {
    return random
        .ints(wordCount, 0, WORDS.size())
        .mapToObj(WORDS::get)
        .collect(Collectors.joining(" "));
  }
}
