package io.phasegate.internal.client.sql;

import java.sql.Connection;

/**
 * A connection that a framework keeps for the current thread, but that is in none of its
 * transactions.
 *
 * @param transactionCompleted whether the framework will neither commit nor roll back what now runs
 *     on the connection
 */
public record HeldConnection(Connection connection, boolean transactionCompleted) {}
