package io.phasegate.marketplace.workload;

import io.phasegate.harness.workload.RecordSeed;
import java.util.List;

/** The generated content of a login, which each version arranges in its own layout. */
record LoginFields(
    long userId,
    long token,
    String ipAddress,
    String browser,
    String language,
    String recentSearches) {
  /** The field group that version 3 has. */
  static final int SECOND_FACTOR_GROUP = 1;

  private static final List<String> BROWSERS = List.of("Chrome", "Firefox", "Safari");
  private static final List<String> LANGUAGES = List.of("de", "en", "es", "fr");
  private static final int OTHER_FIELD_BYTES = 110;

  static LoginFields generateFields(RecordSeed seed) {
    return new LoginFields(
        seed.getKey(),
        seed.getWriteId(0),
        "192.0.2." + seed.nextInt(256),
        seed.nextElement(BROWSERS),
        seed.nextElement(LANGUAGES),
        seed.nextText(OTHER_FIELD_BYTES));
  }
}
