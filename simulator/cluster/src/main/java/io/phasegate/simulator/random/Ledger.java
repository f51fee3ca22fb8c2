package io.phasegate.simulator.random;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A row that lists its effects, so that a lost or repeated one is visible. */
record Ledger(List<String> effects) {
  /** Every build has this version, and no other format does. */
  static final int VERSION = 10;

  static final Format<Ledger> FORMAT = Format.define("ledger", VERSION, JsonCodec.of(Ledger.class));
  static final List<String> KEYS =
      IntStream.range(0, 6).mapToObj(index -> "ledger-" + index).toList();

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
