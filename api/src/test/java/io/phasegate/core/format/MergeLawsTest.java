package io.phasegate.core.format;

import static io.phasegate.core.format.Upgrade.mapElements;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Checks the four laws of docs/reference/lossy-changes.md on random changes and histories. The
 * system properties {@code seed}, {@code changeCount} and {@code maxListFieldCount} select other
 * and longer runs.
 */
@Tag("slow")
class MergeLawsTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int CHANGE_COUNT = Integer.getInteger("changeCount", 32);

  /** The histories of a change with at most so many fields also run as the elements of a list. */
  private static final int MAX_LIST_FIELD_COUNT = Integer.getInteger("maxListFieldCount", 10);

  /** Exceeds the length from which the merge tests elements on copies of the record. */
  private static final int HISTORY_COUNT = 100;

  private static final ObjectMapper MAPPER = new ObjectMapper();

  @ParameterizedTest
  @EnumSource
  void obeysTheLawsInRandomHistories(RuleModel model, @TempDir Path directory) throws Exception {
    List<RandomChange> changes = new ArrayList<>();
    StringBuilder source = new StringBuilder();
    for (int index = 0; index < CHANGE_COUNT; index++) {
      RandomChange change = new RandomChange(createRandom(2 * index));
      changes.add(change);
      source.append(RandomChange.createSource(change.oldType, "Old" + index));
      source.append(RandomChange.createSource(change.newType, "New" + index));
    }
    List<String> violations = new ArrayList<>();
    try (URLClassLoader loader = GeneratedSources.compileSource(directory, source)) {
      for (int index = 0; index < CHANGE_COUNT; index++) {
        ChangeRun run = new ChangeRun(model, changes.get(index), loader, index, violations);
        List<History> histories =
            IntStream.range(0, HISTORY_COUNT).mapToObj(run::runHistory).toList();
        if (changes.get(index).getFieldCount() <= MAX_LIST_FIELD_COUNT) {
          run.runAsList(histories);
        }
      }
    }

    assertThat(violations).as("violationCount=%d", violations.size()).isEmpty();
  }

  private static Random createRandom(int streamIndex) {
    return new Random(new Random(SEED).nextLong() ^ (streamIndex * 0x9e3779b97f4a7c15L));
  }

  /** Old code puts {@code initial}, new code {@code written}, and old code {@code edited}. */
  private record History(Object initial, Object written, Object edited) {}

  /** A build whose values are trees. */
  private record Build(Format<Object> format, Class<?> type) {
    Envelope putTree(Object tree, FormatState state, Envelope previous) {
      return format.encode(MAPPER.convertValue(tree, type), state, previous);
    }

    Object readTree(Envelope stored) {
      return MAPPER.convertValue(format.decode(stored), Map.class);
    }
  }

  private static final class ChangeRun {
    private final RuleModel model;
    private final RandomChange change;
    private final ClassLoader loader;
    private final int changeIndex;
    private final List<String> violations;
    private final Random random;
    private final Build oldBuild;
    private final Build newBuild;

    ChangeRun(
        RuleModel model,
        RandomChange change,
        ClassLoader loader,
        int changeIndex,
        List<String> violations)
        throws ClassNotFoundException {
      this.model = model;
      this.change = change;
      this.loader = loader;
      this.changeIndex = changeIndex;
      this.violations = violations;
      this.random = createRandom(2 * changeIndex + 1);
      this.oldBuild = createOldBuild(/* isList= */ false);
      this.newBuild = addVersion(oldBuild, /* isList= */ false);
    }

    History runHistory(int index) {
      String key = "key" + index;
      Map<String, Object> initial = RandomChange.editValue(random, change.oldType, null);
      initial.put(change.oldType.key, key);
      Map<String, Object> written = RandomChange.editValue(random, change.newType, null);
      written.put(change.newType.key, key);
      Envelope stored = oldBuild.putTree(initial, States.ONLY_V1, null);
      if (index % 4 == 3) {
        stored = newBuild.putTree(written, States.SWITCHED, stored);
        stored = newBuild.format().convert(stored, States.EXPANDED);
      } else {
        stored = newBuild.putTree(written, States.ONLY_V1, stored);
      }
      checkEqual(index, "new code reads its write", written, newBuild.readTree(stored));

      Object before = oldBuild.readTree(stored);
      Map<String, Object> edited = RandomChange.editValue(random, change.oldType, before);
      edited.put(change.oldType.key, key);
      stored = oldBuild.putTree(edited, States.ONLY_V1, stored);
      checkEqual(index, "old code reads its write", edited, oldBuild.readTree(stored));

      Object read = newBuild.readTree(stored);
      checkMerge(index, written, before, edited, read);
      Envelope migrated = newBuild.format().convert(stored, States.SWITCHED);
      checkEqual(index, "a migration keeps the merged value", read, newBuild.readTree(migrated));
      checkEqual(
          index,
          "a rollback keeps the edit",
          edited,
          oldBuild.readTree(newBuild.format().convert(migrated, States.EXPANDED)));
      return new History(initial, written, edited);
    }

    void runAsList(List<History> histories) throws ClassNotFoundException {
      Build oldLists = createOldBuild(/* isList= */ true);
      Build newLists = addVersion(oldLists, /* isList= */ true);
      List<?> read = readAfterEdits(oldLists, newLists, histories);
      // With hashes, either of two old fields that exclude each other may stay in the payload.
      for (int index = 0; model == RuleModel.PLAIN && index < histories.size(); index++) {
        Object alone = readAfterEdits(oldLists, newLists, List.of(histories.get(index))).get(0);
        checkEqual(index, "a list merges like its element", alone, read.get(index));
      }
    }

    private List<?> readAfterEdits(Build oldLists, Build newLists, List<History> histories) {
      Object initial = wrapItems(mapElements(histories, History::initial));
      Object written = wrapItems(mapElements(histories, History::written));
      Object edited = wrapItems(mapElements(histories, History::edited));
      Envelope stored = oldLists.putTree(initial, States.ONLY_V1, null);
      stored = newLists.putTree(written, States.ONLY_V1, stored);
      checkEqual(0, "new code reads its list", written, newLists.readTree(stored));
      List<?> before = getItems(oldLists.readTree(stored));
      List<?> read = getItems(newLists.readTree(oldLists.putTree(edited, States.ONLY_V1, stored)));
      for (int index = 0; index < histories.size(); index++) {
        History history = histories.get(index);
        checkMerge(index, history.written(), before.get(index), history.edited(), read.get(index));
      }
      return read;
    }

    private Build createOldBuild(boolean isList) throws ClassNotFoundException {
      Class<?> type = loadType("Old", isList);
      return new Build(Format.define("record", 1, createCodec(type, change.oldType, isList)), type);
    }

    private Build addVersion(Build old, boolean isList) throws ClassNotFoundException {
      Class<?> type = loadType("New", isList);
      return new Build(
          old.format()
              .addVersion(
                  2,
                  createCodec(type, change.newType, isList),
                  createConverter(type, isList, tree -> model.convertUp(change.rules, tree)),
                  createConverter(
                      old.type(), isList, tree -> model.convertDown(change.rules, tree))),
          type);
    }

    private Class<?> loadType(String prefix, boolean isList) throws ClassNotFoundException {
      return loader.loadClass(prefix + changeIndex + (isList ? "List" : ""));
    }

    private void checkMerge(int index, Object written, Object before, Object edited, Object read) {
      model
          .listViolations(change.rules, written, before, edited, read)
          .forEach(violation -> addViolation(index, violation));
    }

    private void checkEqual(int index, String law, Object expected, Object actual) {
      if (!expected.equals(actual)) {
        addViolation(index, "%s:%n expected=%s%n actual=%s".formatted(law, expected, actual));
      }
    }

    private void addViolation(int index, String violation) {
      violations.add(
          "seed=%d change=%d history=%d %s%n".formatted(SEED, changeIndex, index, violation));
    }
  }

  @SuppressWarnings("unchecked") // The codec gets only values of its class.
  private static JsonCodec<Object> createCodec(
      Class<?> generated, RandomChange.Type type, boolean isList) {
    JsonCodec<Object> codec = JsonCodec.of((Class<Object>) generated);
    return isList
        ? RandomChange.addListKeys(codec.withListKey("items", type.key), type, "items[].")
        : RandomChange.addListKeys(codec, type, "");
  }

  private static UnaryOperator<Object> createConverter(
      Class<?> resultType, boolean isList, UnaryOperator<Object> convertTree) {
    return value -> {
      Object tree = MAPPER.convertValue(value, Map.class);
      return MAPPER.convertValue(
          isList
              ? wrapItems(mapElements(getItems(tree), convertTree::apply))
              : convertTree.apply(tree),
          resultType);
    };
  }

  private static Object wrapItems(List<?> items) {
    return Map.of("items", items);
  }

  private static List<?> getItems(Object tree) {
    return (List<?>) RuleModel.getField(tree, "items");
  }
}
