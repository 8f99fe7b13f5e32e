// Says where each panel's data comes from, and carries out what is clicked.

import { get, post } from './api.js';
import { $, toast } from './dom.js';
import { HeatMap } from './heatmap.js';
import { LatencyChart } from './latency.js';
import { showLoad } from './load.js';
import { openNode, showNodes } from './nodes.js';
import { showGroups, showHistory, showPartitions, showStatus, showVerdict } from './panels.js';
import { openPlanner } from './planner.js';
import { openPolicy, showPolicy } from './policy.js';
import { keepFresh } from './refresh.js';
import { showSplits } from './splits.js';
import { LONGEST_MS } from './timeline.js';
import { showWaits, UNKNOWN_WAITS } from './waits.js';

const ROWS = 7;
const GROUP_ROWS = 6;
const FROM_STATUS = ['#health', '#figures', '#nodes', '#node dl', '#load', '#versions', '#disks', '#waits'];

/** The API ranks latencies by another measure of load than the partitions, so it is asked for more than are shown. */
const WHOLE_RING = { path: `partitions?busiest=${ROWS}`, label: null, latencies: 10 * ROWS };
const ALL_LATENCIES = 1_000_000;

let filter = WHOLE_RING;
let partitions = [];
let splits = [];
let heat = [];
let latency = [];

const map = new HeatMap((first, last) =>
  narrow(`partitions?busiest=${ROWS}&first=${first}&last=${last}`, `around ${first.slice(0, 2)}…`));
const chart = new LatencyChart();

function drawCharts() {
  if (heat.length) {
    const marked = splits.filter(split => split.kind !== 'REBALANCE');
    map.draw(heat, marked);
    chart.draw(heat, latency, marked);
  }
}

new ResizeObserver(drawCharts).observe($('#map'));

/** The samples with those that have come since, as far as they fit on the time axis. */
async function extended(samples, path) {
  const all = [...samples, ...await get(`${path}?after_ms=${samples.at(-1)?.at_ms ?? 0}`)];
  return all.filter(sample => sample.at_ms > all.at(-1).at_ms - LONGEST_MS);
}

keepFresh(['#map', '#latency'], () => 1000, async () => {
  [heat, latency] = await Promise.all([extended(heat, 'heat'), extended(latency, 'latency')]);
  drawCharts();
});
keepFresh(['#policy'], () => 1000, async () => showPolicy(await get('policy')));
keepFresh(['#groups'], () => 2000, async () => showGroups(await get(`groups?limit=${GROUP_ROWS}`)));
keepFresh(['#history'], () => 3000, async () => showHistory(await get(`history?limit=${ROWS}`)));

const refreshStatus = keepFresh(FROM_STATUS, () => 2000, async () => {
  try {
    const [status, recent, waits] =
      await Promise.all([get('status'), get('latency/recent?busiest=1'), get('waits').catch(() => UNKNOWN_WAITS)]);
    showStatus(status, recent);
    showNodes(status, recent, waits);
    showWaits(waits);
    showLoad(status.load);
  } catch (failure) {
    showVerdict('bad', 'No status', [failure.message]);
    throw failure;
  }
});

const refreshPartitions = keepFresh(['#partitions'], () => 1000, async () => {
  const { path, label, latencies } = filter;
  let recent;
  try {
    [partitions, recent] = await Promise.all([get(path), get(`latency/recent?busiest=${latencies}`)]);
  } catch (failure) {
    // The topic that was found has been deleted.
    if (failure.status === 404 && label && path === filter.path) {
      toast(failure.message);
      narrow();
    }
    throw failure;
  }
  showPartitions(partitions, recent, label);
});

const refreshSplits = keepFresh(['#splits'], () => (splits.some(split => !split.ended_at_ms) ? 300 : 1000), async () => {
  splits = await get('splits');
  await showSplits(splits);
});

function narrow(path, label) {
  filter = label ? { path, label, latencies: ALL_LATENCIES } : WHOLE_RING;
  refreshPartitions();
}

const steer = (what, body) => id => post(`splits/${id}/${what}`, body).then(refreshSplits, failure => toast(failure.message));

const ACTIONS = {
  plan: id => openPlanner(partitions.find(partition => partition.id === +id), refreshSplits),
  abort: steer('abort'),
  hold: steer('hold'),
  release: steer('release'),
  hurry: steer('pace', { topics_per_second: 0 }),
  node: id => openNode(+id, refreshStatus),
  policy: () => openPolicy().catch(failure => toast(failure.message)),
  unfilter: () => narrow(),
};

// By the second click of a double-click, another button may lie under the pointer.
document.addEventListener('click', event => {
  if (event.detail > 1 && event.target.closest('button')) {
    event.preventDefault();
    event.stopPropagation();
  }
}, { capture: true });

$('main').onclick = ({ target }) => ACTIONS[target.dataset.action]?.(target.dataset.id);

$('#find').onsubmit = event => {
  event.preventDefault();
  const topic = event.target.topic.value.trim();
  const path = `holders?topic=${encodeURIComponent(topic)}`;
  get(path).then(() => narrow(path, `holding ${topic}`), failure => toast(failure.message));
};
