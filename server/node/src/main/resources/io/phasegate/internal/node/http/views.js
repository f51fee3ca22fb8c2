// Each exported function turns part of the status into a list of elements.
import { lacksWorker, listFailedPasses } from "./alerts.js";
import { createRecordChart, createSparkline, getVersionClass, sumValues } from "./chart.js";
import { createElement, createLimitedList, createNote } from "./elements.js";

const FORWARD_PHASES = ["PENDING", "EXPANDED", "MIGRATING", "MIGRATED", "STABLE"];
const ROLLBACK_PHASES = ["ROLLING_BACK", "ROLLED_BACK"];
const BACKFILL_PHASES = ["MIGRATING", "ROLLING_BACK"];
const FINAL_PHASES = ["STABLE", "ROLLED_BACK", "SUPERSEDED"];
const MAX_LIST_LENGTH = 200;
const MAX_FINISHED_CHANGE_COUNT = 5;

const DATE_TIME = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "long" });

const formatCount = (count) => Number(count).toLocaleString("en");
const isFinished = ({ change }) => FINAL_PHASES.includes(change.phase);
const createText = (className, text) => createElement("span", className, text);
const createRow = (...children) => createElement("div", "row", ...children);

function formatDuration(seconds) {
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 60) {
    return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  }
  return [minutes && `${minutes} min`, seconds % 60 && `${seconds % 60} s`].filter(Boolean).join(" ") || "0 s";
}

export function createSummary(status) {
  const activeChanges = status.changes.filter((change) => !isFinished(change));
  // The changes of one format share a backfill.
  const backfills = [...new Map(activeChanges.map(({ change, backfill }) => [change.format, backfill])).values()];
  return Object.entries({
    Sessions: formatCount(status.sessionCount),
    "Changes in progress": formatCount(activeChanges.length),
    "Records converted per second": formatCount(sumValues(backfills.map((backfill) => backfill.recordsPerSecond))),
    "Quarantined records": formatCount(
      sumValues([...backfills, ...status.passes.map(({ progress }) => progress)].map((backfill) => backfill.quarantinedRecordCount)),
    ),
    "Last confirm round": `${formatCount(Math.round(status.lastConfirmRoundMicros / 1000))} ms`,
    "Completed / committed epoch": `${status.completedEpoch} / ${status.committedState.epoch}`,
  }).map(([label, value]) => createElement("section", "", createNote(label), createText("figure", value)));
}

function createPhases(currentPhase) {
  const phases = [FORWARD_PHASES, ROLLBACK_PHASES].find((list) => list.includes(currentPhase)) ?? [currentPhase];
  const currentIndex = phases.indexOf(currentPhase);
  const items = phases.map((phase, index) => {
    const item = createElement("li", "", phase.replace("_", " "));
    item.classList.toggle("completed", index < currentIndex);
    item.classList.toggle("current", index === currentIndex);
    return item;
  });
  return createElement("ol", "phases", items);
}

function describeBackfill(backfill) {
  const parts = [`${formatCount(backfill.recordsPerSecond)} records/s`, `workers: ${backfill.workerCount}`];
  if (backfill.etaSeconds !== undefined) {
    parts.push(`ETA ${formatDuration(backfill.etaSeconds)}`);
  }
  return parts.join(" · ");
}

