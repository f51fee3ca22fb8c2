package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValueTexts;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.internal.protocol.SourceDependency;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the residual fields of one record whose whole text the older version shows, such as the
 * parts of a split name. It appends a marker to each text, and follows the markers through both
 * converters, so a hidden field that merely equals a visible one is no copy.
 */
final class TextCopies {
  private static final Pattern MARKER = Pattern.compile("Zq(\\d{1,9})qZ");
  private static final int MAX_PREFIX_LENGTH = 256;

  private final Conversion down;
  private final Object roundTripped;
  private final List<TextField> textFields = new ArrayList<>();
  private final Map<List<String>, List<TextField>> emptyFieldsByParent = new HashMap<>();

  /** Both texts are empty if the field is null. */
  private record TextField(ResidualField field, Shape shape, String text, String roundTripText) {}

  /** A text of the payload, and the residual fields from which it is composed. */
  private record Group(String text, List<TextField> fields) {}

  private TextCopies(Conversion down, Object roundTripped) {
    this.down = down;
    this.roundTripped = roundTripped;
  }

  static List<SourceDependency> findDependencies(Conversion down, Conversion.Loss loss)
      throws IOException {
    TextCopies copies = new TextCopies(down, loss.roundTripped());
    ValueNode original = new ValueNode(down.source().shape(), loss.sourceValue());
    ValueNode roundTrip = new ValueNode(down.source().shape(), loss.roundTripped());
    for (ResidualField field : loss.fields()) {
      copies.addField(
          field, original.findNode(field.getPathList()), roundTrip.findNode(field.getPathList()));
    }
    // The up converter must have put a visible text into some field that then differs.
    return copies.textFields.stream().allMatch(field -> field.roundTripText().isEmpty())
        ? List.of()
        : copies.traceMarkers(loss);
  }

  private void addField(
      ResidualField field, @Nullable ValueNode original, @Nullable ValueNode roundTrip) {
    ValueNode node = original == null ? roundTrip : original;
    if (node != null && node.getValue() instanceof String) {
      TextField added =
          new TextField(field, node.getShape(), getText(original), getText(roundTrip));
      textFields.add(added);
      if (added.text().isEmpty()) {
        emptyFieldsByParent
            .computeIfAbsent(getParentPath(field), unused -> new ArrayList<>())
            .add(added);
      }
    }
  }

  private static List<String> getParentPath(ResidualField field) {
    return field.getPathList().subList(0, Math.max(0, field.getPathCount() - 1));
  }

