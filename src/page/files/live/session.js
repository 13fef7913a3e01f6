// The way to `ferry live`, which holds all the state (live/session.h). Whoever listens for the event
// "state" hears of each change, and for "complaint" of each refusal.

const RETRY_MS = 1000;

export const session = Object.assign(new EventTarget(), {state: null, trouble: ''});

let unsent = null;  // The changes that wait for the request before them, and their gesture.
let unanswered = null;
let lastRequest = Promise.resolve();

export class Refusal extends Error {}

export async function ask(route, request = {}) {
  const response = await fetch(`/live/${route}`, {
    method: 'POST',
    headers: {'Ferry-Secret': location.hash.slice(1)},
    body: JSON.stringify(request),
  }).catch(() => {
    throw new Refusal('`ferry live` has stopped. This is the last that it showed');
  });
  if (!response.ok) throw new Refusal((await response.json()).message);
  return response;
}

export function complain(error) {
  if (!(error instanceof Refusal)) throw error;
  session.dispatchEvent(new CustomEvent('complaint', {detail: error.message}));
}

function announce() {
  session.dispatchEvent(new Event('state'));
}

function take(state) {
  if (state.version > (session.state?.version ?? -1)) session.state = state;
}

export async function follow() {
  for (;;) {
    try {
      take(await (await ask('state', {after: session.state?.version ?? 0})).json());
      session.trouble = '';
    } catch (error) {
      session.trouble = error.message;
    }
    announce();
    if (session.trouble) await new Promise((wake) => setTimeout(wake, RETRY_MS));
  }
}

// Requests go one at a time, so that they take effect in order. The result says if it succeeded.
function enqueue(route, makeRequest) {
  lastRequest = lastRequest.then(async () => {
    try {
      take(await (await ask(route, makeRequest())).json());
      return true;
    } catch (error) {
      complain(error);
      return false;
    } finally {
      unanswered = null;
      announce();
    }
  });
  return lastRequest;
}

export function act(route, request = {}) {
  unsent = null;
  return enqueue(route, () => request);
}

function merge(into, changes) {
  for (const [key, value] of Object.entries(changes)) {
    const isObject = value?.constructor === Object;
    into[key] = isObject ? merge(into[key] ?? {}, value) : value;
  }
  return into;
}

// Changes the shot (live/shot_file/working_copy.h). Changes of one gesture are undone together, and
// those that come while a request is under way are sent as one.
export function change(changes, gesture = newGesture()) {
  if (unsent?.gesture === gesture) {
    merge(unsent.changes, changes);
    return;
  }
  const request = unsent = {changes: merge({}, changes), gesture};
  enqueue('change', () => {
    if (unsent === request) unsent = null;
    return unanswered = request;
  });
}

export const newGesture = () => crypto.randomUUID();

// With the changes that are still on their way, so that each step of a move builds on the last.
export const currentCamera = () =>
  ({...session.state.shot.camera, ...unanswered?.changes.camera, ...unsent?.changes.camera});
