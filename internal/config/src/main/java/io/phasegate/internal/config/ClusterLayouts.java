package io.phasegate.internal.config;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.protocol.StoreKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * A cluster's layout: the settings that decide where a record is stored. Addresses of built-in
 * nodes are not part of it, because a replacement machine may have another.
 */
public final class ClusterLayouts {
  /** Keeps the layout of a thousand nodes small enough for every handshake and fence. */
  private static final int MAX_LIST_LENGTH = 100;

  private static final String ABSENT = "(absent)";
  private static final String MALFORMED = "(malformed)";

  private ClusterLayouts() {}

  /** Returns the layout's values by their names in the cluster file. */
  public static Map<String, String> describeLayout(ClusterConfig cluster) {
    Map<String, String> layout = new TreeMap<>();
    layout.put(
        "coordinator.nodes",
        formatList(cluster.coordinator().nodes().stream().map(NodeConfig::id).sorted().toList()));
    cluster.stores().forEach((kind, store) -> addStore(layout, getSectionName(kind), store));
    return layout;
  }

  public static boolean containsStore(Map<String, String> layout, StoreKind kind) {
    return layout.containsKey(getSectionName(kind) + ".type");
  }

  /** Names each setting in which {@code actual} differs from {@code expected}, if any does. */
  public static Optional<String> findDifference(
      Map<String, String> expected, Map<String, String> actual) {
    return describeDifferences(expected, actual, name -> true);
  }

  /**
   * Names each change from {@code current} to {@code next} that would hide durable data. Adding a
   * store and changing the cache hide none.
   */
  public static Optional<String> findForbiddenChange(
      Map<String, String> current, Map<String, String> next) {
    return describeDifferences(
        current, next, name -> current.containsKey(name) && !name.startsWith("cache."));
  }

  /** Returns whether {@code current} is known, and {@code next} has other cache settings. */
  public static boolean isCacheChanged(Map<String, String> current, Map<String, String> next) {
    return !current.isEmpty()
        && describeDifferences(current, next, name -> name.startsWith("cache.")).isPresent();
  }

  public static String getSectionName(StoreKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private static Optional<String> describeDifferences(
      Map<String, String> expected, Map<String, String> actual, Predicate<String> nameFilter) {
    Set<String> names = new TreeSet<>(expected.keySet());
    names.addAll(actual.keySet());
    return names.stream()
        .filter(nameFilter)
        .filter(name -> !Objects.equals(expected.get(name), actual.get(name)))
        .map(
            name ->
                "%s=%s instead of %s"
                    .formatted(
                        name,
                        actual.getOrDefault(name, ABSENT),
                        expected.getOrDefault(name, ABSENT)))
        .reduce((first, second) -> first + "; " + second);
  }

  private static void addStore(Map<String, String> layout, String section, StoreConfig store) {
    layout.put(section + ".type", store.type());
    if (store.type().equals(StoreConfig.BUILT_IN)) {
      layout.put(section + ".shards", Integer.toString(store.shardCount()));
      layout.put(section + ".replicas", Integer.toString(store.replicaCount()));
      layout.put(
          section + ".nodes", formatList(store.nodes().stream().map(NodeConfig::id).toList()));
    } else if (store.options().has("servers")) {
      layout.put(
          section + ".options.servers",
          formatList(listServers(store.type(), store.options().get("servers"))));
    } else if (store.options().has("groups")) {
      List<String> groups = new ArrayList<>();
      for (JsonNode group : store.options().get("groups")) {
        groups.add(listServers(store.type(), group).toString());
      }
      layout.put(section + ".options.groups", formatList(groups));
    } else if (store.options().has("primaries")) {
      layout.put(
          section + ".options.primaries",
          formatList(
              listServers(store.type(), store.options().get("primaries").findValues("uri"))));
    }
  }

  /** The syntax of a third-party adapter's servers is unknown. */
  private static List<String> listServers(String type, Iterable<JsonNode> uris) {
    List<String> servers = new ArrayList<>();
    for (JsonNode uri : uris) {
      servers.add(
          !type.equals("redis") || ServerUris.isWellFormed(uri.asText())
              ? ServerUris.removeCredentials(uri.asText())
              : MALFORMED);
    }
    return servers;
  }

  private static String formatList(List<String> items) {
    String text = items.toString();
    return text.length() <= MAX_LIST_LENGTH
        ? text
        : "[%d items with digest %s]"
            .formatted(items.size(), UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)));
  }
}
