// What each panel shows, given the API's answer.

import { $, bar, button, clock, grouped, h, show, table, word } from './dom.js';
import { colour } from './heatmap.js';

const ENDED_SPLITS_SHOWN = 8;
const VERSIONS_SHOWN = 4;
const NODES_WITH_ROOM_FOR_FIGURES = 12;

export function showStatus(status) {
  const [tone, verdict] = status.healthy ? ['good', 'Healthy']
    : status.serving ? ['warn', 'Serving, with problems'] : ['bad', 'Not fully serving'];
  showVerdict(tone, verdict, status.problems);
  const live = status.nodes.filter(node => node.live);
  show($('#figures'), [
    ['appends/s', grouped(status.appends_per_second)],
    ['topics', grouped(status.topics)],
    ['partitions', grouped(status.partitions)],
    ['nodes live', `${live.length} of ${status.nodes.length}`],
    ['ring', `v${status.ring_version}`],
    ['fence', status.fence],
    ['lease holder', status.lease_holder],
  ].map(([name, value]) => h('div', h('dt', name), h('dd', value))));
  showNodes(status.nodes);
  showVersions(live, status.ring_version);
}

export function showVerdict(tone, verdict, problems) {
  show($('#health'), h(`span.pill.${tone}`, verdict));
  show($('#problems'), problems.map(problem => h(`li.${tone}`, problem)));
}

function showNodes(nodes) {
  const peak = Math.max(1, ...nodes.map(node => node.appends_per_second));
  const roomy = nodes.length <= NODES_WITH_ROOM_FOR_FIGURES;
  const machines = new Map();
  nodes.forEach(node => machines.set(node.machine, [...(machines.get(node.machine) ?? []), node]));
  const tile = node => {
    const share = node.appends_per_second / peak;
    const state = !node.live ? 'down' : node.draining ? 'draining' : node.writable ? 'live' : 'starting';
    const title = `node ${node.id} on ${node.machine}: ${state}, ${node.partitions} partitions, `
      + `${grouped(node.topics)} topics, ${grouped(node.appends_per_second)} appends/s, ring v${node.ring_version}`;
    return h(`span.node.${state}`, { title, style: `--heat: ${colour(0.06 + 0.94 * share)}` },
      roomy && [h('small', `node ${node.id}`), h('b', state === 'live' ? `${grouped(node.appends_per_second)}/s` : state),
        h('small', `${node.partitions} partition${node.partitions === 1 ? '' : 's'}`)]);
  };
  $('#nodes').classList.toggle('roomy', roomy);
  show($('#nodes'), [...machines.values()].map(group => h('div.machine', group.map(tile))));
}

function showVersions(live, newest) {
  const versions = [...new Set([newest, ...live.map(node => node.ring_version)])].sort((one, other) => other - one);
  const shown = versions.length > VERSIONS_SHOWN ? [...versions.slice(0, VERSIONS_SHOWN - 1), versions.at(-1)] : versions;
  show($('#versions'), shown.map(version => {
    const reached = live.filter(node => node.ring_version >= version).length;
    return h('div.spread', h('b', `v${version}`), bar(reached / Math.max(1, live.length)), `${reached} of ${live.length}`);
  }));
}

export function showPartitions(partitions, filter) {
  const peak = Math.max(1, ...partitions.map(partition => partition.appends_per_second));
  const heat = ({ appends_per_second: rate }) => bar(rate / peak, colour(0.25 + 0.6 * rate / peak));
  show($('#filter'), filter && button(`${filter} ✕`, 'unfilter'));
  show($('#partitions'), table([
    ['Id', partition => h('b', partition.id)],
    ['Hashes', hashes, 'code'],
    ['Node', partition => (partition.owner < 0 ? 'none' : partition.owner)],
    ['Topics', partition => grouped(partition.topics), 'number'],
    ['Appends/s', partition => grouped(partition.appends_per_second), 'number'],
    ['', heat, 'gauge'],
    ['Busiest topic', partition => h('span', { title: partition.busiest_topic }, partition.busiest_topic), 'code.rest'],
    ['', partition => (partition.state === 'SERVING'
      ? button('Plan a split', 'plan', partition.id)
      : h(`span.pill.${['OFFLINE', 'RECOVERING'].includes(partition.state) ? 'bad' : 'busy'}`, word(partition.state))),
    'number'],
  ], partitions));
}

export const hashes = range => `${range.first.slice(0, 6)}–${range.last.slice(0, 6)}`;

export function showSplits(splits) {
  const open = splits.filter(split => !split.ended_at_ms);
  const ended = splits.filter(split => split.ended_at_ms && split.kind !== 'REBALANCE').reverse();
  const asked = open.filter(split => split.kind !== 'REBALANCE');
  const rebalancing = open.length - asked.length;
  const cards = [...asked, ...ended.slice(0, ENDED_SPLITS_SHOWN)].map(card);
  show($('#splits'),
    cards.length ? cards : h('p.quiet', 'None yet. Pick a busy partition and plan one: planning changes nothing.'),
    rebalancing > 0 && h('p.quiet', `The coordinator is also moving ${rebalancing} partitions to even out the nodes.`));
}

function card(split) {
  const copying = split.phase === 'INTENT';
  const [tone, phase] = copying ? ['busy', split.held ? 'held before cutover' : 'copying']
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
        button('Abort', 'abort', split.id)]));
}

function outcome(split) {
  const took = `${((split.ended_at_ms - split.intent_at_ms) / 1000).toFixed(1)} s`;
  return split.ending.startsWith('completed')
    ? `${took}, write pause ${(split.pause_micros / 1000).toFixed(1)} ms, for ${split.requested_by}`
    : `${split.ending}, after ${took}`;
}

export function showPolicy(policy) {
  const merging = policy.merge_below ? `merges below ${grouped(policy.merge_below)} for ${policy.cooldown_ms / 1000} s`
    : 'never merges';
  show($('#policy'),
    policy.enabled
      ? h('p', h('span.pill.good', 'on'),
        ` Splits above ${grouped(policy.split_above)} appends/s for ${policy.window_ms / 1000} s, and ${merging}.`)
      : h('p.quiet', 'Off. To turn it on: ', h('code', 'cleave policy on --split-above N')),
    h('ul', policy.reasons.map(reason => h('li', reason))),
    policy.deeds.slice(-5).reverse().map(deed => h('p.deed', h('time', clock(deed.at_ms)), deed.what)));
}

export function showHistory(commits) {
  show($('#history'), table([
    ['When', commit => clock(commit.at_ms), 'quiet'],
    ['Ring', commit => `v${commit.ring_version}`],
    ['Fence', commit => commit.fence],
    ['Who', commit => commit.who, 'quiet'],
    ['What', commit => h('span', { title: commit.why }, commit.why), 'rest'],
  ], commits.reverse()));
}
