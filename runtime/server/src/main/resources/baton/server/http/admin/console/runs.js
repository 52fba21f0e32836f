// How many runs of one class are at each of its waits.

import {getSlowly} from './api.js';
import {byId, formatCount, html, replaceOptions} from './dom.js';

const form = byId('runs');
const counts = byId('waits');
let latestAsked;

export function showRunClasses(names) {
  form.hidden = names.length === 0;
  replaceOptions(form.elements.counted, names);
}

form.elements.counted.onchange = () => {
  latestAsked = undefined;
  counts.replaceChildren();
};

form.onsubmit = async event => {
  event.preventDefault();
  showNote('quiet', 'Reading the log…');
  const asked = getSlowly('v1', 'admin', 'runs', form.elements.counted.value);
  latestAsked = asked;
  const {status, body} = await asked;
  if (latestAsked !== asked) return;
  if (status !== 200) {
    showNote('bad', body.error.message);
  } else if (Object.keys(body.waiting).length === 0) {
    showNote('quiet', 'No run is waiting.');
  } else {
    counts.replaceChildren(
      html('tr', {}, html('th', {}, 'wait'), html('th', {}, 'runs')),
      ...Object.entries(body.waiting).map(([wait, count]) =>
        html('tr', {}, html('td', {}, wait), html('td', {}, formatCount(count)))));
  }
};

function showNote(colour, text) {
  counts.replaceChildren(html('tr', {}, html('td', {class: colour}, text)));
}
