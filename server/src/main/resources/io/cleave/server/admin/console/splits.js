// The list of splits, moves and merges, with the latency that writers saw around each.

import { get } from './api.js';
import { $, bar, button, grouped, h, p99, show, word } from './dom.js';

const ENDED_SPLITS_SHOWN = 8;

/** By the id of each ended split that is shown. */
let latencies = new Map();

export async function showSplits(splits) {
  const open = splits.filter(split => !split.ended_at_ms);
  const ended = splits.filter(split => split.ended_at_ms && split.kind !== 'REBALANCE')
    .sort((one, other) => other.ended_at_ms - one.ended_at_ms).slice(0, ENDED_SPLITS_SHOWN);
  const asked = open.filter(split => split.kind !== 'REBALANCE');
  const rebalancing = open.length - asked.length;
  await measure(ended);
  const cards = [...asked, ...ended].map(card);
  show($('#splits'),
    cards.length ? cards : h('p.quiet', 'None yet. Pick a busy partition and plan one: planning changes nothing.'),
    rebalancing > 0 && h('p.quiet', `The coordinator is also moving ${rebalancing} partitions to even out the nodes.`));
}

async function measure(ended) {
  const known = latencies;
  latencies = new Map(await Promise.all(ended.map(async ({ id }) =>
    [id, known.get(id)?.complete ? known.get(id) : await get(`splits/${id}/latency`).catch(() => known.get(id))])));
}

const beforeCutover = ({ held, progress }) => (!held ? 'copying' : progress < 1 ? 'copying, then held' : 'held before cutover');

function card(split) {
  const copying = split.phase === 'INTENT';
  const [tone, phase] = copying ? ['busy', beforeCutover(split)]
    : { CUTOVER: ['busy', 'handing over'], DONE: ['good', 'done'], ABORTED: ['quiet', 'aborted'] }[split.phase];
  const moving = split.children.filter(child => child.moves);
  const sum = field => grouped(moving.reduce((total, child) => total + child[field], 0));
  const route = moving.length ? `node ${split.source} → ${moving.map(child => child.node).join(', ')}` : 'in place';
  return h('article', { 'data-id': split.id },
    h('h3', `${word(split.kind)} ${split.id}`, h('small', `partition ${split.parent}, ${route}`), h(`span.pill.${tone}`, phase)),
    !split.ended_at_ms && bar(split.progress),
    h('footer',
      h('span', split.ended_at_ms ? outcome(split) : `${sum('copied')} of ${sum('topics')} topics`),
      copying && [
        split.topics_per_second > 0 && button('Full speed', 'hurry', split.id),
        split.held ? button('Release', 'release', split.id) : button('Hold', 'hold', split.id),
        button('Abort', 'abort', split.id)]),
    stages(latencies.get(split.id)));
}

function stages(latency) {
  const names = ['before', 'during', 'after'];
  return names.some(name => latency?.[name].appends)
    && h('dl.stages', names.map(name => h('div', h('dt', `p99 ${name}`), h('dd', p99(latency[name])))));
}

function outcome(split) {
  const took = `${((split.ended_at_ms - split.intent_at_ms) / 1000).toFixed(1)} s`;
  return split.ending.startsWith('completed')
    ? `${took}, write pause ${(split.pause_micros / 1000).toFixed(1)} ms, for ${split.requested_by}`
    : `${split.ending}, after ${took}`;
}