function createProgress({ change, recordCounts, backfill }, samples) {
  const startMillis = Number(change.transitions[0].timeMillis);
  const points = samples
    .filter((sample) => sample.timeMillis >= startMillis && Object.hasOwn(sample.recordCounts, change.format))
    .map((sample) => ({ timeMillis: sample.timeMillis, counts: sample.recordCounts[change.format] }));
  // As in the chart, a staged record counts in the version of its copy, and not in the oldest one.
  const stagedCount = Number(backfill.stagedRecordCount);
  const createLegend = (version, text) => createText(`legend ${getVersionClass(version)}`, text);
  const legend = Object.entries(recordCounts).map(([version, count], index) =>
    createLegend(version, `${formatCount(Math.max(0, count - (index ? 0 : stagedCount)))} in v${version}`),
  );
  if (stagedCount > 0) {
    legend.push(createLegend(change.targetVersion, `${formatCount(stagedCount)} staged in v${change.targetVersion}`));
  }
  const converting = BACKFILL_PHASES.includes(change.phase) || Number(backfill.remainingRecordCount) > 0;
  return [
    legend.length && createRow(legend, createText("value", converting ? describeBackfill(backfill) : "")),
    points.length > 1 && createRecordChart(points),
    converting && !lacksWorker({ backfill }) && backfill.throttleReason && createNote(`Throttled: ${backfill.throttleReason}`),
  ].filter(Boolean);
}

function describeRollback({ format, fromVersion, phase }, state) {
  if (!FORWARD_PHASES.includes(phase)) {
    return "";
  }
  const { liveVersions, sealed } = state.formats[format];
  return phase === "PENDING" || liveVersions.slice(sealed ? 1 : 0).includes(fromVersion)
    ? " · rollback is possible until the contract"
    : " · the contract is committed and cannot be undone";
}

function describePhase({ transitions }) {
  const elapsedSeconds = Math.max(0, Math.round((Date.now() - transitions.at(-1).timeMillis) / 1000));
  const duration = elapsedSeconds < 60 ? "under 1 min" : formatDuration(elapsedSeconds - (elapsedSeconds % 60));
  return `${duration} in this phase`;
}

function describeForecast({ remainingSeconds, uncountedWaits }) {
  const hasTime = Number(remainingSeconds) > 0 || uncountedWaits.length === 0;
  const time = hasTime ? [`about ${formatDuration(Math.max(1, remainingSeconds))}`] : [];
  return `Ends after ${[...time, ...uncountedWaits].join(", plus ")}`;
}

function createChange(status, state, samples) {
  const { format, fromVersion, targetVersion, phase } = status.change;
  const direction = ROLLBACK_PHASES.includes(phase)
    ? ` v${targetVersion} → v${fromVersion} (rollback)`
    : ` v${fromVersion} → v${targetVersion}`;
  const title = createElement("h2", "", format, createText("versions", direction));
  const note = createNote(describePhase(status.change) + describeRollback(status.change, state));
  const details = isFinished(status)
    ? createBlockers(status.blockers)
    : [createElement("p", "", describeForecast(status.forecast)), note, ...createProgress(status, samples), ...createBlockers(status.blockers)];
  return createElement("section", "change", createRow(title, createPhases(phase)), details);
}

export function createDeployableBuilds({ committedState, passes }) {
  return createLimitedList(Object.entries(committedState.formats), MAX_LIST_LENGTH, ([format, { liveVersions }]) => {
    const hasFailedCheck = listFailedPasses(passes).some(({ pass }) => pass.format === format && pass.kind === "CHECK");
    const exception = hasFailedCheck ? ", except those whose converters failed the check" : "";
    return createRow(format, createText("value", `builds with ${liveVersions.map((version) => `v${version}`).join(" and ")}${exception}`));
  });
}

export function createChanges({ changes, committedState }, samples) {
  const activeChanges = changes.filter((change) => !isFinished(change));
  const finishedChanges = changes.filter(isFinished).slice(-MAX_FINISHED_CHANGE_COUNT).reverse();
  return [...activeChanges, ...finishedChanges].map((change) => createChange(change, committedState, samples));
}

function formatDurations(text) {
  return text.replace(/(\w+)Millis=(\d{4,})/g, (field, name, millis) => `${name} ${formatDuration(Math.round(millis / 1000))}`);
}

function markCommands(text) {
  return text.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));
}

