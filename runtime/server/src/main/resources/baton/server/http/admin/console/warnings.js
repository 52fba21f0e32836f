// What an operator must see first: workers that are gone, and log nodes that do not answer.

import {byId} from './dom.js';

const RECENT_MILLIS = 60_000;
const seenWorkers = new Set();

export function showWarnings({members, logNodes, events}) {
  const present = new Set(members.map(member => member.name));
  present.forEach(name => seenWorkers.add(name));
  // A worker that is between two generations lists no members.
  const gone = present.size > 0 ? [...seenWorkers].filter(name => !present.has(name)) : [];
  const suspicion = events.findLast(event =>
    event.what.startsWith('suspected') && Date.now() - event.timeMillis < RECENT_MILLIS);
  const warnings = [
    gone.length > 0 && `No longer in the cluster, and missing from the aborts below: ${gone.join(', ')}.`,
    suspicion && `In the last minute, ${suspicion.what}: ${suspicion.detail}.`,
    ...logNodes.filter(node => !node.up).map(node => `Log node ${node.id} does not answer.`),
  ].filter(Boolean).join(' ');
  byId('warnings').hidden = warnings === '';
  byId('forget-workers').hidden = gone.length === 0;
  if (byId('warning-text').textContent !== warnings) byId('warning-text').textContent = warnings;
}

byId('forget-workers').onclick = () => seenWorkers.clear();
