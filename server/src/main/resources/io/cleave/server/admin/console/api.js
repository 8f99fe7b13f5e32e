// Calls to the admin API. The token goes in a header and never in a cookie, so another site's page can't borrow it.

import { $ } from './dom.js';

const PATIENCE_MS = 8000;
let asking = null;

export const get = path => call('GET', path);
// The basis keeps a change that arrives late from undoing a newer one.
export const currentBasis = async () => (await get('basis')).basis;
export const post = async (path, body = {}, basis) => call('POST', path, JSON.stringify(body), basis ?? await currentBasis());

async function call(method, path, body, basis) {
  const token = sessionStorage.getItem('token');
  const headers = { 'Cleave-Caller': 'console', 'Content-Type': 'application/json' };
  if (basis) {
    headers['Cleave-Basis'] = basis;
  }
  if (token) {
    headers.Authorization = `Bearer ${token}`;
  }
  const response = await fetch(`v1/${path}`, { method, headers, body, signal: AbortSignal.timeout(PATIENCE_MS) })
    .catch(() => Promise.reject(new Error(`the coordinator at ${location.host} doesn't answer; try another's address`)));
  const answer = await response.json();
  if (response.ok) {
    return answer;
  }
  // A forbidden call means a viewer's or a client's token, and the person may have a better one.
  if (response.status === 401 || answer.code === 'forbidden') {
    if (sessionStorage.getItem('token') !== token || (await askForToken(token ? answer.message : ''))) {
      return call(method, path, body, basis);
    }
  }
  throw Object.assign(new Error(answer.message), { status: response.status });
}

/** All the calls that are refused meanwhile wait for the one answer. False if the person gave none. */
function askForToken(denial) {
  asking ??= new Promise(resolve => {
    const dialog = $('#sign-in');
    const form = dialog.firstElementChild;
    let given = false;
    $('#denial').textContent = denial;
    form.onsubmit = () => {
      sessionStorage.setItem('token', form.token.value.trim());
      given = true;
    };
    dialog.onclose = () => {
      form.reset();
      asking = null;
      resolve(given);
    };
    dialog.showModal();
  });
  return asking;
}
