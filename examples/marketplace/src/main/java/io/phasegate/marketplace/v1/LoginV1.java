package io.phasegate.marketplace.v1;

/** A signed-in user. */
public record LoginV1(
    long userId,
    long token,
    String ipAddress,
    String browser,
    String language,
    String recentSearches) {}
