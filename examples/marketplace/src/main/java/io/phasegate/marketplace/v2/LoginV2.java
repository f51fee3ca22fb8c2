package io.phasegate.marketplace.v2;

/** A signed-in user. */
public record LoginV2(
    long userId, long token, Device device, String locale, String recentSearches) {
  /** Where the user signed in. */
  public record Device(String ipAddress, String browser) {}
}
