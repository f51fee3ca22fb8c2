package io.phasegate.store.table;

import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the three data directories in {@code layout-1.zip}, which version 0.1.0 wrote. It loaded
 * 400 rows, deleted key-7, updated key-300 to version 2 and converted one batch.
 */
class LayoutUpgradeTest extends SimulatedTableFixture {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAndConvertsEveryRowOfLayoutVersion1(boolean replaysLog, @TempDir Path directory)
      throws IOException {
    extractFiles(directory, replaysLog ? "/raft/" : "/");
    table = SimulatedTable.startOnRocksDb(directory);
    assertPayloads();
    assertThat(countRecords()).containsOnlyKeys(1, 2);

    prepareConversions(2, 2).forEach(request -> awaitResult(table.driver.convertRecords(request)));

    assertThat(countRecords()).isEqualTo(Map.of(2, 399L));
    assertPayloads();
  }

  private void assertPayloads() {
    Map<String, String> changedPayloads = Map.of("key-7", "", "key-300", "updated");
    for (String key : createKeys(400)) {
      assertThat(
              awaitResult(table.driver.getRow(createGet(2, key).build()))
                  .getEnvelope()
                  .getPayload()
                  .toStringUtf8())
          .as(key)
          .isEqualTo(changedPayloads.getOrDefault(key, "1".repeat(200)));
    }
  }

  private static void extractFiles(Path directory, String namePart) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(LayoutUpgradeTest.class.getResourceAsStream("/layout-1.zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (!entry.isDirectory() && entry.getName().contains(namePart)) {
          Path file = directory.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(archive, file);
        }
      }
    }
  }
}
