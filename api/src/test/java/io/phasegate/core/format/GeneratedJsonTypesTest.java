package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.format.json.JsonTrees;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each generated type is refused with a reason, or keeps every field in every history. */
class GeneratedJsonTypesTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int TYPE_COUNT = Integer.getInteger("typeCount", 60);
  private static final JsonTrees TREES = new JsonTrees(new JsonFactory());
  private static final List<GeneratedJsonType> TYPES = new ArrayList<>();

  /** No seed reproduces the order of a HashSet of beans. */
  private static final SimpleModule ORDERED_SETS =
      new SimpleModule().addAbstractTypeMapping(Set.class, LinkedHashSet.class);

  private static final List<ObjectMapper> MAPPERS =
      List.of(
          JsonCodec.DEFAULT_MAPPER,
          JsonMapper.builder().addModule(ORDERED_SETS).build(),
          JsonMapper.builder()
              .addModule(ORDERED_SETS)
              .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .enable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
              .enable(SerializationFeature.INDENT_OUTPUT)
              .defaultPropertyInclusion(
                  JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null))
              .build());
  private static URLClassLoader loader;

  @BeforeAll
  static void compileTypes(@TempDir Path directory) throws IOException {
    StringBuilder source = new StringBuilder(GeneratedJsonType.PREAMBLE);
    for (int index = 0; index < TYPE_COUNT; index++) {
      TYPES.add(new GeneratedJsonType("Type" + index, createRandom(index)));
      source.append(describeSource(index));
    }
    Path file = Files.writeString(directory.resolve("Types.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", file.toString()))
        .isZero();
    loader = new URLClassLoader(new URL[] {directory.toUri().toURL()});
  }

  @AfterAll
  static void closeLoader() throws IOException {
    loader.close();
  }

  @Test
  void keepsEveryFieldOfEveryAcceptedType() {
    checkAcceptedTypes(GeneratedHistory::runHistory);
  }

  @Test
  void restoresOrRefusesEveryLegacyPayload() {
    AtomicInteger restoredCount = new AtomicInteger();
    AtomicInteger refusedCount = new AtomicInteger();
    checkAcceptedTypes(
        (history, random) -> {
          for (int index = 0; index < 20; index++) {
            try {
              (convertLegacyPayload(history, random) ? restoredCount : refusedCount)
                  .incrementAndGet();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        });
    assertThat(restoredCount).hasValueGreaterThan(TYPE_COUNT);
    assertThat(refusedCount).hasValueGreaterThan(TYPE_COUNT);
  }

  /** Returns false if the migration refuses the payload. Otherwise the rollback must restore it. */
  private static boolean convertLegacyPayload(JsonHistory history, Random random)
      throws IOException {
    Upgrade<Object, Object> upgrade = history.getUpgrade();
    Envelope written =
        upgrade.oldBuild().encode(history.editModel(1, random), States.ONLY_V1, null);
    Object legacy = TREES.decode(written.getPayload());
    mutateTree(legacy, random);
    Envelope migrated;
    try {
      migrated =
          upgrade
              .newBuild()
              .convert(
                  written.toBuilder().setPayload(TREES.encode(legacy)).build(), States.SWITCHED);
    } catch (PhasegateException e) {
      assertThat(e).hasMessageContaining("CONVERSION_FAILED");
      return false;
    }
    assertThat(TREES.decode(upgrade.newBuild().convert(migrated, States.EXPANDED).getPayload()))
        .isEqualTo(legacy);
    return true;
  }

  @SuppressWarnings("unchecked")
  private static void mutateTree(Object node, Random random) {
    if (node instanceof List<?> elements) {
      elements.forEach(element -> mutateTree(element, random));
    } else if (node instanceof Map<?, ?> map && !map.isEmpty()) {
      Map<String, Object> properties = (Map<String, Object>) map;
      String name = GeneratedJsonType.pickElement(random, List.copyOf(properties.keySet()));
      switch (random.nextInt(8)) {
        case 0 -> properties.remove(name);
        case 1 -> properties.put(name, JsonTrees.Null.INSTANCE);
        case 2 -> properties.put("undeclared", true);
        case 3 -> properties.put(name, new JsonTrees.NumberText("1.123456789012345678"));
        case 4 -> properties.put(name, new JsonTrees.NumberText("7"));
        default -> mutateTree(properties.get(name), random);
      }
    }
  }

  private static void checkAcceptedTypes(BiConsumer<JsonHistory, Random> check) {
    int acceptedCount = 0;
    for (int index = 0; index < TYPE_COUNT; index++) {
      try {
        JsonHistory history;
        try {
          history =
              new JsonHistory(TYPES.get(index), MAPPERS.get((FIRST_SEED + index) % MAPPERS.size()));
        } catch (PhasegateException refusal) {
          assertThat(refusal).hasMessageContainingAll("INVALID_ARGUMENT", "cannot decode", "empty");
          continue;
        }
        check.accept(history, createRandom(index));
        acceptedCount++;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "seed=" + (FIRST_SEED + index) + ": " + e + "\n" + describeSource(index), e);
      }
    }
    assertThat(acceptedCount).isGreaterThan(TYPE_COUNT / 2);
  }

  private static Random createRandom(int index) {
    return new Random(new Random(FIRST_SEED + index).nextLong());
  }

  private static String describeSource(int index) {
    StringBuilder source = new StringBuilder();
    TYPES.get(index).appendSource(1, source);
    TYPES.get(index).appendSource(2, source);
    return source.toString();
  }

  private static final class JsonHistory implements GeneratedHistory {
    private final GeneratedJsonType type;
    private final Upgrade<Object, Object> upgrade;
    private final Map<String, Object> model = new HashMap<>();
    private final AtomicInteger counter = new AtomicInteger();

    JsonHistory(GeneratedJsonType type, ObjectMapper mapper) {
      this.type = type;
      upgrade =
          Upgrade.of(
              createCodec(1, mapper),
              createCodec(2, mapper),
              old -> type.createValue(type.extractModel(old, 1), 2, loader),
              value -> type.createValue(type.extractModel(value, 2), 1, loader));
    }

    @Override
    public Upgrade<Object, Object> getUpgrade() {
      return upgrade;
    }

    @Override
    public Object editModel(int version, Random random) {
      type.editModel(model, version, random, counter);
      return type.createValue(model, version, loader);
    }

    @Override
    public void checkValue(int version, Object actual) {
      assertThat(type.extractModel(actual, version))
          .isEqualTo(type.extractModel(type.createValue(model, version, loader), version));
    }

    @SuppressWarnings("unchecked")
    private Codec<Object> createCodec(int version, ObjectMapper mapper) {
      Class<?> rootClass = GeneratedJsonType.loadClass(type.getDeclaredName(version), loader);
      return (Codec<Object>) type.addListKeys(JsonCodec.of(rootClass, mapper), version, "");
    }
  }
}
