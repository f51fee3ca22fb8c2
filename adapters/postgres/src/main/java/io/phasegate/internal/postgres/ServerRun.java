package io.phasegate.internal.postgres;

/**
 * One server process with one copy of the database.
 *
 * @param runId changes with {@code databaseId}, and with each start of a server
 * @param databaseId changes with each logical copy, such as a restored dump
 * @param timeline changes with each promotion and point-in-time recovery
 * @param synchronous whether commits wait for every standby
 */
record ServerRun(String runId, String databaseId, String timeline, boolean synchronous) {}
