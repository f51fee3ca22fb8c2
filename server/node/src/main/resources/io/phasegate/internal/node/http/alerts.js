// Finds the conditions that may need an operator. Each has the fields of a blocker.
import { sumValues } from "./chart.js";

// Relays are absent, because they have no session.
const MEMBER_NODE_KINDS = ["coordinator", "table", "queue", "cache"];
const ALERTING_BLOCKER_KINDS = ["PAUSED", "QUARANTINE", "REMEMBERED_BUILD", "SHARD", "CONVERTERS"];

const createAlert = (reason, nextAction) => ({ kind: "ALERT", reason, nextAction, sessionIds: [] });

/** Returns the registered and the configured number of nodes of each kind. */
export function countNodes(cluster, status) {
  return MEMBER_NODE_KINDS.filter((kind) => kind in cluster.nodeCounts).map((kind) => {
    const builds = status.builds.filter(({ build }) => build.service === `phasegate-${kind}`);
    return {
      kind,
      builds: builds.map(({ build }) => build.build),
      registeredCount: sumValues(builds.map(({ sessionCount }) => sessionCount)),
      expectedCount: cluster.nodeCounts[kind],
    };
  });
}

export const lacksWorker = ({ backfill }) => backfill?.lacksWorker ?? false;

export const listFailedPasses = (passes) => passes.filter(({ progress }) => Number(progress.quarantinedRecordCount) > 0);

export function listAlerts(status) {
  // On a healthy cluster, every step waits briefly for its shards.
  const hasStoreFailure = status.unreadyNodes.length + status.storeErrors.length > 0;
  return [
    ...status.unreadyNodes.map(({ nodeId, reason }) =>
      createAlert(`node ${nodeId} is not ready: ${reason}`, "read its log, and start it if it has stopped"),
    ),
    ...status.storeErrors.map(({ store, shard, message }) =>
      createAlert(`${store.toLowerCase()} server ${shard} failed: ${message}`, "restore that server"),
    ),
    ...status.changes
      .filter(lacksWorker)
      .map(({ change, backfill }) =>
        createAlert(`${change.format}: ${backfill.throttleReason}`, "start a process with `backfill(true)`"),
      ),
    ...listFailedPasses(status.passes).map(({ pass, progress }) =>
      createAlert(
        `${pass.format}/${pass.name}: ${progress.quarantinedRecordCount} quarantined`,
        `run \`phasegate quarantine list ${pass.kind === "JOB" ? `${pass.format}/${pass.name}` : pass.format}\``,
      ),
    ),
    // After a leader change, every healthy member is a suspect until it has reconnected.
    ...status.blockers.filter(({ reason }) => !reason.endsWith("verdict=SUSPECT")),
    ...status.changes.flatMap(({ change, blockers }) =>
      blockers
        .filter((blocker) => ALERTING_BLOCKER_KINDS.includes(blocker.kind) && (blocker.kind !== "SHARD" || hasStoreFailure))
        .map((blocker) => ({ ...blocker, reason: `${change.format}: ${blocker.reason}` })),
    ),
    ...status.queues
      .filter((queue) => !queue.decodable && Number(queue.pendingCount) > 0)
      .map((queue) =>
        createAlert(`no running build can decode queue ${queue.queue}`, `start a consumer of ${queue.format}`),
      ),
  ];
}
