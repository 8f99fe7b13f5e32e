// Where appends wait, and the machines that are the cause.

import { $, duration, h, show, table } from './dom.js';

const ROWS = 6;

const CAUSES = {
  CPU: 'its threads wait to be run',
  DISK: 'its disk syncs slowly',
  NETWORK: 'its messages are slow',
  SILENCE: 'it doesn\'t answer',
};

const STAGES = {
  relay_micros: 'on a relay',
  queue_micros: 'in its queue',
  log_write_micros: 'for a log write',
  sync_micros: 'for a sync',
};

/** What a lease holder of an older version stands for. */
export const UNKNOWN_WAITS = { usual: {}, culprits: [] };

/** In words, or undefined if the node causes no waits. */
export const causeOf = (node, { culprits }) => CAUSES[culprits.find(culprit => culprit.nodes.includes(node.id))?.cause];

export function showWaits({ usual, culprits }) {
  const stages = Object.entries(STAGES).filter(([field]) => usual[field] > 0)
    .map(([field, words]) => `${duration(usual[field])} ${words}`);
  show($('#waits'),
    culprits.length ? table([
      ['Machine', culprit => h('b', { title: `nodes ${culprit.nodes.join(', ')}` }, culprit.machine)],
      ['Cause', culprit => CAUSES[culprit.cause], 'rest'],
      ['Wait', culprit => duration(culprit.wait_micros), 'number'],
      ['Usual', culprit => duration(culprit.usual_micros), 'number'],
    ], culprits.slice(0, ROWS)) : h('p.quiet', 'None is slower than the rest.'),
    stages.length > 0 && h('p.quiet', `The median node takes ${stages.join(', ')}.`));
}
