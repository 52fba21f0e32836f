// A line chart of the last minute.

import {svg} from './dom.js';

export const WINDOW_SECONDS = 60;
const LEFT = 44;
const TOP = 8;
const BOTTOM = 18;

/** Each sample has `seconds`. Each series names a field of the samples and a colour class. */
export function drawChart(element, samples, series) {
  const {width, height} = element.getBoundingClientRect();
  const values = samples.flatMap(sample => series.map(({field}) => sample[field] || 0));
  const top = roundUp(Math.max(1, ...values));
  const now = samples.at(-1)?.seconds ?? 0;
  const x = seconds => width - ((now - seconds) / WINDOW_SECONDS) * (width - LEFT);
  const y = value => TOP + (1 - value / top) * (height - TOP - BOTTOM);

  const parts = [0, top / 2, top].flatMap(level => [
    svg('line', {x1: LEFT, x2: width, y1: y(level), y2: y(level)}),
    svg('text', {x: LEFT - 8, y: y(level) + 4, 'text-anchor': 'end'},
      level.toLocaleString('en', {notation: 'compact'})),
  ]);
  parts.push(svg('text', {x: LEFT, y: height - 2}, 'a minute ago'));
  parts.push(svg('text', {x: width, y: height - 2, 'text-anchor': 'end'}, 'now'));
  for (const {field, colour} of series) {
    for (const run of unbrokenRuns(samples, field)) {
      const points = run.map(sample => `${x(sample.seconds)},${y(sample[field])}`).join(' ');
      const base = `${x(run.at(-1).seconds)},${y(0)} ${x(run[0].seconds)},${y(0)}`;
      parts.push(svg('polygon', {class: colour, points: `${points} ${base}`}));
      parts.push(svg('polyline', {class: colour, points}));
      if (run.length === 1) parts.push(svg('circle', {class: colour, cx: x(run[0].seconds), cy: y(run[0][field]), r: 2.5}));
    }
  }
  element.replaceChildren(...parts);
}

/** A second with no measurement is a gap in the line, not a zero. */
function unbrokenRuns(samples, field) {
  const runs = [[]];
  for (const sample of samples) {
    if (Number.isFinite(sample[field])) runs.at(-1).push(sample);
    else runs.push([]);
  }
  return runs.filter(run => run.length > 0);
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 4, 6, 8, 10].find(step => step * power >= value) * power;
}
