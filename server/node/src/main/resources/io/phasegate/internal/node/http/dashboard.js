import { countNodes, listAlerts } from "./alerts.js";
import { formatTime } from "./chart.js";
import { createNote } from "./elements.js";
import * as views from "./views.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const MAX_SAMPLE_COUNT = 900;
const HISTORY_ENTRY_COUNT = 1000;

let samples = [];
let lastUpdateMillis = null;

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) }).catch(() => {
    throw new Error("this coordinator does not answer");
  });
  if (response.status >= 500) {
    throw new Error("this coordinator cannot reach a leader");
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  return body;
}

/** Replaces only the nodes that differ, so that the text of the others stays selected. */
function updateChildren(parent, replacement) {
  const newChildren = [...replacement.childNodes];
  if (newChildren.length !== parent.childNodes.length) {
    parent.replaceChildren(...newChildren);
    return;
  }
  [...parent.childNodes].forEach((child, index) => {
    if (child.cloneNode().isEqualNode(newChildren[index].cloneNode())) {
      updateChildren(child, newChildren[index]);
    } else {
      child.replaceWith(newChildren[index]);
    }
  });
}

function updatePanel(id, children, emptyText) {
  const replacement = document.createDocumentFragment();
  replacement.append(...(children.length || !emptyText ? children : [createNote(emptyText)]));
  updateChildren(document.getElementById(id), replacement);
}

function showConnection(className, text) {
  document.body.className = className;
  document.getElementById("connection").textContent = text;
}

async function refreshPage() {
  try {
    const [cluster, status, history, newSamples] = await Promise.all([
      fetchJson("api/cluster"),
      fetchJson("api/status"),
      fetchJson(`api/history?limit=${HISTORY_ENTRY_COUNT}`),
      fetchJson(`api/samples?afterMillis=${samples.at(-1)?.timeMillis ?? 0}`),
    ]);
    samples = [...samples, ...newSamples].slice(-MAX_SAMPLE_COUNT);
    const nodes = countNodes(cluster, status);
    const alerts = listAlerts(status);
    document.title = `${alerts.length ? `(${alerts.length}) ` : ""}Phasegate · ${cluster.name}`;
    updatePanel("cluster-name", [cluster.name]);
    updatePanel("alerts", views.createBlockers(alerts));
    updatePanel("summary", views.createSummary(status));
    updatePanel("changes", views.createChanges(status, samples), "No change has been started.");
    updatePanel("deployable", views.createDeployableBuilds(status), "No format is registered.");
    updatePanel("history", views.createHistory(history.entries), "None.");
    updatePanel("passes", views.createPasses(status.passes), "None.");
    updatePanel("builds", views.createBuilds(status), "No application has registered.");
    updatePanel("nodes", views.createNodes(nodes));
    updatePanel("queues", views.createQueues(status.queues), "None.");
    updatePanel("latency", views.createLatencies(status.foregroundP99Micros, samples), "No traffic.");
    updatePanel("stale-writers", views.createStaleWriters(status.staleWriters), "None since the leader's election.");
    lastUpdateMillis = Date.now();
    showConnection("live", `Live · leader ${status.leaderNodeId}`);
  } catch (error) {
    const age = lastUpdateMillis ? `Not updated since ${formatTime(lastUpdateMillis)}` : "No status";
    document.title = `No status: ${error.message} · Phasegate`;
    showConnection("stale", `${age}: ${error.message}`);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
