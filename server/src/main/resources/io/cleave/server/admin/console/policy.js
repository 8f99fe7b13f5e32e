// The policy that splits and merges by itself: what it is doing, and the dialog that changes it.

import { currentBasis, get, post } from './api.js';
import { $, clock, grouped, h, show } from './dom.js';

const DEEDS_SHOWN = 5;

const dialog = $('#rules');
const form = dialog.firstElementChild;

let basisOfDialog;

export function showPolicy(policy) {
  const merging = policy.merge_below ? `merges below ${grouped(policy.merge_below)} for ${policy.cooldown_ms / 1000} s`
    : 'never merges';
  show($('#policy'),
    policy.enabled
      ? h('p', h('span.pill.good', 'on'), policy.split_above
        ? ` Splits above a load of ${grouped(policy.split_above)} for ${policy.window_ms / 1000} s, and ${merging}.`
        : ' Takes load off slow and full nodes.')
      : h('p.quiet', 'Off: nothing is split or merged unless somebody asks.'),
    policy.pinned?.length ? h('p', `Pinned partitions: ${policy.pinned.join(', ')}`) : [],
    h('ul', policy.reasons.map(reason => h('li', reason))),
    policy.deeds.slice(-DEEDS_SHOWN).reverse().map(deed => h('p.deed', h('time', clock(deed.at_ms)), deed.what)));
}

export async function openPolicy() {
  // It is older than what the dialog shows, so any change that the person hasn't seen gets theirs refused.
  basisOfDialog = await currentBasis();
  const current = await get('policy');
  form.reset();
  form.off.hidden = !current.enabled;
  if (current.split_above) {
    form.above.value = current.split_above;
    form.below.value = current.merge_below;
    form.window.value = current.window_ms / 1000;
    form.cooldown.value = current.cooldown_ms / 1000;
    form.once.value = current.at_once;
  }
  show($('#rules .bad'));
  dialog.showModal();
}

/** An empty field is left out, so that the API gives it its default. */
const valueOf = (field, scale = 1) => (field.value === '' ? undefined : Math.round(scale * field.value));

const apply = order => post('policy', order, basisOfDialog).then(policy => {
  showPolicy(policy);
  dialog.close();
}, failure => show($('#rules .bad'), failure.message));

form.cancel.onclick = () => dialog.close();
form.off.onclick = () => apply({});
form.onsubmit = event => {
  event.preventDefault();
  apply({
    enabled: form.above.value === '' ? true : undefined,
    split_above: valueOf(form.above),
    merge_below: valueOf(form.below),
    window_ms: valueOf(form.window, 1000),
    cooldown_ms: valueOf(form.cooldown, 1000),
    at_once: valueOf(form.once),
  });
};
