// The nodes, their disks and their ring versions, and the dialog that drains one.

import { post } from './api.js';
import { $, bar, bytes, counted, grouped, h, p99, show, table } from './dom.js';
import { colour } from './heatmap.js';
import { PARTS } from './load.js';
import { latencyOf } from './panels.js';
import { causeOf } from './waits.js';

const VERSIONS_SHOWN = 4;
const DISKS_SHOWN = 6;
const NODES_WITH_ROOM_FOR_FIGURES = 12;
const DISK_COLOURS = { OK: 'var(--accent)', LOW: 'var(--warn)', FULL: 'var(--bad)' };

const dialog = $('#node');
const form = dialog.firstElementChild;

let nodes = [];
let openId;

export function showNodes(status, latency, waits) {
  nodes = status.nodes.map(node => ({ ...node, latency: latencyOf(node, latency.nodes), cause: causeOf(node, waits) }));
  showTiles();
  showDisks();
  showVersions(nodes.filter(node => node.live), status.ring_version);
  dialog.open && showDetails();
}

export function openNode(id, onChanged) {
  openId = id;
  show($('#node .bad'));
  const order = what => () =>
    post(`nodes/${id}/${what}`).then(onChanged, failure => show($('#node .bad'), failure.message));
  form.drain.onclick = order('drain');
  form.undrain.onclick = order('undrain');
  showDetails();
  dialog.showModal();
}

const stateOf = node => (!node.live ? 'down' : node.draining ? 'draining' : node.writable ? 'live' : 'starting');
const usedShare = ({ disk }) => 1 - disk.free_bytes / disk.total_bytes;

function showTiles() {
  const peak = Math.max(1, ...nodes.map(node => node.load.total));
  const roomy = nodes.length <= NODES_WITH_ROOM_FOR_FIGURES;
  const machines = new Map();
  nodes.forEach(node => machines.set(node.machine, [...(machines.get(node.machine) ?? []), node]));
  const tile = node => {
    const state = stateOf(node);
    const rate = `${grouped(node.load.total)}/s`;
    return h(`button.node.${state}${node.cause ? '.slow' : ''}`, {
      'data-action': 'node',
      'data-id': node.id,
      title: `node ${node.id} on ${node.machine}: ${state}, ${rate}, p99 ${p99(node.latency)}${node.cause ? `; ${node.cause}` : ''}`,
      style: `--heat: ${colour(0.06 + 0.94 * node.load.total / peak)}`,
    }, roomy && [
      h('small', `node ${node.id}`),
      h('b', state === 'live' ? rate : state),
      h('small', state === 'live' ? `p99 ${p99(node.latency)}` : counted(node.partitions, 'partition')),
    ]);
  };
  $('#nodes').classList.toggle('roomy', roomy);
  show($('#nodes'), [...machines.values()].map(group => h('div.machine', group.map(tile))));
}

function showDisks() {
  const fullest = nodes.filter(node => node.disk.total_bytes > 0)
    .sort((one, other) => Math.round(100 * usedShare(other)) - Math.round(100 * usedShare(one)) || one.id - other.id);
  show($('#disks'), fullest.length ? table([
    ['Node', node => h('b', node.id)],
    ['Records', node => bytes(node.disk.record_bytes), 'number'],
    ['Free', node => bytes(node.disk.free_bytes), 'number'],
    ['', node => bar(usedShare(node), DISK_COLOURS[node.disk.level]), 'rest'],
    ['Used', node => `${Math.round(100 * usedShare(node))}%`, 'number'],
  ], fullest.slice(0, DISKS_SHOWN)) : h('p.quiet', 'No node has reported a disk.'));
}

function showVersions(live, newest) {
  const versions = [...new Set([newest, ...live.map(node => node.ring_version)])].sort((one, other) => other - one);
  const shown = versions.length > VERSIONS_SHOWN ? [...versions.slice(0, VERSIONS_SHOWN - 1), versions.at(-1)] : versions;
  show($('#versions'), shown.map(version => {
    const reached = live.filter(node => node.ring_version >= version).length;
    return h('div.spread', h('b', `v${version}`), bar(reached / Math.max(1, live.length)), `${reached} of ${live.length}`);
  }));
}

function showDetails() {
  const node = nodes.find(each => each.id === openId);
  form.querySelector('h2').textContent = `Node ${node.id}`;
  form.drain.hidden = node.draining;
  form.undrain.hidden = !node.draining;
  show($('#node dl'), [
    ['state', stateOf(node)],
    ['machine', node.machine],
    ['Kafka address', node.kafka],
    ['partitions', grouped(node.partitions)],
    ['topics', grouped(node.topics)],
    ['ring', `v${node.ring_version}`],
    ['load', grouped(node.load.total)],
    ...PARTS.map(([name, value]) => [name.toLowerCase(), value(node.load)]),
    ['p99 latency', p99(node.latency)],
    ['disk free', bytes(node.disk.free_bytes)],
  ].map(([name, value]) => h('div', h('dt', name), h('dd', value))));
}