  /** Protobuf would replace an unpaired surrogate, and the result would occur in no payload. */
  private static String getStorablePrefix(String text) {
    return text.codePoints()
        .limit(MAX_PREFIX_LENGTH)
        .takeWhile(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static String getText(@Nullable ValueNode node) {
    return node != null && node.getValue() instanceof String text ? text : "";
  }

  private List<SourceDependency> traceMarkers(Conversion.Loss loss) throws IOException {
    List<ResidualField> markedFields = new ArrayList<>();
    for (int index = 0; index < textFields.size(); index++) {
      TextField field = textFields.get(index);
      if (!field.text().isEmpty()) {
        ByteString markedText = field.shape().codec().encode(appendMarker(field, index));
        markedFields.add(field.field().toBuilder().setValue(markedText).build());
      }
    }
    if (markedFields.isEmpty()) {
      return List.of();
    }
    Object markedPayload = convertPatched(loss.sourceValue(), markedFields);
    List<String> markedTexts =
        listPayloadTexts(markedPayload).stream().filter(MARKER.asPredicate()).distinct().toList();
    if (markedTexts.isEmpty()) {
      return List.of();
    }
    // A text that the up converter ignores is derived, and old code may recompute it.
    Set<Integer> returnedIndexes = new HashSet<>();
    ValueTexts.listTexts(down.source().shape(), down.convertBackward(markedPayload))
        .forEach(text -> returnedIndexes.addAll(listMarkedIndexes(text)));
    Set<String> payloadTexts = new HashSet<>(listPayloadTexts(loss.targetValue()));
    List<Group> groups = new ArrayList<>();
    for (String markedText : markedTexts) {
      List<Integer> indexes = listMarkedIndexes(markedText);
      String text = MARKER.matcher(markedText).replaceAll("");
      if (payloadTexts.contains(text)
          && returnedIndexes.containsAll(indexes)
          && indexes.stream()
              .allMatch(index -> markedText.contains(appendMarker(textFields.get(index), index)))) {
        groups.add(createGroup(text, indexes));
      }
    }
    return listDependencies(
        down.backward().merge == null ? groups : listDiscardedGroups(groups, loss));
  }

  /** Omits the texts that a merge function uses after their erasure. Elements share one trial. */
  private List<Group> listDiscardedGroups(List<Group> groups, Conversion.Loss loss) {
    Map<List<String>, List<Group>> groupsByName = new LinkedHashMap<>();
    for (Group group : groups) {
      ResidualField first = group.fields().get(0).field();
      List<String> name =
          first.getPathList().subList(getParentPath(first).size(), first.getPathCount());
      groupsByName.computeIfAbsent(name, unused -> new ArrayList<>()).add(group);
    }
    // If an empty text is invalid, old code can only replace it.
    return groupsByName.values().stream()
        .filter(
            batch ->
                !Trial.runOrElse(() -> isUsedAfterReplacement(batch, "deleted", loss), true)
                    && !Trial.runOrElse(() -> isUsedAfterReplacement(batch, "", loss), false))
        .flatMap(List::stream)
        .toList();
  }

  private boolean isUsedAfterReplacement(
      List<Group> groups, String replacement, Conversion.Loss loss) throws IOException {
    Map<List<String>, ResidualField> changes = new LinkedHashMap<>();
    for (Group group : groups) {
      for (TextField field : group.fields()) {
        if (!field.text().isEmpty()) {
          changes.put(
              field.field().getPathList(),
              field.field().toBuilder()
                  .setValue(field.shape().codec().encode(replacement))
                  .build());
        }
      }
    }
    return down.reverse()
        .isUsedByMergeFunction(
            convertPatched(loss.sourceValue(), List.copyOf(changes.values())),
            loss.fields(),
            field -> changes.containsKey(field.getPathList()));
  }

  /** Includes the empty fields that the up converter fills from {@code text}. */
  private Group createGroup(String text, List<Integer> indexes) {
    List<TextField> fields = new ArrayList<>(indexes.stream().map(textFields::get).toList());
    emptyFieldsByParent.getOrDefault(getParentPath(fields.get(0).field()), List.of()).stream()
        .filter(field -> text.contains(field.roundTripText()))
        .forEach(fields::add);
    return new Group(text, fields);
  }

  /** Omits a group whose text also depends on another residual field, such as on an initial. */
  private List<SourceDependency> listDependencies(List<Group> groups) throws IOException {
    List<ResidualField> fields =
        groups.stream()
            .flatMap(group -> group.fields().stream())
            .map(TextField::field)
            .distinct()
            .toList();
    if (fields.isEmpty()) {
      return List.of();
    }
    Set<String> composedTexts =
        new HashSet<>(listPayloadTexts(convertPatched(roundTripped, fields)));
    List<SourceDependency> dependencies = new ArrayList<>();
    for (int index = 0; index < groups.size(); index++) {
      if (composedTexts.contains(groups.get(index).text())) {
        for (TextField field : groups.get(index).fields()) {
          dependencies.add(
              SourceDependency.newBuilder()
                  .addAllPath(field.field().getPathList())
                  .setText(getStorablePrefix(field.text()))
                  .setGroup(index)
                  .build());
        }
      }
    }
    return dependencies;
  }

  private Object convertPatched(Object value, List<ResidualField> fields) throws IOException {
    return down.convertForward(FieldPatch.applyFields(down.source().shape(), value, fields));
  }

  private List<String> listPayloadTexts(Object payload) {
    return ValueTexts.listTexts(down.target().shape(), payload);
  }

  private static String appendMarker(TextField field, int index) {
    return field.text() + "Zq" + index + "qZ";
  }

  private static List<Integer> listMarkedIndexes(String text) {
    return MARKER.matcher(text).results().map(match -> Integer.valueOf(match.group(1))).toList();
  }
}
