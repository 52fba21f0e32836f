// The slowest recent call of each workflow: where its time went, and what it waited for.

import {formatCount, formatMillis, html, replaceRows} from './dom.js';
import {linkTo} from './lookups.js';

const STAGES = ['queue', 'run', 'commit', 'reply'];

export function showSlowest(calls) {
  const head = html('tr', {}, html('th', {}, 'workflow'), html('th', {}, 'request'),
    ...['in all', ...STAGES].map(title => html('th', {class: 'number'}, title)), html('th', {}, 'at its host'));
  replaceRows('slowest', calls.length > 0 ? [head, ...calls.map(row)] : [], 'No call has run in the last minute.');
}

function row({workflow, id, ageMillis, stages}) {
  const times = STAGES.map(stage => stages[`${stage}Millis`]);
  return html('tr', {},
    html('td', {}, workflow),
    html('td', {}, id || 'a read', ' ', html('span', {class: 'quiet'}, `${Math.round(ageMillis / 1000)} s ago`)),
    ...[times.reduce((a, b) => a + b), ...times].map(millis => html('td', {class: 'number'}, formatMillis(millis))),
    html('td', {}, ...(stages.host ? causes(stages.host) : [])));
}

/** A heavy call's time includes its own runs, so it cannot be put down to the object. */
function causes({millis, attemptCount, isHeavy, object, workflow}) {
  return [
    `${isHeavy ? 'Heavy. Its own work and any waits took' : 'Waited'} ${formatMillis(millis)}`,
    ...(object ? [isHeavy ? '. It used ' : ' for ', linkTo(object)] : []),
    workflow ? ` behind ${workflow}` : '',
    attemptCount > 1 ? `, and ran ${formatCount(attemptCount)} times.` : '.',
  ];
}
