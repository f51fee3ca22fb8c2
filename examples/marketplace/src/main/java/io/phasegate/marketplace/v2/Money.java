package io.phasegate.marketplace.v2;

/** An amount in an ISO 4217 currency. */
public record Money(long cents, String currency) {}
