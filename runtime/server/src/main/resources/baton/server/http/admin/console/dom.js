// Small helpers for building the page. Text always goes in as text, since keys come from clients.

const SVG = 'http://www.w3.org/2000/svg';

let pressed = null;
addEventListener('pointerdown', event => (pressed = event.button === 0 ? event.target : null));
for (const type of ['pointerup', 'pointercancel']) addEventListener(type, () => (pressed = null));

export const byId = id => document.getElementById(id);

export function html(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS(SVG, tag), attributes, children);
}

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element[name] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

/** Rows stay while one is pressed or has selected text, which replacing it would undo. The focus moves to the new row. */
export function replaceRows(id, rows, whenEmpty) {
  const note = html('tr', {}, html('td', {class: 'quiet'}, whenEmpty));
  return replaceUnlessInUse(byId(id), rows.length > 0 ? rows : [note]);
}

/** Returns whether it replaced them. */
export function replaceUnlessInUse(parent, children) {
  const selection = getSelection();
  const isHeld = !selection.isCollapsed && parent.contains(selection.anchorNode);
  parent.classList.toggle('held', isHeld);
  if (isHeld || parent.contains(pressed)) return false;
  const focused = parent.contains(document.activeElement) ? nameOf(document.activeElement) : null;
  parent.replaceChildren(...children);
  [...parent.querySelectorAll('button')].find(button => nameOf(button) === focused)?.focus({preventScroll: true});
  return true;
}

const nameOf = button => button.title || button.textContent;

/** The choice stays if it is still offered. Otherwise nothing is chosen, since the operator chose no other. */
export function replaceOptions(select, names) {
  const chosen = select.length > 0 ? select.value : names[0];
  select.replaceChildren(...names.map(name => html('option', {}, name)));
  select.selectedIndex = names.indexOf(chosen);
}

/** Replaces the last answer, which would otherwise pass for that of the new question. */
export function showWaiting(output) {
  output.textContent = 'Waiting…';
  output.className = 'quiet';
  output.hidden = false;
}

export function formatCount(value) {
  if (!Number.isFinite(value)) return '–';
  return value.toLocaleString('en', {maximumFractionDigits: value < 10 ? 1 : 0});
}

export const formatTime = millis => new Date(millis).toLocaleString('sv');

export function formatMillis(value) {
  return Number.isFinite(value) ? `${formatCount(value)} ms` : '–';
}
