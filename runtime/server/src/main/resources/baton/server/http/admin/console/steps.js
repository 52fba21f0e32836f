// Draws a method's splits from top to bottom, with a line wherever one may follow another.

import {byId, html, svg} from './dom.js';

const ROW_HEIGHT = 38;
const GUTTER = 96;
const END = -1;
const ROUTES = {
  travels: {colour: 'first', meaning: 'the rest of the method goes along in the message'},
  parks: {colour: 'second', meaning: 'it waits here for the answer'},
  tail: {colour: 'good', meaning: 'nothing is left to do'},
  slow: {colour: 'bad', meaning: 'it waits beneath code that cannot be split'},
};

let methods = [];

export function showWorkflows({workflows, steps}) {
  methods = steps.methods ?? [];
  const splitCount = workflow => methodNamed(workflow.declaredAs)?.splits.length ?? 0;
  const buttons = workflows.map(workflow => {
    const onclick = () => {
      buttons.forEach(each => each.setAttribute('aria-current', each === button));
      draw(workflow.declaredAs, workflow.signature);
    };
    const button = html('button', {class: 'link', onclick}, workflow.name);
    return button;
  });
  byId('workflows').replaceChildren(...buttons);
  const counts = workflows.map(splitCount);
  buttons[counts.indexOf(Math.max(...counts))]?.click();
}

const methodNamed = name => methods.find(method => method.name === name);

function draw(name, title) {
  const overloads = methods.filter(method => method.name === name && method.splits.length > 0);
  const parts = overloads.flatMap(method => [
    html('div', {class: 'flow'}, lines(method), html('ol', {},
      edgeRow(`start, in ${method.file.split('/').at(-1)}`), ...method.splits.map(splitRow), edgeRow('return'))),
    legend(method),
  ]);
  const oneStep = html('p', {class: 'quiet'}, 'One step: it calls no other object.');
  byId('diagram').replaceChildren(html('h3', {}, title), ...(parts.length > 0 ? parts : [oneStep]));
}

function edgeRow(text) {
  return html('li', {class: 'quiet'}, html('span', {class: 'line'}), text);
}

function splitRow({line, calls, route, live}) {
  const callee = methodNamed(calls)
    ? html('button', {class: 'link callee', onclick: () => draw(calls, calls)}, calls)
    : html('span', {class: 'callee'}, calls);
  return html('li', {},
    html('span', {class: 'line'}, line), callee,
    html('span', {class: `pill ${ROUTES[route].colour}`}, route),
    html('span', {class: 'live', title: live.join(', ')}, live.map(withoutType).join(', ')));
}

const withoutType = variable => variable.split(' ').at(-1);

function legend({splits}) {
  const used = Object.keys(ROUTES).filter(route => splits.some(split => split.route === route));
  return html('p', {class: 'legend'}, ...used.flatMap(route => [
    html('b', {class: ROUTES[route].colour}, route), `: ${ROUTES[route].meaning}. `,
  ]), 'The names are the values that it keeps.');
}

/** Row 0 is the start, and the last row the return. */
function lines({first, splits}) {
  const lastRow = splits.length + 1;
  const x = GUTTER - 8;
  const y = row => (row + 0.5) * ROW_HEIGHT;
  const paths = [first, ...splits.map(split => split.next)].flatMap((successors, from) =>
    successors.map(next => {
      const to = next === END ? lastRow : next + 1;
      const bulge = to === from + 1 ? 0 : Math.min(110, 18 + 11 * Math.abs(to - from));
      const spread = to === from ? 14 : 0;
      const controls = `${x - bulge} ${y(from) + spread} ${x - bulge} ${y(to) - spread}`;
      return svg('path', {class: to > from ? '' : 'back', d: `M${x} ${y(from)}C${controls} ${x} ${y(to)}`});
    }));
  const colours = ['quiet', ...splits.map(split => ROUTES[split.route].colour), 'quiet'];
  const dots = colours.map((colour, row) => svg('circle', {class: colour, cx: x, cy: y(row), r: 6.5}));
  return svg('svg', {width: GUTTER, height: (lastRow + 1) * ROW_HEIGHT}, ...paths, ...dots);
}
