// How many runs of one class are at each of its waits. A wait leads to its runs, and each of those to its object.

import {getSlowly} from './api.js';
import {byId, formatCount, html, replaceOptions} from './dom.js';
import {inspect} from './lookups.js';

const PAGE_KEYS = 50;
const form = byId('runs');
const counts = byId('waits');
const keys = byId('waiting-keys');
let latestAsked;

export function showRunClasses(names) {
  form.hidden = names.length === 0;
  replaceOptions(form.elements.counted, names);
}

form.elements.counted.onchange = () => {
  latestAsked = undefined;
  counts.replaceChildren();
  keys.replaceChildren();
};

form.onsubmit = async event => {
  event.preventDefault();
  const className = form.elements.counted.value;
  const showNote = (colour, text) => counts.replaceChildren(html('tr', {}, html('td', {class: colour}, text)));
  keys.replaceChildren();
  const answer = await ask(className, {}, showNote);
  if (!answer) return;
  const rows = Object.entries(answer.waiting).map(([at, count]) => html('tr', {},
    html('td', {}, html('button', {type: 'button', class: 'link', onclick: () => showKeys(className, {at})}, at)),
    html('td', {}, formatCount(count))));
  if (rows.length === 0) showNote('quiet', 'No run is waiting.');
  else counts.replaceChildren(html('tr', {}, html('th', {}, 'wait'), html('th', {}, 'runs')), ...rows);
};

/** The page has the wait, and after the first one the key that it follows. */
async function showKeys(className, page) {
  const note = (colour, text) => html('li', {class: `note ${colour}`}, text);
  const answer = await ask(className, {keys: '', limit: PAGE_KEYS, ...page}, (...parts) => keys.replaceChildren(note(...parts)));
  if (!answer) return;
  const item = (text, onclick, style = '') => html('li', {}, html('button', {type: 'button', class: style, onclick}, text));
  keys.replaceChildren(
    note('quiet', answer.keys.length > 0 ? `At ${page.at}:` : `No more runs are at ${page.at}.`),
    ...answer.keys.map(key => item(key, () => inspect(`${className}/${key}`))),
    ...(typeof answer.next === 'string' ? [item('more…', () => showKeys(className, {...page, after: answer.next}), 'link')] : []));
}

/** Null if it failed, or a later question has been asked. */
async function ask(className, parameters, showNote) {
  showNote('quiet', 'Reading the log…');
  const asked = getSlowly(parameters, 'v1', 'admin', 'runs', className);
  latestAsked = asked;
  const {status, body} = await asked;
  if (latestAsked !== asked) return null;
  if (status !== 200) showNote('bad', body.error.message);
  return status === 200 ? body : null;
}
