// A load and its parts.

import { $, bytes, grouped, h, show, table, word } from './dom.js';

const ROWS = 5;

export const PARTS = [
  ['Appends/s', load => grouped(load.appends_per_second)],
  ['In/s', load => bytes(load.bytes_in_per_second)],
  ['Out/s', load => bytes(load.bytes_out_per_second)],
  ['Reads/s', load => grouped(load.reads_per_second)],
  ['Group requests/s', load => grouped(load.group_requests_per_second)],
];

export const total = load =>
  h('span', { title: PARTS.map(([name, value]) => `${name}: ${value(load)}`).join('\n') }, grouped(load.total));

export function showLoad({ all, imbalance, heaviest_topics: topics, heaviest_tenants: tenants }) {
  const rows = [
    { name: 'the cluster', load: all },
    ...tenants.slice(0, ROWS).map(({ name, load }) => ({ name: `tenant ${name}`, load })),
    ...topics.slice(0, ROWS),
  ];
  show($('#load'),
    table([
      ['Of', row => h('span', { title: row.name }, row.name), 'code.rest'],
      ['Load', row => total(row.load), 'number'],
      ['Mostly', row => (row.load.total > 0 ? word(row.load.mostly) : '–'), 'quiet'],
      ...PARTS.map(([name, value]) => [name, row => value(row.load), 'number.optional']),
    ], rows),
    imbalance > 0 && h('p.quiet', `The busiest node has ${imbalance.toFixed(2)} times the mean load.`));
}
