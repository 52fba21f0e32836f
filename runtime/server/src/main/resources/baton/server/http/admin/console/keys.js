// The keys of one class, a page at a time. Each leads to its object.

import {getWith} from './api.js';
import {byId, html, replaceOptions} from './dom.js';
import {inspect} from './lookups.js';

const PAGE_KEYS = 50;
const form = byId('list');
const next = byId('next-keys');
let latestAsked;

export function showListableClasses(names) {
  replaceOptions(form.elements.listed, names);
}

form.onsubmit = event => {
  event.preventDefault();
  showPage(form.elements.listed.value, '');
};

form.elements.listed.onchange = () => {
  latestAsked = undefined;
  next.hidden = true;
  byId('keys').replaceChildren();
};

async function showPage(className, cursor) {
  next.hidden = true;
  byId('keys').replaceChildren(html('li', {class: 'quiet'}, 'Reading the log…'));
  const asked = getWith({cursor, limit: PAGE_KEYS}, 'v1', 'admin', 'entities', className);
  latestAsked = asked;
  const {status, body} = await asked;
  if (latestAsked !== asked) return;
  if (status !== 200) {
    byId('keys').replaceChildren(html('li', {class: 'bad'}, body.error.message));
  } else if (body.keys.length === 0 && body.cursor) {
    await showPage(className, body.cursor);
  } else {
    const items = body.keys.map(key =>
      html('li', {}, html('button', {type: 'button', onclick: () => inspect(`${className}/${key}`)}, key)));
    byId('keys').replaceChildren(...(items.length ? items : [html('li', {class: 'quiet'}, 'No more keys.')]));
    next.hidden = !body.cursor;
    next.onclick = () => showPage(className, body.cursor);
  }
}
