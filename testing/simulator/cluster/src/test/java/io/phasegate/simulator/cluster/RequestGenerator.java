package io.phasegate.simulator.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Fills any request with mostly plausible values, so that it passes the first checks, and a few
 * boundary values. It reuses the values of earlier responses, such as locators and leases.
 */
final class RequestGenerator {
  private static final int MAX_RECORDED_VALUE_COUNT = 16;

  /** Queues and inbox sources are replaced, because a high watermark settles every later marker. */
  private static final int REQUESTS_PER_NAME = 400;

  private static final List<Long> BOUNDARY_NUMBERS =
      List.of(0L, -1L, 1L << 31, (1L << 31) - 1, Long.MAX_VALUE, Long.MAX_VALUE - 1, 1L << 63);
  private static final List<String> BOUNDARY_TEXTS =
      List.of("", "\0", "\uffff", "x".repeat(1_024), "x".repeat(Short.MAX_VALUE + 1));

  private final SplittableRandom random;
  private final String format;
  private final long epoch;
  private final Map<String, List<Object>> recordedValues = new HashMap<>();
  private int boundaryPercent;
  private int requestCount;

  /** Versions 1 and 2 of {@code format} must both be writable in {@code epoch}. */
  RequestGenerator(long seed, String format, long epoch) {
    this.random = new SplittableRandom(seed);
    this.format = format;
    this.epoch = epoch;
  }

  Message createRequest(Message prototype) {
    if (++requestCount % REQUESTS_PER_NAME == 0) {
      recordedValues.clear();
    }
    boundaryPercent = selectElement(List.of(0, 3, 15));
    return createMessage(prototype.newBuilderForType());
  }

  void recordResponse(Message response) {
    response
        .getAllFields()
        .forEach(
            (field, value) -> {
              for (Object element : field.isRepeated() ? (List<?>) value : List.of(value)) {
                if (element instanceof Message message) {
                  recordResponse(message);
                } else {
                  List<Object> values = getRecordedValues(field);
                  values.add(element);
                  if (values.size() > MAX_RECORDED_VALUE_COUNT) {
                    values.remove(0);
                  }
                }
              }
            });
  }

  private List<Object> getRecordedValues(FieldDescriptor field) {
    String name = field.getName().replaceAll("^expected_|s$", "");
    return recordedValues.computeIfAbsent(
        field.getJavaType() + " " + name, unused -> new ArrayList<>());
  }

  private Message createMessage(Message.Builder builder) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      if (field.getName().equals("readable_versions") && !drawBoundary()) {
        builder.setField(field, List.of(1, 2));
      } else if (field.isRepeated()) {
        for (int count = random.nextInt(4); count > 0 && !field.isMapField(); count--) {
          builder.addRepeatedField(field, createValue(builder, field));
        }
      } else if (field.getContainingOneof() == null ? !drawBoundary() : random.nextBoolean()) {
        builder.setField(field, createValue(builder, field));
      }
    }
    return builder.build();
  }

  private Object createValue(Message.Builder parent, FieldDescriptor field) {
    boolean isBoundary = drawBoundary();
    List<Object> recorded = getRecordedValues(field);
    if (!isBoundary && !recorded.isEmpty() && random.nextInt(4) > 0) {
      return selectElement(recorded);
    }
    return switch (field.getJavaType()) {
      case MESSAGE -> createMessage(parent.newBuilderForField(field));
      case BOOLEAN -> random.nextBoolean();
      case ENUM -> selectElement(field.getEnumType().getValues());
      case STRING -> isBoundary ? selectElement(BOUNDARY_TEXTS) : createText(field.getName());
      case BYTE_STRING -> createBytes();
      case INT -> Integer.valueOf((int) createNumber(field.getName(), isBoundary));
      default -> Long.valueOf(createNumber(field.getName(), isBoundary));
    };
  }

  private String createText(String name) {
    return switch (name) {
      case "key" -> "key-" + random.nextInt(20);
      case "queue", "source" -> "name-" + requestCount / REQUESTS_PER_NAME;
      default -> name.endsWith("format") ? format : "text-" + random.nextInt(2);
    };
  }

  private ByteString createBytes() {
    byte[] bytes = new byte[drawBoundary() ? 5_000 : random.nextInt(20)];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private long createNumber(String name, boolean isBoundary) {
    if (isBoundary) {
      return selectElement(BOUNDARY_NUMBERS);
    }
    return switch (name) {
      case "epoch" -> epoch;
      case "cluster_id", "shard", "keep_residuals_above_version" -> 0;
      case "version", "expected_version", "target_version" -> random.nextInt(1, 3);
      case "assigned_id" -> random.nextInt(1, 4);
      case "max_bytes" -> 1 << random.nextInt(20);
      default -> random.nextInt(1 << random.nextInt(1, 9));
    };
  }

  private boolean drawBoundary() {
    return random.nextInt(100) < boundaryPercent;
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
