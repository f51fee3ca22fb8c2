package io.phasegate.harness.timeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.setup.Setup;
import io.phasegate.harness.spec.Task;
import io.phasegate.internal.rpc.config.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
  private static final String BASE =
      """
      releaseDirectory: .
      topology:
        coordinator: {}
        table: {shards: 6}
      data:
        records: {rows: 10}
      fleet:
        web:
          processes: 4
          traffic: [{dataset: rows, operation: table_write, ratePerSecond: $rate}]
      variables: {rate: 100}
      timeline:
        - deploy: {release: first}
      """;

  @TempDir private Path directory;

  private Scenario loadScenario(String overrides) throws IOException {
    Path baseDirectory = Files.createDirectories(directory.resolve("base"));
    Files.writeString(baseDirectory.resolve("first.jar"), "");
    Files.writeString(baseDirectory.resolve("base.yaml"), BASE);
    return Scenario.load(
        Files.writeString(
            directory.resolve("test.yaml"), "extends: [base/base.yaml]\n" + overrides));
  }

  @Test
  void mergesSectionsAndVariablesOverThoseOfTheBase() throws IOException {
    Setup setup = loadScenario("variables: {rate: 400}\ntopology: {table: {nodes: 6}}").getSetup();

    assertThat(setup.topology().table().nodes()).isEqualTo(6);
    assertThat(setup.topology().table().shards()).isEqualTo(6);
    Task.Serve task = (Task.Serve) setup.fleet().get("web").createTask();
    assertThat(task.traffic())
        .containsExactly(new Task.Traffic("rows", Operation.TABLE_WRITE, 100));
  }

  @Test
  void substitutesAVariableInTheValueOfAnother() throws IOException {
    Setup setup = loadScenario("variables: {rate: $peakRate, peakRate: 800}").getSetup();

    assertThat(((Task.Serve) setup.fleet().get("web").createTask()).traffic())
        .containsExactly(new Task.Traffic("rows", Operation.TABLE_WRITE, 200));
  }

  @Test
  void resolvesInstanceAndGroupNames() throws IOException {
    Setup setup = loadScenario("").getSetup();

    assertThat(setup.resolveName("web-4")).containsExactly("web-4");
    assertThat(setup.resolveName("stores")).containsExactly("table-1", "table-2", "table-3");
    assertThat(setup.resolveName("applications")).isEqualTo(setup.resolveName("web"));
    assertThat(setup.resolveName("all")).hasSize(10);
  }

  @Test
  void repeatSubstitutesTheIndexAndTheFieldsOfEachValue() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("action.yaml"),
            """
        repeat:
          values: [{changed: [a]}, {changed: [b, c]}]
          actions:
            - start: {formats: $changed, version: $index+2}
        """);

    assertThat(((Repeat) YamlFiles.readFile(file, Action.class)).expandRepetitions())
        .containsExactly(
            List.of(new ChangeActions.Start(List.of("a"), 2, List.of())),
            List.of(new ChangeActions.Start(List.of("b", "c"), 3, List.of())));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      sead: 1                                           | sead: unknown setting
      expectedMinimums: {faultCount: ~}                 | expectedMinimums.faultCount is required
      fleet: {web: {processes: 0}}                      | fleet.web: processes=0 must be between 1
      fleet: {table: {}}                                | fleet group=table must
      fleet: {web: {sendingSessionsPerProcess: 2}}      | sendingSessionCount=2 must be between
      fleet: {web: {datasets: [columns]}}               | dataset=columns is not one of
      timeline: [explode: {}]                           | timeline[0]: unknown name="explode"
      timeline: [sleep: soon]                           | duration="soon" must be
      timeline: [sleep: 1s, kill: table-4]              | timeline[1]: target=table-4 matches no
      timeline: [kill: ~]                               | timeline[0]
      timeline: [stop: table]                           | target=table is not an application
      timeline: [choose: [[saveDisk: web]]]             | choose[0][0]: target=web is not a node
      timeline: [expectRefused: second]                 | release=second has no file
      timeline: [start: {version: 2}]                   | formats is required
      timeline: [partition: {from: web, to: all}]       | requires topology.network=namespaces
      timeline: [repeat: {actions: []}]                 | exactly one of count and values
      timeline: [repeat: {count: 2, actions: [stage: 7s]}] | is not one of [SETUP, BASELINE
      """)
  void refusesAnInvalidSettingByName(String overrides, String expectedMessage) {
    assertThatThrownBy(() -> loadScenario(overrides))
        .isInstanceOf(PhasegateException.class)
        .hasMessageContainingAll("INVALID_ARGUMENT", "test.yaml", expectedMessage);
  }

  @Test
  void refusesAFileThatExtendsItself() throws IOException {
    Path file = Files.writeString(directory.resolve("cycle.yaml"), "extends: [cycle.yaml]");

    assertThatThrownBy(() -> Scenario.load(file)).hasMessageContaining("the depth of extends");
  }
}
