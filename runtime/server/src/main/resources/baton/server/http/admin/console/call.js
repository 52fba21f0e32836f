// The form that calls a workflow.

import {indent, post} from './api.js';
import {byId, replaceOptions, showWaiting} from './dom.js';

const HORIZON_MARGIN_MILLIS = 60_000;
const form = byId('call');
const fields = form.elements;
const output = byId('call-reply');
let workflows = [];
let made = {};
let horizonMillis = 0;

const chosen = () => workflows[fields.workflow.selectedIndex];

export function showCallable(deployed) {
  workflows = deployed;
  replaceOptions(fields.workflow, workflows.map(({name}) => name));
  fields.workflow.onchange();
}

fields.workflow.onchange = () => {
  fields.target.hidden = chosen()?.isStatic ?? true;
  byId('signature').textContent = chosen()?.signature ?? '';
};

byId('new-call').onclick = () => {
  fields.callId.value = '';
  output.hidden = true;
};

form.onsubmit = async event => {
  event.preventDefault();
  if (!chosen()) return;
  const [className, method] = chosen().name.split('.');
  const path = [className, ...(chosen().isStatic ? [] : [fields.target.value]), method];
  fields.callId.value = fields.callId.value.trim();
  const id = idFor(JSON.stringify([path, fields.arguments.value]));
  showWaiting(output);
  setBusy(true);
  const {status, body, text} = await post(fields.callToken.value, id, fields.arguments.value, 'v1', 'call', ...path);
  setBusy(false);
  horizonMillis = body.horizon ?? horizonMillis;
  const advice = 'The call may or may not have run. Press Call to send it again with the same ID.';
  const isInDoubt = status === 0 || status === 503;
  // The reason comes first, since the box may be too short for the whole reply.
  output.textContent = [body.error?.message, isInDoubt ? advice : text && indent(text)].filter(Boolean).join('\n');
  output.className = status === 200 ? '' : 'bad';
};

/** The same call keeps its ID, so that a double click or a retry takes effect once. The operator's own ID always stands. */
function idFor(call) {
  if (fields.callId.value === '' || (fields.callId.value === made.id && call !== made.call)) {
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
