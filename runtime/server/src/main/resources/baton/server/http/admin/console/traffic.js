// Throughput and latency, from the differences between one status and the next.

import {WINDOW_SECONDS, drawChart} from './chart.js';
import {byId, formatCount, formatMillis} from './dom.js';
import {GAP_SECONDS, Recent} from './recent.js';

const statuses = new Recent(GAP_SECONDS);
const chartSamples = new Recent(WINDOW_SECONDS);

export function showTraffic(status) {
  const [after, before] = statuses.add(status).toReversed();
  // After a gap the sample is empty, which breaks the chart's line.
  const samples = chartSamples.add(before ? sample(before, after) : {});
  const last = samples.at(-1);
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

function sample(before, after) {
  const elapsedSeconds = after.seconds - before.seconds;
  const rate = (group, name) => {
    const growth = after[group][name] - before[group][name];
    return growth >= 0 && elapsedSeconds > 0 ? growth / elapsedSeconds : NaN;
  };
  const hasReplies = rate('http', 'committed') + rate('http', 'aborted') + rate('http', 'read') > 0;
  return {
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
