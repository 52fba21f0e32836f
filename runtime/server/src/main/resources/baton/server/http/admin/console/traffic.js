// Throughput and latency, from the differences between one status and the next.

import {WINDOW_SECONDS, drawChart} from './chart.js';
import {byId, formatCount, formatMillis} from './dom.js';

let samples = [];
let previous;

export function showTraffic(status) {
  const seconds = performance.now() / 1000;
  if (previous) {
    samples.push(sample(previous.status, status, seconds - previous.seconds, seconds));
    samples = samples.filter(each => seconds - each.seconds <= WINDOW_SECONDS);
  }
  previous = {status, seconds};
  const last = samples.at(-1) ?? {};
  for (const id of ['throughput', 'answered', 'aborted', 'retried']) {
    byId(id).textContent = formatCount(last[id]);
  }
  byId('p99').textContent = formatMillis(last.p99);
  byId('median').textContent = formatMillis(last.median);
  drawChart(byId('throughput-chart'), samples, [{field: 'throughput', colour: 'first'}]);
  drawChart(byId('latency-chart'), samples, [
    {field: 'p99', colour: 'first'},
    {field: 'median', colour: 'second'},
  ]);
}

function sample(before, after, elapsedSeconds, seconds) {
  const rate = (group, name) => {
    const growth = after[group][name] - before[group][name];
    return growth >= 0 ? growth / elapsedSeconds : NaN;
  };
  const hasReplies = rate('http', 'committed') + rate('http', 'aborted') + rate('http', 'read') > 0;
  return {
    seconds,
    // Answers and not positions, since a deferred request takes a position for each try.
    throughput: after.hasAllReports
      ? after.members.reduce((sum, {report}) => sum + (report.answersPerSecond ?? NaN), 0) : NaN,
    answered: rate('counters', 'submissions_answered'),
    aborted: rate('http', 'aborted'),
    retried: rate('http', 'retry'),
    p99: hasReplies ? after.http.latencyP99Millis : NaN,
    median: hasReplies ? after.http.latencyMedianMillis : NaN,
  };
}
