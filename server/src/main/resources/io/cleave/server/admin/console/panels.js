// What each panel shows, given the API's answer.

import { $, bar, button, clock, counted, grouped, h, p99, show, table, word } from './dom.js';
import { colour } from './heatmap.js';
import { total } from './load.js';

const GROUPS_OLD_MS = 10_000;

export function showStatus(status, latency) {
  const [tone, verdict] = status.healthy ? ['good', 'Healthy']
    : status.serving ? ['warn', 'Serving, with problems'] : ['bad', 'Not fully serving'];
  showVerdict(tone, verdict, status.problems, status.warnings);
  const live = status.nodes.filter(node => node.live);
  show($('#figures'), [
    ['appends/s', grouped(status.appends_per_second)],
    ['p99 latency', p99(latency.cluster)],
    ['topics', grouped(status.topics)],
    ['partitions', grouped(status.partitions)],
    ['nodes live', `${live.length} of ${status.nodes.length}`],
    ['ring', `v${status.ring_version}`],
    ['fence', status.fence],
    ['lease holder', status.lease_holder],
  ].map(([name, value]) => h('div', h('dt', name), h('dd', value))));
}

export function showVerdict(tone, verdict, problems, warnings = []) {
  show($('#health'), h(`span.pill.${tone}`, verdict));
  show($('#problems'), problems.map(problem => h(`li.${tone}`, problem)), warnings.map(warning => h('li.warn', warning)));
}

export function showPartitions(partitions, latency, filter) {
  const peak = Math.max(1, ...partitions.map(partition => partition.load.total));
  const heat = ({ load }) => bar(load.total / peak, colour(0.25 + 0.6 * load.total / peak));
  show($('#filter'), filter && button(`${filter} ✕`, 'unfilter'));
  show($('#partitions'), table([
    ['Id', partition => h('b', partition.id)],
    ['Hashes', hashes, 'code.optional'],
    ['Node', partition => (partition.owner < 0 ? 'none' : partition.owner)],
    ['Topics', partition => grouped(partition.topics), 'number.optional'],
    ['Appends/s', partition => grouped(partition.appends_per_second), 'number.optional'],
    ['Load', partition => total(partition.load), 'number'],
    ['', heat, 'gauge.optional'],
    ['p99', partition => p99(latencyOf(partition, latency.partitions)), 'number'],
    ['Busiest topic', partition => h('span', { title: partition.busiest_topic }, partition.busiest_topic), 'code.rest.optional'],
    ['', partition => (partition.state === 'SERVING'
      ? button('Split or move…', 'plan', partition.id)
      : h(`span.pill.${['OFFLINE', 'RECOVERING'].includes(partition.state) ? 'bad' : 'busy'}`, word(partition.state))),
    'number'],
  ], partitions));
}

export const latencyOf = ({ id }, entries) => entries.find(entry => entry.id === id)?.latency;

export const hashes = range => `${range.first.slice(0, 6)}–${range.last.slice(0, 6)}`;

export function showGroups({ groups, total, age_ms: ageMs, missing_nodes: missing }) {
  const others = total - groups.length;
  show($('#groups'),
    groups.length > 0 && table([
      ['Group', group => h('span', { title: group.id }, group.id), 'code.rest'],
      ['State', group => (group.state.endsWith('REBALANCE') ? 'rebalancing' : word(group.state)), 'quiet.optional'],
      ['Members', group => grouped(group.members), 'number'],
      ['Lag', group => (group.lag < 0 ? '–' : grouped(group.lag)), 'number'],
    ], groups),
    !total && !missing.length && h('p.quiet', 'No consumer group has members or offsets.'),
    others > 0 && h('p.quiet', `And ${grouped(others)} more: `, h('code', 'cleave group list')),
    missing.length > 0 && h('p.quiet', `Waiting for the groups of ${counted(missing.length, 'node')}.`),
    total > 0 && ageMs > GROUPS_OLD_MS && h('p.quiet', `Some of these were measured ${grouped(ageMs / 1000)} s ago.`));
}

export function showHistory(commits) {
  show($('#history'), table([
    ['When', commit => clock(commit.at_ms), 'quiet'],
    ['Ring', commit => `v${commit.ring_version}`, 'optional'],
    ['Fence', commit => commit.fence, 'optional'],
    ['Who', commit => commit.who, 'quiet.optional'],
    ['What', commit => h('span', { title: commit.why }, commit.why), 'rest.prose'],
  ], commits.reverse()));
}
