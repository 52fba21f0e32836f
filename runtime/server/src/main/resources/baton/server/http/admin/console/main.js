// Asks for the status once a second, and for the application whenever its code changes.

import {pollAborts} from './aborts.js';
import {get, hasToken, keepToken} from './api.js';
import {showCallable} from './call.js';
import {showCluster, showVersions} from './cluster.js';
import {byId, formatTime} from './dom.js';
import {showListableClasses} from './keys.js';
import {showEntityClasses} from './lookups.js';
import {showRunClasses} from './runs.js';
import {showSlowest} from './slowest.js';
import {showWorkflows} from './steps.js';
import {showTraffic} from './traffic.js';
import {replaceWarnings, shortfallOf, showWarnings} from './warnings.js';

const POLL_MILLIS = 1000;
const STALE_MILLIS = 2000;
let shownCode;
let nextPoll;
let shownAtMillis;

async function poll() {
  const overdue = setTimeout(showUnreachable, STALE_MILLIS);
  const {status, body} = await get('v1', 'admin', 'status');
  clearTimeout(overdue);
  const isLockedOut = [400, 401, 403].includes(status);
  byId('sign-in').hidden = !isLockedOut;
  document.querySelector('main').hidden = isLockedOut;
  if (isLockedOut) {
    showPhase('locked', 'quiet');
    replaceWarnings('');
    byId('about').textContent = '';
    byId('sign-in-note').textContent = `${hasToken() ? 'Refused' : 'The worker says'}: ${body.error.message}.`;
    return;
  }
  clearTimeout(nextPoll);
  nextPoll = setTimeout(poll, POLL_MILLIS);
  if (status !== 200) {
    showUnreachable();
    return;
  }
  document.body.classList.remove('stale');
  shownAtMillis = Date.now();
  const hasProblems = showWarnings(body);
  showPhase([body.phase, shortfallOf(body)].filter(Boolean).join(', '), body.ready && !hasProblems ? 'good' : 'bad');
  byId('about').textContent =
    `${body.name} · generation ${body.generation} · code ${body.codeHash.slice(0, 10) || 'unknown'}`;
  showTraffic(body);
  showCluster(body);
  showSlowest(body.http.slowest);
  pollAborts();
  if (body.ready && body.codeHash !== shownCode) await showApplication(body.codeHash);
}

async function showApplication(codeHash) {
  const {status, body} = await get('v1', 'admin', 'application');
  if (status === 200) {
    shownCode = codeHash;
    showWorkflows(body);
    showCallable(body.workflows);
    showVersions(body.deployPositions, codeHash);
    showEntityClasses(body.entityClasses);
    showListableClasses(body.entityClasses);
    showRunClasses(body.runClasses);
  }
}

function showUnreachable() {
  showPhase('unreachable, so these figures are old', 'bad');
  replaceWarnings(`This worker does not answer.${shownAtMillis ? ` All below is as of ${formatTime(shownAtMillis)}.` : ''}`);
  document.body.classList.add('stale');
}

function showPhase(text, colour) {
  byId('phase').textContent = text;
  byId('phase').className = `pill ${colour}`;
}

byId('sign-in').onsubmit = event => {
  event.preventDefault();
  keepToken(event.target.elements.token.value);
  event.target.reset();
  poll();
};

/** A link may bring the token in its fragment, which then leaves the address bar. */
function signInByLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    keepToken(token);
    history.replaceState(null, '', location.pathname);
  }
  poll();
}

window.onhashchange = signInByLink;
signInByLink();
