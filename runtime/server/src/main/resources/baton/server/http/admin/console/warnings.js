// What an operator must see first. It stays in view, and says only what the latest poll did.

import {byId} from './dom.js';

const RECENT_MILLIS = 60_000;
const MIN_STALL_MILLIS = 2_000;
const seenWorkers = new Set();

/** As in "2 of 3 workers", or null if none is missing. A worker that is between two generations lists no members. */
export function shortfallOf({members, gauges}) {
  const expected = gauges?.expected_workers;
  return members.length > 0 && members.length < expected ? `${members.length} of ${expected} workers` : null;
}

/** Returns whether anything is wrong now. */
export function showWarnings(status) {
  const {members, logNodes, events} = status;
  const present = new Set(members.map(member => member.name));
  present.forEach(name => seenWorkers.add(name));
  const gone = present.size > 0 ? [...seenWorkers].filter(name => !present.has(name)) : [];
  const suspicion = events.findLast(event =>
    event.what.startsWith('suspected') && Date.now() - event.timeMillis < RECENT_MILLIS);
  const problems = [
    shortfallOf(status) && `The cluster has only ${shortfallOf(status)}, by --expect-workers.`,
    gone.length > 0 && `No longer in the cluster, and missing from the aborts below: ${gone.join(', ')}.`,
    status.hasOutdatedCode && 'The code is outdated, and runs no call until it is deployed again.',
    ...members.map(({name, report}) => report?.diskStalledMillis >= MIN_STALL_MILLIS && `The disk of ${name} has stalled.`),
    ...logNodes.map(problemOfLogNode),
  ].filter(Boolean);
  const lately = suspicion ? [`In the last minute, ${suspicion.what}: ${suspicion.detail}.`] : [];
  replaceWarnings([...problems, ...lately].join(' '), gone.length > 0);
  return problems.length > 0;
}

function problemOfLogNode(node) {
  if (!node.up) return `Log node ${node.id} does not answer.`;
  return node.streamsInSync < node.streams && `Log node ${node.id} is not in sync.`;
}

/** A poll that fails replaces them too, since the earlier ones may no longer be true. */
export function replaceWarnings(text, offersToForget = false) {
  byId('warnings').hidden = text === '';
  byId('forget-workers').hidden = !offersToForget;
  if (byId('warning-text').textContent !== text) byId('warning-text').textContent = text;
}

byId('forget-workers').onclick = () => seenWorkers.clear();
