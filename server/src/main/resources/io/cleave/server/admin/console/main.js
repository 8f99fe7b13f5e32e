// Keeps each panel fresh, and carries out what is clicked.

import { get, post } from './api.js';
import { $, toast } from './dom.js';
import { HeatMap } from './heatmap.js';
import { showHistory, showPartitions, showPolicy, showSplits, showStatus, showVerdict } from './panels.js';
import { openPlanner } from './planner.js';

const ROWS = 7;
const WHOLE_RING = { query: '', label: null };

let filter = WHOLE_RING;
let partitions = [];

const map = new HeatMap((first, last) => narrow(first, last, `around ${first.slice(0, 2)}…`));

/** Runs `load` again and again, never twice at once, and not in a hidden tab. Returns a way to run it sooner. */
function keepFresh(everyMs, load) {
  let wake = () => {};
  (async () => {
    for (;;) {
      const woken = new Promise(resolve => (wake = resolve));
      // Only the status says that the cluster is out of reach. The other panels keep what they last knew.
      await (document.hidden || load().catch(() => {}));
      await Promise.race([woken, new Promise(resolve => setTimeout(resolve, everyMs()))]);
    }
  })();
  return () => wake();
}

keepFresh(() => 2000, () => get('status').then(showStatus, failure => showVerdict('bad', 'No lease holder', [failure.message])));
keepFresh(() => 1000, async () => map.add(await get(`heat?after_ms=${map.newestMs}`)));
keepFresh(() => 1000, async () => showPolicy(await get('policy')));
keepFresh(() => 3000, async () => showHistory(await get(`history?limit=${ROWS}`)));

const refreshPartitions = keepFresh(() => 1000, async () => {
  const { query, label } = filter;
  partitions = await get(`partitions?busiest=${ROWS}${query}`);
  showPartitions(partitions, label);
});

const refreshSplits = keepFresh(() => (map.splits.some(split => !split.ended_at_ms) ? 300 : 1000), async () => {
  map.splits = await get('splits');
  showSplits(map.splits);
});

function narrow(first, last, label) {
  filter = label ? { query: `&first=${first}&last=${last}`, label } : WHOLE_RING;
  refreshPartitions();
}

const steer = (what, body) => id => post(`splits/${id}/${what}`, body).then(refreshSplits, failure => toast(failure.message));

const ACTIONS = {
  plan: id => openPlanner(partitions.find(partition => partition.id === +id), refreshSplits),
  abort: steer('abort'),
  hold: steer('hold'),
  release: steer('release'),
  hurry: steer('pace', { topics_per_second: 0 }),
  unfilter: () => narrow(),
};

$('main').onclick = ({ target }) => ACTIONS[target.dataset.action]?.(target.dataset.id);

$('#find').onsubmit = event => {
  event.preventDefault();
  get(`locate?topic=${encodeURIComponent(event.target.topic.value.trim())}`)
    .then(({ hash, topic }) => narrow(hash, hash, `holding ${topic}`), failure => toast(failure.message));
};
