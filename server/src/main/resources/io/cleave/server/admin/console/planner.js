// The dialog that plans a split, a move or a merge. Every edit runs the real planner, and only the last button changes anything.

import { get, post } from './api.js';
import { $, bar, grouped, h, show, table } from './dom.js';
import { total } from './load.js';
import { hashes } from './panels.js';

const dialog = $('#planner');
const form = dialog.firstElementChild;

export function openPlanner(partition, onStarted) {
  // One key for the whole dialog, so that pressing start again after a lost answer starts no second change.
  const key = `console-${crypto.getRandomValues(new Uint32Array(3)).join('-')}`;
  let edits = 0;

  async function plan() {
    const edit = ++edits;
    form.start.disabled = true;
    form.cut.disabled = form.kind.value !== 'split';
    form.ways.disabled = form.cut.disabled || form.cut.value === 'isolate';
    form.to.disabled = !['split', 'move'].includes(form.kind.value);
    if (form.checkValidity()) {
      const shown = await send(partition, { dry_run: true }).catch(failure => failure);
      if (edit === edits) {
        show($('#plan'), shown instanceof Error ? h('p.bad', shown.message) : describe(shown));
        form.start.disabled = shown instanceof Error;
      }
    }
  }

  form.reset();
  form.querySelector('h2').textContent = `Change partition ${partition.id}`;
  form.oninput = event => event.target === form.hold || plan();
  form.onsubmit = event => event.preventDefault();
  form.cancel.onclick = () => dialog.close();
  form.start.onclick = () => send(partition, { key })
    .then(() => {
      dialog.close();
      onStarted();
    }, failure => show($('#plan'), h('p.bad', failure.message)));
  dialog.onclose = () => edits++;
  show($('#plan'), h('p.quiet', 'Asking its owner how the load is spread…'));
  dialog.showModal();
  plan();
}

async function send(partition, extra) {
  const kind = form.kind.value;
  const order = { partition: String(partition.id), topics_per_second: +form.pace.value, hold: form.hold.checked, ...extra };
  const to = form.to.value.match(/\d+/g)?.map(Number);
  if (kind === 'split') {
    const cut = form.cut.value === 'isolate' ? { isolate: partition.busiest_topic } : { by: form.cut.value, ways: +form.ways.value };
    return post('splits', { ...order, ...cut, to });
  }
  return kind === 'move' ? post('moves', { ...order, to }) : post('merges', { ...order, with: await neighbour(partition, kind) });
}

async function neighbour(partition, side) {
  const hash = side === 'next' ? BigInt(`0x${partition.last}`) + 1n : BigInt(`0x${partition.first}`) - 1n;
  if (hash < 0n || hash >= 2n ** 64n) {
    throw new Error(`partition ${partition.id} lies at an end of the ring, so it has no ${side} partition`);
  }
  const point = hash.toString(16).padStart(16, '0');
  return (await get(`partitions?first=${point}&last=${point}`))[0].id;
}

function describe(split) {
  const whole = Math.max(1, split.children.reduce((sum, child) => sum + child.load.total, 0));
  return [
    table([
      ['Hashes', hashes, 'code.optional'],
      ['Where', child => `${child.moves ? 'moves to' : 'stays on'} node ${child.node}`],
      ['Topics', child => grouped(child.topics), 'number'],
      ['Appends/s', child => grouped(child.appends_per_second), 'number'],
      ['Load', child => total(child.load), 'number'],
      ['', child => bar(child.load.total / whole), 'rest.optional'],
    ], split.children),
    h('ul', split.notes.map(note => h('li', note))),
  ];
}
