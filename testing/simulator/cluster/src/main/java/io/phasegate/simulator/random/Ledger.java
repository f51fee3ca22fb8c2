package io.phasegate.simulator.random;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.spi.Sharding;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A row that lists its effects, so that a lost or repeated one is visible. */
record Ledger(List<String> effects) {
  /** Every build has this version, and no other format does. */
  static final int VERSION = 10;

  static final Format<Ledger> FORMAT = Format.define("ledger", VERSION, JsonCodec.of(Ledger.class));

  /**
   * Alternate between the two shards, so that an effect's row in another release can be in another
   * shard.
   */
  static final List<String> KEYS = IntStream.range(0, 6).mapToObj(Ledger::createKey).toList();

  private static String createKey(int index) {
    return IntStream.iterate(0, suffix -> suffix + 1)
        .mapToObj(suffix -> "ledger-" + index + "-" + suffix)
        .filter(key -> Sharding.getShard(key, 2) == index % 2)
        .findFirst()
        .orElseThrow();
  }

  /** Each release keeps an effect in another row. */
  static String getKey(String effect, Build build) {
    return KEYS.get(
        Math.floorMod(
            effect.hashCode() + build.oldestVersion() + build.newestVersion(), KEYS.size()));
  }

  static List<String> getEffects(Optional<Ledger> row) {
    return row.map(Ledger::effects).orElse(List.of());
  }

  static Ledger appendEffect(Optional<Ledger> row, String effect) {
    return new Ledger(Stream.concat(getEffects(row).stream(), Stream.of(effect)).toList());
  }
}
