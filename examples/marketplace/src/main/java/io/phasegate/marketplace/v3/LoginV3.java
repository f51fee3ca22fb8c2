package io.phasegate.marketplace.v3;

import io.phasegate.marketplace.v2.LoginV2;

/** A signed-in user. A {@code secondFactorId} of 0 means none. */
public record LoginV3(
    long userId,
    long token,
    LoginV2.Device device,
    long secondFactorId,
    String locale,
    String recentSearches) {}
