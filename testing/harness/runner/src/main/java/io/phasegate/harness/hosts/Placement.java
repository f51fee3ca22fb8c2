package io.phasegate.harness.hosts;

import static java.util.Objects.requireNonNull;

import io.phasegate.harness.process.PacketFilter;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.setup.Setup;
import io.phasegate.harness.spec.KeySlice;
import io.phasegate.internal.rpc.config.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The host of each instance. A group's instances go round robin to the hosts that list it. */
public final class Placement {
  private static final int HOSTS_PER_FORWARDER = 16;

  private final List<Host> hosts = new ArrayList<>();
  private final Map<String, Host> hostsByInstance = new LinkedHashMap<>();
  private final List<Host> applicationHosts;

  /** One line of a host list: {@code ADDRESS ZONE [GROUP ...]}. */
  public record Host(int index, String address, String zone, List<String> groups) {}

  Placement(Setup setup, List<String> hostLines) {
    hostLines.stream()
        .map(String::strip)
        .filter(line -> !line.isEmpty() && !line.startsWith("#"))
        .forEach(line -> hosts.add(parseHost(setup, hosts.size(), line)));
    setup.getGroups().keySet().forEach(group -> placeGroup(group, setup.resolveName(group)));
    applicationHosts = listHosts(setup.resolveName("applications"));
  }

  /** Reads {@code hostsFile}, or throws INVALID_ARGUMENT with the line that is wrong. */
  public static Placement load(Setup setup, Path hostsFile) {
    try {
      return new Placement(setup, Files.readAllLines(hostsFile));
    } catch (IOException e) {
      throw YamlFiles.createError(hostsFile, e.toString());
    } catch (IllegalArgumentException e) {
      throw YamlFiles.createError(hostsFile, e.getMessage());
    }
  }

  private static Host parseHost(Setup setup, int index, String line) {
    List<String> fields = List.of(line.split("\\s+"));
    if (fields.size() < 2
        || !setup.getGroups().keySet().containsAll(fields.subList(2, fields.size()))) {
      throw new IllegalArgumentException(
          "line=\"%s\" must be an address, a zone and any of groups=%s"
              .formatted(line, setup.getGroups().keySet()));
    }
    return new Host(index, fields.get(0), fields.get(1), fields.subList(2, fields.size()));
  }

  private void placeGroup(String group, List<String> instances) {
    List<Host> candidates = hosts.stream().filter(host -> host.groups().contains(group)).toList();
    if (candidates.isEmpty()) {
      throw new IllegalArgumentException("no host lists group=" + group);
    }
    for (int index = 0; index < instances.size(); index++) {
      hostsByInstance.put(instances.get(index), candidates.get(index % candidates.size()));
    }
  }

  public List<Host> getHosts() {
    return List.copyOf(hosts);
  }

  Host getHost(String instance) {
    return requireNonNull(hostsByInstance.get(instance), instance);
  }

  List<String> listInstances(Predicate<Host> condition) {
    return hostsByInstance.keySet().stream()
        .filter(instance -> condition.test(getHost(instance)))
        .toList();
  }

  List<Host> listHosts(List<String> instances) {
    return instances.stream().map(this::getHost).distinct().toList();
  }

  /**
   * Returns a host that {@code filters} separate from {@code host}. A host with no instance is on
   * the side of its zone.
   */
  Optional<Host> findSeparatedHost(Host host, List<PacketFilter> filters) {
    Predicate<Host> isOnSide =
        hostsByInstance.containsValue(host)
            ? host::equals
            : other -> other.zone().equals(host.zone());
    List<String> sideInstances = listInstances(isOnSide);
    List<Host> separated =
        listHosts(
            hostsByInstance.keySet().stream()
                .filter(other -> isSeparated(other, sideInstances, filters))
                .toList());
    if (separated.stream().anyMatch(isOnSide)) {
      throw new RunFailure("host=" + host.address() + " is on both sides of the partition");
    }
    return separated.isEmpty()
        ? Optional.empty()
        : Optional.of(separated.get(host.index() % separated.size()));
  }

  private static boolean isSeparated(
      String instance, List<String> others, List<PacketFilter> filters) {
    return filters.stream()
        .anyMatch(filter -> others.stream().anyMatch(other -> filter.separates(instance, other)));
  }

  /**
   * Returns the host to which {@code host} reports its progress. In a large zone that is a
   * forwarder, which bounds the peers of host 0. Forwarders have applications, so no run loses one.
   */
  Host getProgressReceiver(Host host) {
    Predicate<Host> isInZone = other -> other.index() > 0 && other.zone().equals(host.zone());
    List<Host> zoneHosts = hosts.stream().filter(isInZone).toList();
    List<Host> forwarders =
        applicationHosts.stream()
            .filter(isInZone)
            .limit(zoneHosts.size() / HOSTS_PER_FORWARDER)
            .toList();
    return host.index() == 0 || forwarders.isEmpty() || forwarders.contains(host)
        ? hosts.get(0)
        : forwarders.get(zoneHosts.indexOf(host) % forwarders.size());
  }

  /** Returns the keys of {@code host}, which has some if it has application processes. */
  public Optional<KeySlice> findSlice(Host host) {
    int sliceIndex = applicationHosts.indexOf(host);
    return sliceIndex < 0
        ? Optional.empty()
        : Optional.of(new KeySlice(sliceIndex, applicationHosts.size()));
  }
}
