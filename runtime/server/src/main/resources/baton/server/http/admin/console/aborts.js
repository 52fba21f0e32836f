// Recent aborts by workflow and error. A group leads to its requests, and a request to its stack trace.

import {get} from './api.js';
import {byId, formatCount, formatTime, html, replaceRows, replaceUnlessInUse} from './dom.js';

/** Every poll asks every worker. */
const POLL_MILLIS = 3000;
let polledMillis = -Infinity;
let groupsText;
let openGroup;
let openRequest;

const nameOf = group => `${group.workflow}: ${group.error}`;

export async function pollAborts() {
  if (performance.now() - polledMillis < POLL_MILLIS) return;
  polledMillis = performance.now();
  const {status, body, text} = await get('v1', 'admin', 'aborts');
  const isComplete = status === 200 && body.silentWorkers.length === 0;
  byId('aborts-missing').hidden = isComplete;
  byId('aborts-missing').textContent = status === 200
    ? `No answer from ${body.silentWorkers.join(', ')}, so some may be missing.`
    : `This list may be out of date: ${body.error.message}`;
  if (status !== 200 || text === groupsText) return;
  const head = html('tr', {}, html('th', {}, 'workflow'), html('th', {}, 'error'),
    html('th', {class: 'number'}, 'replies'), html('th', {class: 'number'}, 'last'));
  // By name, so that a row does not move from under the pointer.
  const rows = body.groups.toSorted((a, b) => nameOf(a).localeCompare(nameOf(b))).map(groupRow);
  const open = body.groups.find(group => nameOf(group) === openGroup);
  const whenEmpty = isComplete ? 'No request has aborted since these workers started.' : 'Unknown.';
  if (replaceRows('abort-groups', rows.length > 0 ? [head, ...rows] : [], whenEmpty)) {
    groupsText = text;
  }
  if (open) showRequests(open);
  else closeGroup();
}

function closeGroup() {
  openGroup = openRequest = undefined;
  byId('abort-details').hidden = true;
}

function groupRow(group) {
  const onclick = () => {
    markCurrent(byId('abort-groups'), row);
    showRequests(group);
  };
  const row = html('tr', {onclick, 'aria-current': openGroup === nameOf(group)},
    html('td', {}, html('button', {class: 'link', title: nameOf(group)}, group.workflow)),
    html('td', {}, group.error),
    html('td', {class: 'number'}, formatCount(group.count)),
    html('td', {class: 'number quiet'}, formatTime(group.lastTime)));
  return row;
}

function markCurrent(parent, current) {
  for (const child of parent.children) child.setAttribute('aria-current', child === current);
}

/** A group that is open already keeps its open request, since opening one runs it again. */
async function showRequests(group) {
  if (openGroup !== nameOf(group)) openRequest = undefined;
  openGroup = nameOf(group);
  const {status, body, text} = await get('v1', 'admin', 'aborts', group.workflow, group.error);
  if (openGroup !== nameOf(group)) return;
  const buttons = (status === 200 ? parseKeepingDigits(text).requests : []).map(request => {
    const onclick = () => {
      markCurrent(byId('abort-requests'), button);
      showRequest(group, request);
    };
    const button = html('button', {class: 'link', title: request.id, onclick, 'aria-current': request.id === openRequest?.id}, request.id);
    return button;
  });
  byId('abort-title').textContent = openGroup;
  replaceUnlessInUse(byId('abort-requests'), buttons);
  if (openRequest) return;
  byId('abort').replaceChildren(status === 200 ? 'These have been forgotten meanwhile.' : body.error.message);
  byId('abort-details').hidden = false;
  buttons[0]?.click();
}

/** Plain parsing would round a long among the arguments, and drop the zeros of 20.00. */
function parseKeepingDigits(text) {
  return JSON.parse(text, (_, value, context) =>
    (context && typeof value === 'number' && String(value) !== context.source ? JSON.rawJSON(context.source) : value));
}

async function showRequest(group, request) {
  openRequest = request;
  const code = text => html('pre', {}, text);
  const trace = html('div', {id: 'trace', class: 'quiet'}, 'Running it again, on a copy of the state…');
  const rows = [
    ['request ID', code(request.id)],
    ['when', `${formatTime(request.time)}, at position ${formatCount(request.position)}`],
    ...(request.key === null ? [] : [['key', code(request.key)]]),
    ['arguments', request.arguments === null ? 'Too large to keep.' : code(JSON.stringify(request.arguments))],
    ['message', request.message ?? 'None.'],
    ['stack trace', trace],
  ];
  byId('abort').replaceChildren(
    html('dl', {}, ...rows.flatMap(([name, value]) => [html('dt', {}, name), html('dd', {}, value)])));
  const {status, body} = await get('v1', 'admin', 'aborts', group.workflow, group.error, request.id, 'trace');
  if (openRequest !== request) return;
  const note = html('p', {class: 'quiet'}, status === 200 ? body.note : body.error.message);
  trace.className = '';
  trace.replaceChildren(body.lines?.length > 0 ? code(body.lines.join('\n')) : html('b', {}, 'Not available.'), note);
}
