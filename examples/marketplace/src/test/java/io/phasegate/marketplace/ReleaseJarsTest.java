package io.phasegate.marketplace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.phasegate.harness.application.ReleaseLoader;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordSeed;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleaseJarsTest {
  /** Provides the libraries but none of this module's classes, so a jar must be complete. */
  private static final ClassLoader LIBRARIES =
      new ClassLoader(ReleaseJarsTest.class.getClassLoader()) {
        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
          if (name.startsWith(ReleaseJarsTest.class.getPackageName())) {
            throw new ClassNotFoundException(name);
          }
          return super.loadClass(name, resolve);
        }
      };

  @ParameterizedTest
  @CsvSource({
    "v1, ListingV1, [vV][23]",
    "v2, ListingV2, [vV][13]",
    "v2-v3, ListingV3, [vV]1",
    "v3, ListingV3, (Listing|Order)V[12]|LoginV1",
    "protobuf-v1, ProtobufListingV1, [vV]2",
    "protobuf-v2, ProtobufListingV2, [vV]1"
  })
  void containsNoClassOfAnotherVersion(
      String release, String expectedClass, String forbiddenPattern) throws IOException {
    try (JarFile jar = new JarFile(getJar(release).toFile())) {
      assertThat(jar.stream().map(JarEntry::getName))
          .anyMatch(name -> name.endsWith("/" + expectedClass + ".class"))
          .allSatisfy(name -> assertThat(name).doesNotContainPattern(forbiddenPattern));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "v1, v1-v2, v2, 2",
    "v2, v2-v3, v3, 3",
    "v1, v1-v2-v3, v3, 3",
    "protobuf-v1, protobuf-v1-v2, protobuf-v2, 2"
  })
  void convertsOldRecordsToWhatTheNewReleaseGenerates(
      String oldRelease, String convertingRelease, String newRelease, int version)
      throws IOException {
    Map<String, Dataset<?>> oldDatasets = loadDatasets(oldRelease);
    Map<String, Dataset<?>> convertingDatasets = loadDatasets(convertingRelease);
    Map<String, Dataset<?>> newDatasets = loadDatasets(newRelease);
    newDatasets.keySet().retainAll(oldDatasets.keySet());
    assertThat(newDatasets.get("listings").format().getVersions()).containsExactly(version);

    newDatasets.forEach(
        (name, dataset) -> {
          Envelope converted =
              convertingDatasets
                  .get(name)
                  .format()
                  .convert(encodeRecord(oldDatasets.get(name), 7), createState(dataset));
          assertThat(dataset.format().decode(converted))
              .isEqualTo(dataset.model().createValue(createSeed(7)));
        });
  }

  @ParameterizedTest
  @CsvSource({"listings", "logins", "orders"})
  void generatesMedianOf200BytesWithTailTo64KiB(String name) throws IOException {
    Dataset<?> dataset = loadDatasets("v1").get(name);
    int[] sizes =
        IntStream.range(10_000_000, 10_200_000)
            .map(key -> encodeRecord(dataset, key).getPayload().size())
            .sorted()
            .toArray();
    assertThat(sizes[sizes.length / 2]).isBetween(198, 202);
    assertThat(IntStream.of(sizes).average().orElseThrow()).isBetween(240.0, 260.0);
    assertThat(sizes[sizes.length - 1]).isCloseTo(65_536, within(10));
  }

  private static <T> Envelope encodeRecord(Dataset<T> dataset, long key) {
    return dataset
        .format()
        .encode(dataset.model().createValue(createSeed(key)), createState(dataset), null);
  }

  private static RecordSeed createSeed(long key) {
    return new RecordSeed(key, new long[] {WriteIds.BULK_LOAD, 0, 0, 0}, 200, 65_536);
  }

  private static FormatState createState(Dataset<?> dataset) {
    int version = dataset.format().getNewestVersion();
    return FormatState.newBuilder().addLiveVersions(version).setWriteVersion(version).build();
  }

  private static Map<String, Dataset<?>> loadDatasets(String release) throws IOException {
    Map<String, Dataset<?>> datasets = new HashMap<>();
    ReleaseLoader.loadRelease(getJar(release), LIBRARIES)
        .createDatasets(Map.of())
        .forEach(dataset -> datasets.put(dataset.name(), dataset));
    return datasets;
  }

  private static Path getJar(String release) {
    return Path.of("target", "releases", release + ".jar");
  }
}
