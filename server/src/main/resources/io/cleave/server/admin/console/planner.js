// The dialog that plans a split, a move or a merge. Every edit runs the real planner, and only the last button changes anything.

import { get, post } from './api.js';
import { $, bar, grouped, h, show, table, toast, word } from './dom.js';
import { total } from './load.js';
import { hashes } from './panels.js';

const dialog = $('#planner');
const form = dialog.firstElementChild;

export function openPlanner(partition, onStarted) {
  // One key for the whole dialog, so that pressing start again after a lost answer starts no second change.
  const key = `console-${crypto.getRandomValues(new Uint32Array(3)).join('-')}`;
  let edits = 0;
  let previewed;
  // All partitions share one dialog, so a late answer must leave it alone once this use of it has ended.
  let isOpen = true;
  const tried = new Set();

  async function plan() {
    const edit = ++edits;
    form.start.disabled = true;
    form.cut.disabled = form.kind.value !== 'split';
    form.ways.disabled = form.cut.disabled || form.cut.value === 'isolate';
    form.to.disabled = !['split', 'move'].includes(form.kind.value);
    const wrong = form.querySelector('input:invalid');
    if (wrong) {
      complain(`${wrong.parentNode.firstChild.data}: ${wrong.validationMessage} ${wrong.title}`);
      return;
    }
    try {
      const { path, order } = await wish(partition);
      const split = await post(path, { ...order, dry_run: true });
      if (edit === edits) {
        previewed = { path, order: pinned(order, split), split };
        show($('#plan'), describe(split));
        form.start.disabled = false;
      }
    } catch (failure) {
      edit === edits && complain(failure.message);
    }
  }

  async function start() {
    const order = { ...previewed.order, hold: form.hold.checked, key };
    tried.add(JSON.stringify(order));
    const split = await post(previewed.path, order);
    onStarted();
    if (!isOpen) {
      toast(`${word(split.kind)} ${split.id} had begun before you cancelled.`);
    } else if (tried.size > 1 && split.notes.some(note => note.startsWith('an earlier request'))) {
      form.start.disabled = true;
      complain(`An earlier press of Start had begun ${word(split.kind)} ${split.id}, so what you changed since doesn't apply.`);
    } else {
      dialog.close();
    }
  }

  form.reset();
  form.querySelector('h2').textContent = `Change partition ${partition.id}`;
  form.oninput = event => event.target === form.hold || plan();
  form.onsubmit = event => event.preventDefault();
  form.cancel.onclick = () => dialog.close();
  form.start.onclick = () => start().catch(failure =>
    (isOpen ? complain(failure.message, describe(previewed.split)) : toast(failure.message)));
  dialog.onclose = () => {
    edits++;
    isOpen = false;
  };
  show($('#plan'), h('p.quiet', 'Asking its owner how the load is spread…'));
  dialog.showModal();
  plan();
}

const complain = (message, plan) => show($('#plan'), h('p.bad', message), plan);

async function wish(partition) {
  const kind = form.kind.value;
  const order = { partition: String(partition.id), topics_per_second: +form.pace.value };
  const to = form.to.value.match(/\d+/g)?.map(Number);
  if (kind === 'split') {
    const cut = form.cut.value === 'isolate' ? { isolate: partition.busiest_topic } : { by: form.cut.value, ways: +form.ways.value };
    return { path: 'splits', order: { ...order, ...cut, to } };
  }
  return kind === 'move' ? { path: 'moves', order: { ...order, to } }
    : { path: 'merges', order: { ...order, with: await neighbour(partition, kind) } };
}

/** The order with the planner's choices spelled out, so that it does what was shown or is refused. */
function pinned({ by, ...order }, { children }) {
  const nodesOf = some => some.map(child => child.node);
  if (by) {
    return { ...order, ways: undefined, at: children.slice(1).map(child => child.first), to: nodesOf(children) };
  }
  return { ...order, to: nodesOf(children.filter(child => child.moves || 'with' in order)) };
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
