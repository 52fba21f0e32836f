// Small helpers for building the page. Text always goes in as text, since keys come from clients.

const SVG = 'http://www.w3.org/2000/svg';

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

export function formatMillis(value) {
  return Number.isFinite(value) ? `${formatCount(value)} ms` : '–';
}