export function createBlockers(blockers) {
  return createLimitedList(blockers, MAX_LIST_LENGTH, (blocker) => {
    const members = [
      blocker.service && `service ${blocker.service}`,
      blocker.build && `build ${blocker.build}`,
      blocker.host && `host ${blocker.host}`,
      blocker.memberCount && `${formatCount(blocker.memberCount)} running`,
      blocker.sessionIds.length === 1 && `session ${blocker.sessionIds[0]}`,
    ];
    return createElement(
      "div",
      `blocker ${blocker.kind.toLowerCase()}`,
      createElement("p", "", formatDurations(blocker.reason)),
      createNote(members.filter(Boolean).join(" · ")),
      createElement("p", "note", markCommands(blocker.nextAction && `Next: ${blocker.nextAction}`)),
    );
  });
}

export function createBuilds(status) {
  const getName = ({ build }) => `${build.service} ${build.build}`;
  const builds = status.builds
    .filter(({ build }) => !build.service.startsWith("phasegate-"))
    .sort((first, second) => getName(first).localeCompare(getName(second)));
  return createLimitedList(builds, MAX_LIST_LENGTH, ({ build, sessionCount }) => {
    const share = createElement("progress", "");
    share.value = sessionCount / Math.max(1, status.sessionCount);
    const codecs = build.capabilities.map(
      ({ format, versions }) => `${format} ${versions.map(({ version }) => `v${version}`).join(",")}`,
    );
    const heading = createRow(
      createElement("strong", "", build.service),
      createText("", build.build),
      createText("value", sessionCount ? formatCount(sessionCount) : "not running"),
    );
    return createElement("div", "build", heading, share, createNote(codecs.join(" · ")));
  });
}

export function createPasses(passes) {
  return createLimitedList(passes, MAX_LIST_LENGTH, ({ pass, finished, progress }) =>
    createElement(
      "div",
      "",
      createRow(
        createText("name", `${pass.format}/${pass.name}`),
        createText("value", finished ? "finished" : describeBackfill(progress)),
      ),
      createNote(
        [
          `${formatCount(progress.convertedRecordCount)} records`,
          !finished && `about ${formatCount(progress.remainingRecordCount)} remain`,
          !finished && progress.throttleReason,
        ]
          .filter(Boolean)
          .join(" · "),
      ),
    ),
  );
}

export function createNodes(nodes) {
  return nodes.map(({ kind, builds, registeredCount, expectedCount }) =>
    createRow(kind, createText("note", builds.join(", ")), createText("value", `${registeredCount} of ${expectedCount}`)),
  );
}

export function createQueues(queues) {
  return createLimitedList(queues, MAX_LIST_LENGTH, (queue) =>
    createRow(
      queue.queue,
      createText("note", `${formatCount(queue.deadLetterCount)} dead letters`),
      createText("note", queue.consumerServices.length ? "" : "no running build consumes it"),
      createText("value", `${formatCount(queue.pendingCount)} pending`),
    ),
  );
}

export function createLatencies(p99MicrosByOperation, samples) {
  const formatMicros = (micros) => `${(micros / 1000).toFixed(1)} ms`;
  return Object.entries(p99MicrosByOperation).map(([operation, micros]) => {
    const values = samples.map((sample) => sample.foregroundP99Micros[operation]).filter(Number.isFinite);
    const row = createRow(createText("name", operation), createSparkline(values), createText("value", formatMicros(micros)));
    row.title = `Highest plotted value: ${formatMicros(Math.max(micros, ...values))}`;
    return row;
  });
}

export function createStaleWriters(writers) {
  return createLimitedList(writers, MAX_LIST_LENGTH, (writer) =>
    createRow(
      createElement("code", "", writer.sessionId),
      createText("note", `at epoch ${writer.epoch}`),
      createText("value", `${formatCount(writer.refusedCount)} refused`),
    ),
  );
}

export function createHistory(entries) {
  const createEntry = (entry) =>
    createRow(
      createElement("time", "note", DATE_TIME.format(Number(entry.timeMillis))),
      createText("name", [entry.format, entry.description].filter(Boolean).join(": ")),
      createText("note", entry.actor),
    );
  return entries.map(createEntry).reverse();
}
