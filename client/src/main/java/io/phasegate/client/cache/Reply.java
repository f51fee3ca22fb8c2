package io.phasegate.client.cache;

/** The response of the replica at {@code replicaIndex} of its group. */
record Reply<R>(int replicaIndex, R response) {}
