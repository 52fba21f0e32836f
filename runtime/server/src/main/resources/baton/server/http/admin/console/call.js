// The form that calls a workflow.

import {indent, post} from './api.js';
import {byId, html} from './dom.js';

const form = byId('call');
const fields = form.elements;
let workflows = [];

const chosen = () => workflows[fields.workflow.selectedIndex];

export function showCallable(deployed) {
  const before = fields.workflow.value;
  workflows = deployed;
  fields.workflow.replaceChildren(...workflows.map(({name}) => html('option', {}, name)));
  if (workflows.some(({name}) => name === before)) fields.workflow.value = before;
  fields.workflow.onchange();
}

fields.workflow.onchange = () => {
  fields.target.hidden = chosen()?.isStatic ?? true;
  byId('signature').textContent = chosen()?.signature ?? '';
};

form.onsubmit = async event => {
  event.preventDefault();
  const [className, method] = chosen().name.split('.');
  const target = chosen().isStatic ? [] : [fields.target.value];
  const button = form.querySelector('button');
  button.disabled = true; // Without an ID, a second click would be a second request.
  const {status, body, text} = await post(fields.callToken.value, fields.callId.value,
    fields.arguments.value, 'v1', 'call', className, ...target, method);
  button.disabled = false;
  const output = byId('call-reply');
  output.textContent = status === 0 ? `${body.error.message} The call may or may not have run.` : indent(text);
  output.className = status === 200 ? '' : 'bad';
  output.hidden = false;
};
