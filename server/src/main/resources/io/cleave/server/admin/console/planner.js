// The dialog that plans a split. Every edit runs the real planner, and only the last button changes anything.

import { post } from './api.js';
import { $, bar, grouped, h, show, table } from './dom.js';
import { hashes } from './panels.js';

const dialog = $('#planner');
const form = dialog.firstElementChild;

export function openPlanner(partition, onStarted) {
  // One key for the whole dialog, so that pressing start again after a lost answer starts no second split.
  const key = `console-${crypto.getRandomValues(new Uint32Array(3)).join('-')}`;
  let edits = 0;

  async function plan() {
    const edit = ++edits;
    form.start.disabled = true;
    form.ways.disabled = form.cut.value === 'isolate';
    if (form.checkValidity()) {
      const shown = await post('splits', { ...order(partition), dry_run: true }).catch(failure => failure);
      if (edit === edits) {
        show($('#plan'), shown instanceof Error ? h('p.bad', shown.message) : describe(shown));
        form.start.disabled = shown instanceof Error;
      }
    }
  }

  form.reset();
  form.querySelector('h2').textContent = `Split partition ${partition.id}`;
  form.oninput = event => event.target === form.hold || plan();
  form.onsubmit = event => event.preventDefault();
  form.cancel.onclick = () => dialog.close();
  form.start.onclick = () => post('splits', { ...order(partition), key })
    .then(() => {
      dialog.close();
      onStarted();
    }, failure => show($('#plan'), h('p.bad', failure.message)));
  dialog.onclose = () => edits++;
  show($('#plan'), h('p.quiet', 'Asking its owner how the load is spread…'));
  dialog.showModal();
  plan();
}

function order(partition) {
  return {
    partition: String(partition.id),
    ...(form.cut.value === 'isolate' ? { isolate: partition.busiest_topic } : { by: form.cut.value, ways: +form.ways.value }),
    to: form.to.value.match(/\d+/g)?.map(Number),
    topics_per_second: +form.pace.value,
    hold: form.hold.checked,
  };
}

function describe(split) {
  const total = Math.max(1, split.children.reduce((sum, child) => sum + child.appends_per_second, 0));
  return [
    table([
      ['Hashes', hashes, 'code'],
      ['Where', child => `${child.moves ? 'moves to' : 'stays on'} node ${child.node}`],
      ['Topics', child => grouped(child.topics), 'number'],
      ['Appends/s', child => grouped(child.appends_per_second), 'number'],
      ['', child => bar(child.appends_per_second / total), 'rest'],
    ], split.children),
    h('ul', split.notes.map(note => h('li', note))),
  ];
}
