package io.phasegate.client.cache;

import io.phasegate.protocol.EntryCommand;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A command that awaits the replies of a majority.
 *
 * @param isDecided whether the replies of a majority make the remaining replies unnecessary
 */
record QuorumCall(
    EntryCommand command,
    int commandBytes,
    Predicate<Replies> isDecided,
    CompletableFuture<Replies> result) {}
