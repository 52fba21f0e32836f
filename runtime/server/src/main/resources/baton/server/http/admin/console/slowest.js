// The slowest recent call of each workflow: where its time went, and what it waited for.

import {formatCount, formatMillis, html, replaceRows} from './dom.js';
import {linkTo, linkToRequest} from './lookups.js';

const STAGES = ['queue', 'run', 'commit', 'reply'];

export function showSlowest(calls) {
  const head = html('tr', {}, html('th', {}, 'workflow'), html('th', {}, 'request'),
    ...['in all', ...STAGES].map(title => html('th', {class: 'number'}, title)), html('th', {}, 'at its host'));
  const rows = calls.toSorted((a, b) => totalMillisOf(b) - totalMillisOf(a)).map(row);
  replaceRows('slowest', rows.length > 0 ? [head, ...rows] : [], 'No call has run in the last minute.');
}

const timesOf = ({stages}) => STAGES.map(stage => stages[`${stage}Millis`]);
const totalMillisOf = call => timesOf(call).reduce((a, b) => a + b);

function row(call) {
  const {workflow, id, ageMillis, stages} = call;
  return html('tr', {},
    html('td', {}, workflow),
    html('td', {}, id ? linkToRequest(id) : 'a read', ' ', html('span', {class: 'quiet'}, `${Math.round(ageMillis / 1000)} s ago`)),
    ...[totalMillisOf(call), ...timesOf(call)].map(millis => html('td', {class: 'number'}, formatMillis(millis))),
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
