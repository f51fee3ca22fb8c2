package io.phasegate.internal.consensus;

/**
 * What the author of a group's placements needs to know about one replica.
 *
 * @param placementVersion of the placement that the replica acts on
 * @param isReady whether the replica follows a leader's log, or leads
 * @param hasData whether the replica has a log, and has not lost entries that it acknowledged
 * @param hasLog whether the replica's files may hold any entry
 * @param hasRecovered whether it has regained everything that it acknowledged before its start
 * @param joinToken 0, unless the replica is the target of that placement, and has stored an entry
 *     that was committed while the source was fenced. Only then may the next placement give it the
 *     slot
 */
public record ReplicaProgress(
    long placementVersion,
    long assignmentId,
    boolean isVoter,
    boolean isReady,
    boolean hasData,
    boolean hasLog,
    boolean hasRecovered,
    long joinToken) {}
