// Takes the page to another coordinator. That is another site to the browser, so all that the page
// keeps goes in the address. Anyone can write an address, so nothing in it may change a job.

import {h, show} from './dom.js';

const ANSWER_MS = 3000;
// A move that has not ended the page by then has hung, or been stopped.
const MOVE_MS = 15000;
const ERRANDS = new Map(Object.entries({pause: 'the pause of', resume: 'the resumption of',
  priority: 'the new priority of', cancel: 'the cancellation of', download: 'the download of',
  denoise: 'the denoised download of', deep: 'the deep download of'}));

// The view's settings, by name.
let settings = new URLSearchParams(location.search);
// An errand is something that was clicked, as "KIND JOB". These had no answer when the page moved.
let dropped = settings.getAll('errand').filter((errand) => ERRANDS.has(errand.match(/^(\w+) \d+$/)?.[1]));
const underWay = [];
let movedAt = -Infinity;
const isMoving = () => performance.now() - movedAt < MOVE_MS;

settings.delete('errand');
if (location.search) history.replaceState(null, '', `/${location.hash}`);

// Returns an object of strings, numbers and booleans, whose values outlast a move. A default that is a
// list has all that the setting may be, with the default first.
export function keptSettings(defaults) {
  const read = (usual, text) => {
    if (Array.isArray(usual)) return usual.includes(text) ? text : usual[0];
    if (text === null) return usual;
    if (typeof usual === 'number') return Number.isFinite(Number(text)) ? Number(text) : usual;
    return typeof usual === 'boolean' ? text === 'true' : text;
  };
  const own = settings;
  return new Proxy(defaults, {
    get: (_, name) => read(defaults[name], own.get(name)),
    set(_, name, value) {
      own.set(name, value);
      return true;
    },
  });
}

export function forgetSettings() {
  settings = new URLSearchParams();
}

// Until the work is over, the page is not left without a word of it.
export async function asErrand(kind, job, work) {
  const errand = `${kind} ${job}`;
  underWay.push(errand);
  showDropped(dropped.filter((other) => other !== errand));
  try {
    return await work;
  } finally {
    underWay.splice(underWay.indexOf(errand), 1);
  }
}

export const wasDropped = (kind, job) => dropped.includes(`${kind} ${job}`);

function showDropped(errands) {
  dropped = errands;
  const words = errands.map((errand) => errand.split(' ')).map(([kind, job], i) =>
    [i > 0 && ', ', `${ERRANDS.get(kind)} `, h('a', {class: 'link', href: `#/jobs/${job}`}, `job ${job}`)]);
  show(document.getElementById('dropped'), errands.length > 0 && [
    h('span', {}, 'The leader changed before it had confirmed ', words, '. Look, and click again if need be.'),
    h('button', {onclick: () => showDropped([])}, 'Dismiss')]);
}
showDropped(dropped);

export function isElsewhere(url) {
  const {protocol, origin} = new URL(url);
  return protocol === location.protocol && origin !== location.origin;
}

export function moveTo(url) {
  const query = new URLSearchParams(settings);
  for (const errand of new Set([...dropped, ...underWay])) query.append('errand', errand);
  movedAt = performance.now();
  location.replace(`${new URL(url).origin}/?${query}${location.hash}`);
}

// At a dead coordinator the page would give way to the browser's error, and never come back. One whose
// certificate the browser has yet to accept seems dead too.
export async function moveToAnyAlive(urls) {
  const alive = await Promise.any(urls.map(async (url) => {
    await fetch(new URL('/alive', url), {mode: 'no-cors', cache: 'no-store', signal: AbortSignal.timeout(ANSWER_MS)});
    return url;
  })).catch(() => null);
  if (alive && !isMoving()) moveTo(alive);
}

addEventListener('beforeunload', (event) => {
  if (underWay.length > 0 && !isMoving()) event.preventDefault();
});
