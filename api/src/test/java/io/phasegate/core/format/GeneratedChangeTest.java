package io.phasegate.core.format;

import static io.phasegate.core.format.Upgrade.mapElements;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.format.GeneratedOrderType.Line;
import io.phasegate.core.format.GeneratedOrderType.Mapping;
import io.phasegate.core.format.GeneratedOrderType.Model;
import io.phasegate.core.format.GeneratedOrderType.Photo;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.lang.reflect.Constructor;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * On generated types: a read returns what was written, the old build's write of what it read
 * changes nothing, and an edit keeps each hidden field whose restoration would not undo it.
 */
class GeneratedChangeTest {
  private static final int TYPE_COUNT = Integer.getInteger("typeCount", 16);
  private static final List<Integer> ELEMENT_COUNTS = List.of(1, 2, 3, 9, 12, 80);

  @Test
  void keepsEveryFieldThatNoEditContradicts(@TempDir Path directory) throws Exception {
    StringBuilder source = new StringBuilder(GeneratedOrderType.PREAMBLE);
    Random typeRandom = new Random(1);
    for (int index = 0; index < TYPE_COUNT; index++) {
      source.append(GeneratedOrderType.createSource("Old" + index, 1, index % 4, typeRandom));
      source.append(GeneratedOrderType.createSource("New" + index, 2, index % 4, typeRandom));
    }
    try (URLClassLoader loader = GeneratedSources.compileSource(directory, source)) {
      for (int index = 0; index < TYPE_COUNT; index++) {
        new History(loader, index).runHistory();
      }
    }
  }

  private static final class History {
    private final int index;
    private final Random random;
    private final Mapping oldMapping;
    private final Mapping newMapping;
    private final boolean showsLastPhoto;
    private final Upgrade<Object, Object> upgrade;
    private long nextNumber = 1000;

    History(ClassLoader loader, int index) throws ReflectiveOperationException {
      this.index = index;
      random = new Random(index * 7919L);
      showsLastPhoto = index / 4 % 2 == 0;
      oldMapping = createMapping(loader, "Old" + index);
      newMapping = createMapping(loader, "New" + index);
      String keyField = index % 4 < 2 ? "number" : "key";
      JsonCodec<Object> oldCodec = createCodec(loader, "Old" + index);
      upgrade =
          Upgrade.of(
              index / 8 % 2 == 0 ? oldCodec : oldCodec.withListKey("lines", keyField),
              createCodec(loader, "New" + index)
                  .withListKey("lines", keyField)
                  .withListKey("photos", "url"),
              old -> newMapping.createValue(convertUp(oldMapping.readValue(old))),
              value -> oldMapping.createValue(convertDown(newMapping.readValue(value))));
    }

    void runHistory() {
      Format<Object> oldBuild = upgrade.oldBuild();
      Format<Object> newBuild = upgrade.newBuild();
      Envelope stored = null;
      for (int round = 0; round < 3; round++) {
        Model expected = createModel();
        FormatState state = random.nextBoolean() ? States.EXPANDED : States.SWITCHED;
        stored = newBuild.encode(newMapping.createValue(expected), state, stored);
        checkRead("write", stored, expected);
        stored = newBuild.convert(stored, States.ONLY_V1);
        stored = oldBuild.encode(oldBuild.decode(stored), States.ONLY_V1, stored);
        checkRead("rewrite", stored, expected);
        for (int step = 0; step < 3; step++) {
          expected = editModel(expected);
          Object edited = oldMapping.createValue(recomputeTotal(convertDown(expected)));
          stored = oldBuild.encode(edited, States.ONLY_V1, stored);
          checkRead("edit", stored, expected);
          Envelope migrated = newBuild.convert(stored, States.SWITCHED);
          assertThat(oldBuild.decode(newBuild.convert(migrated, States.EXPANDED)))
              .isEqualTo(edited);
          checkRead("contract", newBuild.convert(migrated, States.CONTRACTED), expected);
        }
      }
    }

    private void checkRead(String step, Envelope stored, Model expected) {
      assertThat(newMapping.readValue(upgrade.newBuild().decode(stored)))
          .as("typeIndex=%d after step=%s", index, step)
          .isEqualTo(expected);
    }

    private Model createModel() {
      List<Line> lines =
          Stream.generate(
                  () ->
                      new Line(
                          nextNumber++,
                          1 + random.nextInt(4),
                          random.nextInt(10_000),
                          "note " + random.nextInt()))
              .limit(GeneratedJsonType.pickElement(random, ELEMENT_COUNTS))
              .toList();
      List<Photo> photos =
          Stream.generate(() -> new Photo("url-" + nextNumber++, "caption " + random.nextInt()))
              .limit(GeneratedJsonType.pickElement(random, ELEMENT_COUNTS))
              .toList();
      return new Model("title", random.nextInt(10_000), 0, lines, photos);
    }

    /** Returns what the new build must read after edits that the old build can make. */
    private Model editModel(Model model) {
      List<Line> lines = new ArrayList<>();
      int interval = random.nextBoolean() ? 6 : 40;
      for (Line line : model.lines()) {
        switch (random.nextInt(interval)) {
          case 0 ->
              lines.add(new Line(line.number(), line.quantity() + 1, line.amount(), line.note()));
          case 1 ->
              lines.add(
                  new Line(line.number(), line.quantity(), raisePrice(line.amount()), line.note()));
          case 2 -> lines.add(new Line(nextNumber++, line.quantity(), 500, ""));
          case 3 -> {}
          default -> lines.add(line);
        }
      }
      if (random.nextInt(4) == 0) {
        Collections.shuffle(lines, random);
      }
      return new Model(
          random.nextBoolean() ? model.title() : "title " + random.nextInt(),
          random.nextBoolean() ? model.amount() : raisePrice(model.amount()),
          0,
          lines,
          model.photos());
    }

    private static long raisePrice(long cents) {
      return (cents / 100 + 1) * 100;
    }

    private static Model convertUp(Model old) {
      return new Model(
          old.title(),
          old.amount() * 100,
          0,
          mapElements(
              old.lines(),
              line -> new Line(line.number(), line.quantity(), line.amount() * 100, "")),
          old.photos());
    }

    private Model convertDown(Model model) {
      return new Model(
          model.title(),
          model.amount() / 100,
          recomputeTotal(model).total() / 100,
          mapElements(
              model.lines(),
              line -> new Line(line.number(), line.quantity(), line.amount() / 100, "")),
          List.of(model.photos().get(showsLastPhoto ? model.photos().size() - 1 : 0)));
    }

    private static Model recomputeTotal(Model model) {
      long total = model.lines().stream().mapToLong(line -> line.quantity() * line.amount()).sum();
      return new Model(model.title(), model.amount(), total, model.lines(), model.photos());
    }

    private static Mapping createMapping(ClassLoader loader, String name)
        throws ReflectiveOperationException {
      Constructor<?> constructor = loader.loadClass(name).getDeclaredConstructor();
      constructor.setAccessible(true);
      return (Mapping) constructor.newInstance();
    }

    @SuppressWarnings("unchecked")
    private static JsonCodec<Object> createCodec(ClassLoader loader, String name)
        throws ClassNotFoundException {
      return JsonCodec.of((Class<Object>) loader.loadClass(name + "$Order"));
    }
  }
}
