package io.phasegate.harness.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.harness.process.PacketFilter;
import io.phasegate.harness.setup.Setup;
import io.phasegate.harness.spec.KeySlice;
import io.phasegate.harness.timeline.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private Setup setup;

  @BeforeEach
  void loadSetup(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            releaseDirectory: .
            topology: {coordinator: {nodes: 1}}
            data: {records: {}}
            fleet: {web: {processes: 3}}
            timeline: []
            """);
    setup = Scenario.load(file).getSetup();
  }

  @Test
  void placesInstancesRoundRobinAndGivesSlicesOnlyToApplicationHosts() {
    Placement placement =
        new Placement(
            setup, List.of("# comment", "first a coordinator", "", "second a web", "third b web"));

    assertThat(placement.listInstances(host -> host.zone().equals("a")))
        .containsExactly("coordinator-1", "web-1", "web-3");
    assertThat(placement.findSlice(placement.getHost("coordinator-1"))).isEmpty();
    assertThat(placement.findSlice(placement.getHost("web-2"))).contains(new KeySlice(1, 2));
  }

  @Test
  void putsHostWithoutInstanceOnSideOfItsZone() {
    Placement placement =
        new Placement(
            setup, List.of("hub a", "first a coordinator", "second a web", "third b web"));
    Placement.Host hub = placement.getHosts().get(0);
    PacketFilter betweenZones =
        new PacketFilter(Set.of("web-2"), Set.of("coordinator-1", "web-1", "web-3"), false);
    PacketFilter withinZone = new PacketFilter(Set.of("web-1"), Set.of("coordinator-1"), false);

    assertThat(placement.findSeparatedHost(hub, List.of(betweenZones)))
        .contains(placement.getHost("web-2"));
    assertThatThrownBy(() -> placement.findSeparatedHost(hub, List.of(withinZone)))
        .hasMessage("host=hub is on both sides of the partition");
  }

  @Test
  void hostsOfLargeZoneReportThroughApplicationHostsOfThatZone() {
    List<String> lines =
        new ArrayList<>(
            List.of("hub a", "first a coordinator", "second a web", "third a web", "remote b web"));
    IntStream.range(0, 40).forEach(index -> lines.add("idle" + index + " a"));
    Placement placement = new Placement(setup, lines);

    assertThat(
            placement.getHosts().stream()
                .skip(1)
                .collect(
                    Collectors.groupingBy(
                        host -> placement.getProgressReceiver(host).address(),
                        Collectors.counting())))
        .isEqualTo(Map.of("hub", 3L, "second", 21L, "third", 20L));
  }

  @ParameterizedTest
  @CsvSource({
    "first, must be an address",
    "first a coordinator webs, must be an address",
    "first a coordinator, no host lists group=web"
  })
  void refusesInvalidHostList(String line, String expectedMessage) {
    assertThatThrownBy(() -> new Placement(setup, List.of(line)))
        .hasMessageContaining(expectedMessage);
  }
}
