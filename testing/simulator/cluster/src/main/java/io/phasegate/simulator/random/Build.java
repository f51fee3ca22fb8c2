package io.phasegate.simulator.random;

import io.phasegate.core.format.Codec;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.protocol.FleetState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * A release of the simulated application, with codecs for a range of versions of each format.
 *
 * @param converterVariant selects one of two pairs of converters between versions 1 and 2
 */
record Build(int oldestVersion, int newestVersion, int converterVariant) {
  /** Table rows and their cache entries. */
  static final String ACCOUNT = "account";

  /** Messages, step results and outbox entries. */
  static final String ORDER = "order";

  /** Cache-only entries. */
  static final String LOGIN = "login";

  static final List<String> FORMAT_NAMES = List.of(ACCOUNT, ORDER, LOGIN);
  static final int FINAL_VERSION = 3;

  /** Formats are immutable and slow to define, so all runs share them. */
  private static final Map<String, Format<?>> FORMATS = new ConcurrentHashMap<>();

  Build(int oldestVersion, int newestVersion) {
    this(oldestVersion, newestVersion, 1);
  }

  /** Returns this build with the converter variant that {@code state} has pinned, if any. */
  Build withPinnedConverters(FleetState state) {
    return hasPinnedConverters(state)
        ? this
        : new Build(oldestVersion, newestVersion, converterVariant == 1 ? 2 : 1);
  }

  private boolean hasPinnedConverters(FleetState state) {
    return FORMAT_NAMES.stream()
        .filter(state::containsFormats)
        .allMatch(
            name ->
                BuildCompatibility.findConflict(
                        state.getFormatsOrThrow(name), getFormat(name).getCapability())
                    .isEmpty());
  }

  boolean hasCodec(int version) {
    return oldestVersion <= version && version <= newestVersion;
  }

  boolean isCapable(FleetState state) {
    return streamLiveVersions(state).allMatch(this::hasCodec) && hasPinnedConverters(state);
  }

  static IntStream streamLiveVersions(FleetState state) {
    return FORMAT_NAMES.stream()
        .filter(state::containsFormats)
        .flatMap(name -> state.getFormatsOrThrow(name).getLiveVersionsList().stream())
        .mapToInt(Integer::intValue);
  }

  Payload createPayload(long id) {
    return switch (newestVersion) {
      case 1 -> new Payload.V1(id, id, id);
      case 2 -> new Payload.V2(id, id, id, id, 0);
      default -> new Payload.V3(id, id, id);
    };
  }

  /** Returns a payload that, depending on {@code id}, needs version 2 or 3 if the build has it. */
  Payload createMessage(long id) {
    long sinceV2 = id % 4 == 0 ? Payload.NEW_JOB_TYPE : id;
    return switch (newestVersion) {
      case 1 -> createPayload(id);
      case 2 -> new Payload.V2(id, id, id, sinceV2, 0);
      default -> new Payload.V3(id, sinceV2, id % 4 == 1 ? Payload.NEW_JOB_TYPE : id);
    };
  }

  @SuppressWarnings("unchecked") // A build writes only the values of its createPayload.
  Format<Payload> getFormat(String name) {
    return (Format<Payload>)
        FORMATS.computeIfAbsent(
            name + this,
            key ->
                switch (newestVersion) {
                  case 1 -> defineV1(name);
                  case 2 -> defineV2(name);
                  default -> defineV3(name);
                });
  }

  private static Format<Payload.V1> defineV1(String name) {
    return Format.define(name, 1, JsonCodec.of(Payload.V1.class));
  }

  private Format<Payload.V2> defineV2(String name) {
    Codec<Payload.V2> codec = JsonCodec.of(Payload.V2.class);
    // One format only, because no build could match two formats pinned to different variants.
    int variant = name.equals(ACCOUNT) ? converterVariant : 0;
    return hasCodec(1)
        ? defineV1(name)
            .addVersion(2, codec, old -> old.toV2(variant), value -> value.toV1(variant))
        : Format.define(name, 2, codec);
  }

  private Format<Payload.V3> defineV3(String name) {
    Codec<Payload.V3> codec = JsonCodec.of(Payload.V3.class);
    return hasCodec(2)
        ? defineV2(name).addVersion(3, codec, Payload.V2::toV3, Payload.V3::toV2)
        : Format.define(name, 3, codec);
  }

  @Override
  public String toString() {
    return "v" + oldestVersion + "-v" + newestVersion + "-c" + converterVariant;
  }
}
