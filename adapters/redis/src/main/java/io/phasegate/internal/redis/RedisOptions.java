package io.phasegate.internal.redis;

import com.fasterxml.jackson.databind.JsonNode;
import io.lettuce.core.RedisURI;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.ServerUris;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The options of a cache, which has either {@code fixedGroups} or {@code primaries}. */
record RedisOptions(
    List<List<RedisURI>> fixedGroups,
    List<PrimaryConfig> primaries,
    Set<String> formatsAllowedToMiss) {
  private static final String FORMATS_SETTING = "formatsAllowedToMiss";

  /** Throws INVALID_ARGUMENT with the name of the setting that is wrong. */
  static RedisOptions parseOptions(StoreKind kind, StoreConfig config) {
    if (kind != StoreKind.CACHE) {
      throw createRefusal("type=redis provides a cache, not kind=" + kind);
    }
    JsonNode options = config.options();
    if (options.has("primaries") && hasOnlyFields(options, "primaries", FORMATS_SETTING)) {
      return new RedisOptions(
          List.of(),
          parseList(
              "cache.options.primaries", options.get("primaries"), RedisOptions::parsePrimary),
          parseFormats(options.path(FORMATS_SETTING)));
    }
    JsonNode groups = options.path("groups");
    if (options.size() != 1
        || !(options.has("servers") || (groups.isArray() && !groups.isEmpty()))) {
      throw createRefusal(
          "cache.options must have exactly one setting: servers, with 1 or 3 URIs, or groups, with a list of such lists, or primaries, which may come with "
              + FORMATS_SETTING);
    }
    return new RedisOptions(
        options.has("servers")
            ? List.of(parseGroup("cache.options.servers", options.get("servers")))
            : parseGroups(groups),
        List.of(),
        Set.of());
  }

  private static List<List<RedisURI>> parseGroups(JsonNode groups) {
    return parseList(
        "cache.options.groups",
        groups,
        (setting, group) -> {
          List<RedisURI> uris = parseGroup(setting, group);
          if (group.size() != groups.get(0).size()) {
            throw createRefusal(
                "%s has serverCount=%d, but the first group has %d"
                    .formatted(setting, group.size(), groups.get(0).size()));
          }
          return uris;
        });
  }

  private static List<RedisURI> parseGroup(String setting, JsonNode servers) {
    if (!servers.isArray() || (servers.size() != 1 && servers.size() != 3)) {
      throw createRefusal(setting + " must be a list of 1 or 3 URIs");
    }
    return parseList(setting, servers, RedisOptions::parseUri);
  }

  private static PrimaryConfig parsePrimary(String setting, JsonNode primary) {
    if (!primary.has("uri") || !hasOnlyFields(primary, "uri", "sentinels")) {
      throw createRefusal(setting + " must have the setting uri, and no other but sentinels");
    }
    return new PrimaryConfig(
        parseUri(setting + ".uri", primary.get("uri")),
        primary.has("sentinels")
            ? parseList(setting + ".sentinels", primary.get("sentinels"), RedisOptions::parseUri)
            : List.of());
  }

  private static Set<String> parseFormats(JsonNode formats) {
    if (!formats.isMissingNode()
        && !(formats.isArray()
            && StreamSupport.stream(formats.spliterator(), false).allMatch(JsonNode::isTextual))) {
      throw createRefusal("cache.options." + FORMATS_SETTING + " must be a list of format names");
    }
    return StreamSupport.stream(formats.spliterator(), false)
        .map(JsonNode::asText)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static boolean hasOnlyFields(JsonNode object, String... names) {
    return object.size() == Stream.of(names).filter(object::has).count();
  }

  private static <T> List<T> parseList(
      String setting, JsonNode list, BiFunction<String, JsonNode, T> parser) {
    if (!list.isArray() || list.isEmpty()) {
      throw createRefusal(setting + " must be a list with at least one element");
    }
    return IntStream.range(0, list.size())
        .mapToObj(index -> parser.apply(setting + "[" + index + "]", list.get(index)))
        .toList();
  }

  private static RedisURI parseUri(String setting, JsonNode uri) {
    String text = uri.asText();
    // The message omits the text, which can contain a password.
    PhasegateException refusal =
        createRefusal(
            setting
                + " must be the redis:// or rediss:// URI of one server; Sentinel needs the setting sentinels in cache.options.primaries");
    if (!text.strip().matches("rediss?://.+") || !ServerUris.isWellFormed(text)) {
      throw refusal;
    }
    try {
      return RedisURI.create(text.strip());
    } catch (IllegalArgumentException e) {
      throw refusal;
    }
  }

  private static PhasegateException createRefusal(String message) {
    return new PhasegateException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
