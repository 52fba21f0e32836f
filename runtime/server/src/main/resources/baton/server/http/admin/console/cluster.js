// The workers, the hottest objects, the dearest workflows, and what has happened to the cluster.

import {byId, formatCount, html, replaceRows} from './dom.js';
import {linkTo} from './lookups.js';
import {Recent} from './recent.js';

const HOTTEST_SHOWN = 6;
const HOTTEST_SECONDS = 5;
const TROUBLE = /suspected|broken|evicted|deposed|outnumbered|trouble|bad|wiped|failed|quarantined/;
const UNKNOWN = 'Unknown, until every worker serves and has reported.';

const recentHottest = new Recent(HOTTEST_SECONDS);

export function showCluster(status) {
  showWorkers(status);
  showLogNodes(status);
  showHottest(status);
  showDeferrals(status);
  showEvents(status.events);
  showEffectBacklogs(status);
}

/** Fills a table that is made from the workers' reports. A missing report is not an empty one. */
function showReported(id, rows, hasAllReports, whenEmpty) {
  const caveat = html('tr', {}, html('td', {class: 'bad', colspan: 5}, 'Some may be missing, until every worker serves and has reported.'));
  replaceRows(id, hasAllReports || rows.length === 0 ? rows : [caveat, ...rows], hasAllReports ? whenEmpty : UNKNOWN);
}

function showEffectBacklogs({effectBacklogs, hasAllReports}) {
  const head = html('tr', {}, html('th', {}, 'class'),
    ...['pending', 'failing', 'oldest'].map(title => html('th', {class: 'number'}, title)), html('th', {}, 'last error'));
  const rows = effectBacklogs.map(backlog => html('tr', {},
    html('td', {}, backlog.type),
    html('td', {class: 'number'}, formatCount(backlog.count)),
    html('td', {class: 'number'}, formatCount(backlog.failing)),
    html('td', {class: 'number'}, `${formatCount(Math.floor(backlog.ageMillis / 1000))} s`),
    html('td', {class: 'bad'}, backlog.lastError)));
  showReported('effect-backlogs', rows.length > 0 ? [head, ...rows] : [], hasAllReports, 'No effect is waiting for an answer.');
}

function showWorkers({members, name}) {
  const busiest = Math.max(1, ...members.map(member => member.report?.visitsPerSecond ?? 0));
  const head = html('tr', {}, html('th', {}, 'name'), html('th', {class: 'number'}, 'partitions'),
    html('th', {class: 'number', colspan: 2}, 'visits a second'));
  const rows = members.map((member, index) => html('tr', {},
    html('td', {title: member.address}, member.name, ' ',
      html('span', {class: 'quiet'},
        [index === 0 && 'leader', member.name === name && 'here'].filter(Boolean).join(', '))),
    html('td', {class: 'number'}, formatCount(member.partitions)),
    meter((member.report?.visitsPerSecond ?? 0) / busiest, 'second'),
    html('td', {class: 'number'}, formatCount(member.report?.visitsPerSecond))));
  byId('worker-count').textContent = members.length;
  replaceRows('workers', [head, ...rows]);
}

function showLogNodes({logNodes, hasLogNodes}) {
  const head = html('tr', {}, html('th', {}, 'node'), html('th', {}),
    html('th', {class: 'number'}, 'streams in sync'), html('th', {class: 'number'}, 'leads'));
  const rows = logNodes.map(node => html('tr', {},
    html('td', {}, node.id, ' ', html('span', {class: 'quiet'}, node.address ?? '')),
    html('td', {}, html('span', {class: `pill ${node.up ? 'good' : 'bad'}`}, node.up ? 'up' : 'no answer')),
    html('td', {class: `number ${node.streamsInSync < node.streams ? 'bad' : ''}`},
      !node.up ? '–' : node.hasCurrentCounts ? `${node.streamsInSync} of ${node.streams}` : 'unknown'),
    html('td', {class: 'number'}, node.up && node.hasCurrentCounts ? node.streamsLed : '–')));
  replaceRows('log-nodes', rows.length > 0 ? [head, ...rows] : [],
    hasLogNodes ? 'None has answered yet.' : 'Under baton dev there are none, and the log is in local files.');
}

/** The log keeps the hash of the running version only. */
export function showVersions(deployPositions, codeHash) {
  const rows = [0, ...deployPositions].map((from, index) => html('tr', {},
    html('td', {}, `version ${index + 1}`),
    html('td', {class: 'quiet'}, `from position ${formatCount(from)}`),
    html('td', {class: 'number'}, index < deployPositions.length ? ''
      : html('span', {class: 'pill good', title: codeHash}, `running ${codeHash.slice(0, 10)}`))));
  replaceRows('versions', rows.toReversed());
}

/** A report covers a short time, and objects move about, so take each key's recent peak. */
function showHottest({members, hasAllReports}) {
  const reported = members.flatMap(member =>
    (member.report?.hottest ?? []).map(key => ({...key, worker: member.name})));
  const keys = recentHottest.add({reported}).flatMap(poll => poll.reported)
    .sort((a, b) => b.transactionCount - a.transactionCount)
    .slice(0, 100)
    .filter((key, index, all) => all.findIndex(other => other.name === key.name) === index)
    .slice(0, HOTTEST_SHOWN);
  const rows = keys.map(key => html('tr', {},
    html('td', {}, linkTo(key.name)),
    html('td', {class: 'quiet number'}, key.worker),
    meter(key.transactionCount / keys[0].transactionCount, 'first'),
    html('td', {class: 'number'}, formatCount(key.transactionCount))));
  showReported('hottest', rows, hasAllReports, 'No two transactions have shared an object lately.');
}

function showDeferrals({members, hasAllReports}) {
  const totals = new Map();
  for (const [workflow, count] of members.flatMap(member => Object.entries(member.report?.deferrals ?? {}))) {
    totals.set(workflow, count + (totals.get(workflow) ?? 0));
  }
  const sorted = [...totals].sort((a, b) => b[1] - a[1]);
  const rows = sorted.map(([workflow, count]) => html('tr', {},
    html('td', {}, workflow),
    meter(count / sorted[0][1], 'first'),
    html('td', {class: 'number'}, formatCount(count))));
  showReported('deferrals', rows, hasAllReports, 'Every request has fitted its first batch.');
}

/** Every new cluster's workers wait at an empty log. Once one has served, the advice of that wait is wrong. */
function showEvents(events) {
  const served = events.findLastIndex(event => event.what === 'serving');
  const isOutdated = (event, index) => index < served && event.detail.includes('the log is empty');
  const rows = events.filter((event, index) => !isOutdated(event, index)).toReversed().map(event => html('tr', {},
    html('td', {class: 'quiet'}, new Date(event.timeMillis).toLocaleTimeString('en-GB')),
    html('td', {},
      html('span', {class: TROUBLE.test(event.what) ? 'bad' : ''}, event.what), ' ',
      html('span', {class: 'quiet'}, event.detail))));
  replaceRows('events', rows, 'Nothing yet.');
}

function meter(share, colour) {
  const bar = html('div', {});
  bar.style.width = `${100 * share}%`;
  return html('td', {class: `meter ${colour}`}, bar);
}
