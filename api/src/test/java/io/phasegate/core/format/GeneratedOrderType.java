package io.phasegate.core.format;

import static io.phasegate.core.format.GeneratedJsonType.pickElement;

import java.util.List;
import java.util.Random;

/** The source of a class that stores a {@link Model}, with a random key and annotations. */
public final class GeneratedOrderType {
  static final String PREAMBLE =
      """
      import com.fasterxml.jackson.annotation.*;
      import com.fasterxml.jackson.databind.annotation.*;
      import io.phasegate.core.format.GeneratedOrderType.*;
      import java.util.*;
      """;

  /** Version 1 has dollars, a total and one photo. Version 2 has cents, notes and all photos. */
  public record Model(
      String title, long amount, long total, List<Line> lines, List<Photo> photos) {}

  /** An element of an order. */
  public record Line(long number, int quantity, long amount, String note) {}

  /** An element of a list of which version 1 shows one URL. */
  public record Photo(String url, String caption) {}

  /** Converts between a model and a value of the generated class. */
  public interface Mapping {
    Object createValue(Model model);

    Model readValue(Object value);
  }

  private GeneratedOrderType() {}

  /** The key styles are a number, a string, and a property that is computed from either. */
  static String createSource(String name, int version, int keyStyle, Random random) {
    boolean isNew = version == 2;
    boolean hasTextNumber = keyStyle % 2 == 1;
    String source =
        """
        class $name implements Mapping {
          $lineAnnotation
          record Item($numberAnnotation $numberType number, int quantity, $amountAnnotation long amount $noteField) {
            $keyGetter
          }
          $orderAnnotation
          record Order(String title, long amount, $listAnnotation List<Item> lines, $orderFields) {}
          public Object createValue(Model model) {
            return new Order(model.title(), model.amount(),
                model.lines().stream().map(line -> new Item($createNumber, line.quantity(), line.amount() $noteArgument)).toList(),
                $orderArguments);
          }
          public Model readValue(Object value) {
            Order order = (Order) value;
            return new Model(order.title(), order.amount(), $readTotal,
                order.lines().stream().map(item -> new Line($readNumber, item.quantity(), item.amount(), $readNote)).toList(),
                $readPhotos);
          }
        }
        """;
    String asString = "@JsonFormat(shape = JsonFormat.Shape.STRING)";
    return source
        .replace("$name", name)
        .replace(
            "$lineAnnotation",
            pickElement(
                random,
                List.of(
                    "",
                    "",
                    "@JsonInclude(JsonInclude.Include.NON_NULL)",
                    "@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)",
                    "@JsonPropertyOrder(alphabetic = true)")))
        .replace("$numberAnnotation", pickElement(random, List.of("", "", asString)))
        .replace("$amountAnnotation", pickElement(random, List.of("", "", asString)))
        .replace(
            "$orderAnnotation",
            pickElement(random, List.of("", "@JsonInclude(JsonInclude.Include.NON_NULL)")))
        .replace(
            "$listAnnotation",
            pickElement(
                random,
                List.of(
                    "",
                    "",
                    "@JsonDeserialize(as = ArrayList.class)",
                    "@JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)")))
        .replace("$numberType", hasTextNumber ? "String" : "long")
        .replace(
            "$keyGetter", keyStyle < 2 ? "" : "public String getKey() { return \"k/\" + number; }")
        .replace("$createNumber", hasTextNumber ? "\"\" + line.number()" : "line.number()")
        .replace("$readNumber", hasTextNumber ? "Long.parseLong(item.number())" : "item.number()")
        .replace("$noteField", isNew ? ", String note" : "")
        .replace("$noteArgument", isNew ? ", line.note()" : "")
        .replace("$readNote", isNew ? "item.note()" : "\"\"")
        .replace("$orderFields", isNew ? "List<Photo> photos" : "long total, String photoUrl")
        .replace(
            "$orderArguments",
            isNew ? "model.photos()" : "model.total(), model.photos().get(0).url()")
        .replace("$readTotal", isNew ? "0" : "order.total()")
        .replace(
            "$readPhotos", isNew ? "order.photos()" : "List.of(new Photo(order.photoUrl(), \"\"))");
  }
}
