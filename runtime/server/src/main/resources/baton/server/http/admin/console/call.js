// The form that calls a workflow.

import {indent, post} from './api.js';
import {byId, formatTime, replaceOptions, showWaiting} from './dom.js';

const HORIZON_MARGIN_MILLIS = 60_000;
const STORED_CALL = 'baton-last-call';
const IN_DOUBT = 'The call may or may not have run. Press Call to send it again with the same ID, or New call for another.';
const ANSWERED = 'This call has run. Press Call to see its reply again, or New call to run it once more.';
const form = byId('call');
const fields = form.elements;
const output = byId('call-reply');
let workflows = [];
let made = {};
/** The tab stores a call from before it is sent until another follows, since a reload may come just after its reply. */
const stored = JSON.parse(sessionStorage.getItem(STORED_CALL));
/** The call that has no final reply. */
let inDoubt = stored?.isAnswered ? null : stored;
/** The last call that had one. */
let answered = stored?.isAnswered ? stored : null;
let horizonMillis = 0;

const chosen = () => workflows[fields.workflow.selectedIndex];

export function showCallable(deployed) {
  const isFirst = workflows.length === 0;
  workflows = deployed;
  replaceOptions(fields.workflow, workflows.map(({name}) => name));
  if (isFirst && stored) showStoredCall();
  fields.workflow.onchange();
}

function showStoredCall() {
  for (const name of ['workflow', 'target', 'arguments']) fields[name].value = stored[name];
  fields.callId.value = stored.id;
  made = stored.isIdMade ? {id: stored.id, call: stored.call} : {};
  Object.assign(output, {textContent: inDoubt ? IN_DOUBT : ANSWERED, className: inDoubt ? 'bad' : '', hidden: false});
}

const store = call => sessionStorage.setItem(STORED_CALL, JSON.stringify(call));

fields.workflow.onchange = () => {
  fields.target.hidden = chosen()?.isStatic ?? true;
  byId('signature').textContent = chosen()?.signature
    ?? (workflows.length > 0 ? 'A deploy has removed the chosen workflow. Choose another.' : '');
};

byId('new-call').onclick = () => {
  fields.callId.value = '';
  output.hidden = true;
  inDoubt = answered = null;
  store(null);
};

form.onsubmit = async event => {
  event.preventDefault();
  if (!chosen()) return;
  const [className, method] = chosen().name.split('.');
  const path = [className, ...(chosen().isStatic ? [] : [fields.target.value]), method];
  fields.callId.value = fields.callId.value.trim();
  const call = JSON.stringify([path, withoutSpaces(fields.arguments.value)]);
  const id = idFor(call);
  const sent = id === inDoubt?.id ? inDoubt : {
    id, call, isIdMade: id === made.id, workflow: chosen().name, target: fields.target.value, arguments: fields.arguments.value,
  };
  store(sent);
  showWaiting(output);
  setBusy(true);
  const {status, body, text} = await post(fields.callToken.value, id, fields.arguments.value, 'v1', 'call', ...path);
  setBusy(false);
  horizonMillis = body.horizon ?? horizonMillis;
  // A read only echoes its ID, so it says nothing of a call that has the same.
  const isFinal = (status === 200 || status === 422) && body.status !== 'read';
  if (status === 0 || status >= 500) inDoubt = sent;
  else if (isFinal && sent === inDoubt) inDoubt = null;
  // The reason comes first, since the box may be too short for the whole reply.
  output.textContent = [reasonIn(body), noteOn(id, status, body), text && indent(text)].filter(Boolean).join('\n');
  if (isFinal) answered = {...sent, call, target: fields.target.value, arguments: fields.arguments.value, isAnswered: true};
  store(inDoubt ?? answered);
  output.className = status === 200 ? '' : 'bad';
};

const withoutSpaces = json => json.replace(/("(?:[^"\\]|\\.)*")|\s/g, '$1');

/** An exception's message, such as a key, may mean nothing without its class. */
function reasonIn({status, error}) {
  if (status !== 'aborted') return error?.message;
  return ['aborted', error.type.split(/[.$]/).at(-1), error.message].filter(Boolean).join(': ');
}

/** Says whether and when the call ran, since a stored reply looks just like a new one. */
function noteOn(id, status, reply) {
  if (reply.status === 'read') return null;
  if (status === 409) return 'An earlier call has run under this ID. Press New call to send another.';
  if (id === inDoubt?.id) return IN_DOUBT;
  if (reply.position === undefined || reply.time === undefined) return null;
  return id === answered?.id
    ? `This is the first reply, of ${formatTime(reply.time)}. Press New call to run it again.`
    : `It ran at ${formatTime(reply.time)}.`;
}

/**
 * The same call keeps its ID, so that a double click or a retry takes effect once. A call in doubt keeps it through
 * any edit, since only the worker can tell whether two texts mean the same. The operator's own ID always stands.
 */
function idFor(call) {
  const id = fields.callId.value;
  if (id === made.id && id === inDoubt?.id) made.call = call;
  if (id === '' || (id === made.id && call !== made.call)) {
    made = {id: datedId(), call};
    fields.callId.value = made.id;
  }
  return fields.callId.value;
}

/** A UUIDv7, so that its reply can expire. It is dated past the horizon even if this browser's clock is behind. */
function datedId() {
  const time = Math.max(Date.now(), horizonMillis + HORIZON_MARGIN_MILLIS).toString(16).padStart(12, '0');
  const random = Array.from(crypto.getRandomValues(new Uint8Array(18)), byte => (byte & 15).toString(16)).join('');
  return `${time.slice(0, 8)}-${time.slice(8)}-7${random.slice(0, 3)}-8${random.slice(3, 6)}-${random.slice(6)}`;
}

/** Nothing that makes up the call can be edited meanwhile, so a reply appears under the arguments that it answers. */
function setBusy(isBusy) {
  form.querySelectorAll('button, select').forEach(control => (control.disabled = isBusy));
  form.querySelectorAll('input').forEach(input => (input.readOnly = isBusy));
}
