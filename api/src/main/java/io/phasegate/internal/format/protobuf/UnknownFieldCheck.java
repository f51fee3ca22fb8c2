package io.phasegate.internal.format.protobuf;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.phasegate.internal.format.conversion.CheckedFunction;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.merge.FieldDiff;
import io.phasegate.internal.protocol.ResidualData;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses the conversion of a message with an unknown Protobuf field that the contract would
 * discard. Each must stay unknown in the result, be read by the converter, or belong to a message
 * that the converter drops.
 */
public final class UnknownFieldCheck {
  private final Conversion conversion;
  private final Message source;
  private final Object declaredResult;

  /** A field of a message, and the index of an element if it is repeated. */
  private record Step(FieldDescriptor field, int index) {}

  private record Content(int number, UnknownFieldSet.Field value) {}

  /** An unknown field of the message that {@code path} leads to. */
  private record Occurrence(List<Step> path, Content content) {
    String describeLocation() {
      return path.stream().map(step -> step.field().getName() + ".").collect(Collectors.joining())
          + content.number();
    }
  }

  private UnknownFieldCheck(Conversion conversion, Message source) {
    this.conversion = conversion;
    this.source = source;
    this.declaredResult = convertDeclaredFields(source);
  }

  public static void checkConversion(Conversion conversion, Object sourceValue) throws IOException {
    if (!conversion.source().hasUnknownFields(sourceValue)) {
      return;
    }
    Map<Content, Integer> missingCounts = new HashMap<>();
    List<Occurrence> occurrences = listOccurrences((Message) sourceValue, List.of());
    occurrences.forEach(occurrence -> missingCounts.merge(occurrence.content(), 1, Integer::sum));
    if (conversion.convertAndMerge(sourceValue, ResidualData.getDefaultInstance())
        instanceof Message result) {
      listOccurrences(result, List.of())
          .forEach(occurrence -> missingCounts.merge(occurrence.content(), -1, Integer::sum));
    }
    Map<String, List<Occurrence>> missingByLocation =
        occurrences.stream()
            .filter(occurrence -> missingCounts.getOrDefault(occurrence.content(), 0) > 0)
            .collect(
                Collectors.groupingBy(
                    Occurrence::describeLocation, LinkedHashMap::new, Collectors.toList()));
    if (missingByLocation.isEmpty()) {
      return;
    }
    UnknownFieldCheck check = new UnknownFieldCheck(conversion, (Message) sourceValue);
    List<Occurrence> needed = new ArrayList<>();
    for (List<Occurrence> missing : missingByLocation.values()) {
      check.addNeededOccurrences(missing, needed);
    }
    // Of equal fields, the result may have those that are needed, and lack only the others.
    occurrences.forEach(occurrence -> missingCounts.merge(occurrence.content(), -1, Integer::sum));
    for (Occurrence occurrence : needed) {
      if (missingCounts.merge(occurrence.content(), 1, Integer::sum) > 0) {
        throw new IOException(
            "version=%d cannot hold the unknown field=%s; handle it in the converter, or repair or delete the record"
                .formatted(conversion.target().number(), occurrence.describeLocation()));
      }
    }
  }

  /** Adds those that the converter ignores in a message that it keeps. */
  private void addNeededOccurrences(List<Occurrence> occurrences, List<Occurrence> needed)
      throws IOException {
    if (countChanges(occurrences, UnknownFieldCheck::removeField) >= occurrences.size()
        || (!occurrences.get(0).path().isEmpty()
            && countChanges(occurrences, UnknownFieldCheck::removeOwner) == 0)) {
      return;
    }
    if (occurrences.size() == 1) {
      needed.addAll(occurrences);
    } else {
      addNeededOccurrences(occurrences.subList(0, occurrences.size() / 2), needed);
      addNeededOccurrences(occurrences.subList(occurrences.size() / 2, occurrences.size()), needed);
    }
  }

  /** Returns the number of objects in the result that change without {@code occurrences}. */
  private long countChanges(
      List<Occurrence> occurrences, BiFunction<Message, Occurrence, Message> removal)
      throws IOException {
    Message reduced = source;
    // Removing an element shifts the indexes after it.
    for (int index = occurrences.size() - 1; index >= 0; index--) {
      reduced = removal.apply(reduced, occurrences.get(index));
    }
    try {
      return FieldDiff.findDifferencesByIndex(
              conversion.target().shape(), declaredResult, convertDeclaredFields(reduced))
          .stream()
          .map(field -> field.getPathList().subList(0, Math.max(0, field.getPathCount() - 1)))
          .distinct()
          .count();
    } catch (CheckedFunction.ImpurityException e) {
      throw e;
    } catch (RuntimeException fieldIsRequired) {
      return 1;
    }
  }

  private Object convertDeclaredFields(Message message) {
    Object result = conversion.convertForward(message);
    return result instanceof Message converted ? UnknownFields.removeAllFields(converted) : result;
  }

  private static List<Occurrence> listOccurrences(Message message, List<Step> path) {
    List<Occurrence> occurrences = new ArrayList<>();
    message
        .getUnknownFields()
        .asMap()
        .forEach(
            (number, value) -> occurrences.add(new Occurrence(path, new Content(number, value))));
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      List<?> children = UnknownFields.listChildren(message, field);
      for (int index = 0; index < children.size(); index++) {
        List<Step> childPath =
            Stream.concat(path.stream(), Stream.of(new Step(field, index))).toList();
        occurrences.addAll(listOccurrences((Message) children.get(index), childPath));
      }
    }
    return occurrences;
  }

  private static Message removeField(Message root, Occurrence occurrence) {
    int number = occurrence.content().number();
    return editMessage(
        root,
        occurrence.path(),
        builder ->
            builder.setUnknownFields(
                builder.getUnknownFields().toBuilder().clearField(number).build()));
  }

  private static Message removeOwner(Message root, Occurrence occurrence) {
    List<Step> path = occurrence.path();
    Step last = path.get(path.size() - 1);
    return editMessage(
        root,
        path.subList(0, path.size() - 1),
        builder -> {
          if (!last.field().isRepeated()) {
            return builder.clearField(last.field());
          }
          List<?> elements = new ArrayList<>((List<?>) builder.getField(last.field()));
          elements.remove(last.index());
          return builder.setField(last.field(), elements);
        });
  }

  private static Message editMessage(
      Message message, List<Step> path, UnaryOperator<Message.Builder> edit) {
    if (path.isEmpty()) {
      return edit.apply(message.toBuilder()).buildPartial();
    }
    FieldDescriptor field = path.get(0).field();
    int index = path.get(0).index();
    Message child =
        editMessage(
            (Message) UnknownFields.listChildren(message, field).get(index),
            path.subList(1, path.size()),
            edit);
    Message.Builder builder = message.toBuilder();
    return (field.isRepeated()
            ? builder.setRepeatedField(field, index, child)
            : builder.setField(field, child))
        .buildPartial();
  }
}
