package io.phasegate.rpc.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
  private static final String VALID =
      """
      coordinator:
        sessionTimeout: 90s
        nodes:
          - {id: c1, address: "127.0.0.1:7001"}
      table:
        shards: 6
        nodes:
          - {id: t1, address: "127.0.0.1:7011"}
          - {id: t2, address: "127.0.0.1:7012"}
          - {id: t3, address: "127.0.0.1:7013"}
      """;

  @TempDir Path directory;

  @Test
  void resolvesDefaultsAndSurvivesSaving() throws IOException {
    ClusterConfig cluster = loadText(VALID);
    assertThat(cluster.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(cluster.coordinator().sessionTimeout()).isEqualTo(Duration.ofSeconds(90));
    assertThat(
            IntStream.range(0, 6)
                .mapToObj(
                    shard -> cluster.getStore(StoreKind.TABLE).getReplicas(shard).get(0).id()))
        .containsExactly("t1", "t2", "t3", "t1", "t2", "t3");
    ClusterFile.save(directory.resolve("saved.yaml"), cluster);
    assertThat(ClusterFile.load(directory.resolve("saved.yaml"))).isEqualTo(cluster);
  }

  @Test
  void readsFileAsEditorsSaveIt() throws IOException {
    ClusterConfig expected = loadText(VALID);
    assertThat(loadText("\uFEFF" + VALID.replace("\n", "  \r\n").replace("90s", "1.5 Minutes")))
        .isEqualTo(expected);
    assertThat(
            ClusterFile.load(
                Files.writeString(directory.resolve("utf16.yaml"), VALID, StandardCharsets.UTF_16)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      shards: 6      | shard: 6       | table.shard: unknown setting
      shards: 6      | shards: many   | table.shards: value="many"
      shards: 6      | shards: 0      | table.shards=0
      shards: 6      | shards: 012    | line 6: value=012 is octal
      shards: 6      | options: [a]   | table.options: expected settings
      id: t2         | id: *other     | alias=*other is not supported
      sessionTimeout | hookCommand    | coordinator.hookCommand: expected a list
      shards: 6      | replicas: 5    | fewer than replicas=5
      90s            | 90             | coordinator.sessionTimeout: duration="90"
      id: t2         | id: t1         | id=t1 is used twice
      id: t2         | id: ../t2      | id="../t2"
      id: t2,        | ''             | id of the node with address=127.0.0.1:7012 is required
      :7012          | :7011          | address=127.0.0.1:7011 of node=t2 is used twice
      :7012          | ''             | table.nodes[1].address
      127.0.0.1:7012 | db.invalid:1   | tlsDirectory is required
      """)
  void namesInvalidSetting(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> loadText(VALID.replace(original, replacement)))
        .isInstanceOf(PhasegateException.class)
        .hasMessageContaining("cluster.yaml")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesHomeAbbreviationAndSecondDocument() {
    assertThatThrownBy(() -> loadText(VALID + "dataDirectory: ~/data"))
        .hasMessageContaining("dataDirectory=~/data");
    assertThatThrownBy(() -> loadText(VALID + "---\nname: other"))
        .hasMessageContaining("second YAML document");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cache: {type: redis, options: {servers: [\"redis://:7654321@host\" \"other\"]}}",
        "cache: {type: redis, options: {password: \"7654321}}",
        "cache: {type: redis, options: {password: *7654321 }}",
        "cache: {type: redis, options: {password: 07654321}}",
        "cache: {type: redis, options: {password: !7654321!a b}}",
        "cache: {type: \"redis://:7654321@host\", shards: \"redis://:a 7654321@host\"}",
        "cache: {nodes: [{id: r, address: \"redis://:7654321@host\"}]}",
        "cache: {url:redis://user:7654321@host}",
        "queue: {shards: \"jdbc:postgresql://host/shop?password=7654321\"}",
        "password:7654321: 1"
      })
  void omitsSecretFromError(String line) {
    assertThatThrownBy(() -> loadText(VALID + line))
        .isInstanceOf(PhasegateException.class)
        .hasNoCause()
        .satisfies(
            error ->
                assertThat(String.valueOf(error.getMessage()).replace(directory.toString(), ""))
                    .doesNotContain("7654321"));
  }

  @Test
  void namesPositionOfSyntaxError() {
    assertThatThrownBy(() -> loadText(VALID + "cache: {options: {servers: [\"a\" \"b\"]}}"))
        .hasMessageContaining("line 11, column 33")
        .hasMessageContaining("expected ',' or ']'");
  }

  @Test
  void refusesEmptyAndMissingFile() {
    assertThatThrownBy(() -> loadText("# comment\n")).hasMessageContaining("no settings");
    assertThatThrownBy(() -> ClusterFile.load(directory.resolve("absent.yaml")))
        .hasMessageContaining("does not exist");
  }

  private ClusterConfig loadText(String text) throws IOException {
    return ClusterFile.load(Files.writeString(directory.resolve("cluster.yaml"), text));
  }
}
