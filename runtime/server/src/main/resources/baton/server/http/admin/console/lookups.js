// The forms: an object by its name, a request by its ID, and the timers and effects that are pending.

import {get, getSlowly, getWith, indent} from './api.js';
import {byId, html, replaceOptions, showWaiting} from './dom.js';

const objectForm = byId('inspect');
const requestForm = byId('look-up');
const latestAsked = new Map();

export function showEntityClasses(names) {
  replaceOptions(objectForm.elements.className, names);
}

/** A node of an index is plain text, since it is no entity and has no fields to show. */
export function linkTo(name) {
  return name.startsWith('$IndexNode/')
    ? html('span', {}, name, ' ', html('span', {class: 'quiet'}, 'part of an index'))
    : html('button', {class: 'link', onclick: () => inspect(name)}, name);
}

export function linkToRequest(id) {
  const onclick = () => {
    requestForm.elements.requestId.value = id;
    requestForm.requestSubmit();
    requestForm.scrollIntoView({block: 'center'});
  };
  return html('button', {class: 'link', onclick}, id);
}

/** The name is "Class/key". */
export function inspect(name) {
  const slash = name.indexOf('/');
  objectForm.elements.className.value = name.slice(0, slash);
  objectForm.elements.key.value = name.slice(slash + 1);
  objectForm.requestSubmit();
  objectForm.scrollIntoView({block: 'nearest'});
}

objectForm.onsubmit = event => {
  event.preventDefault();
  const {className, key} = objectForm.elements;
  const asked = event.submitter?.name === 'changes'
    ? getSlowly({key: key.value}, 'v1', 'admin', 'history', className.value)
    : getWith({key: key.value}, 'v1', 'admin', 'entities', className.value, '');
  show(byId('state'), asked);
};

requestForm.onsubmit = event => {
  event.preventDefault();
  show(byId('reply'), get('v1', 'requests', requestForm.elements.requestId.value.trim()));
};

byId('pending').onsubmit = event => {
  event.preventDefault();
  show(byId('overdue'), get('v1', 'admin', 'pending'));
};

/** An answer that comes after a later question is dropped. */
async function show(output, asked) {
  latestAsked.set(output, asked);
  showWaiting(output);
  const {status, body, text} = await asked;
  if (latestAsked.get(output) !== asked) return;
  const isFound = status === 200 || status === 422;
  output.textContent = isFound ? indent(text) : body.error.message;
  output.className = isFound ? '' : 'bad';
}
