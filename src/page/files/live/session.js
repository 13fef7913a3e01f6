// The page's connection to `ferry live`, which holds all the state (live/session.h). The event "state"
// tells of each change, and the event "complaint" of each refusal.

const RETRY_MS = 1000;

export const session = Object.assign(new EventTarget(), {state: null, trouble: ''});

// The requests that have no answer yet, oldest first. Only the first has been sent, so that they take
// effect in order.
const pending = [];

export class Refusal extends Error {}

// `read` takes what is wanted from the response. Throws a Refusal if `ferry live` refuses the request,
// or stops before the whole answer has come.
export async function ask(route, request = {}, read = (response) => response.json()) {
  let refusal;
  try {
    const response = await fetch(`/live/${route}`, {
      method: 'POST',
      headers: {'Ferry-Secret': location.hash.slice(1)},
      body: JSON.stringify(request),
    });
    if (response.ok) return await read(response);
    refusal = (await response.json()).message;
  } catch {
    refusal = '`ferry live` has stopped. This is the last that it showed';
  }
  throw new Refusal(refusal);
}

// Any other error is a bug of the page. It is reported and not thrown, so that later requests still go.
export function complain(error) {
  if (!(error instanceof Refusal)) return reportError(error);
  session.dispatchEvent(new CustomEvent('complaint', {detail: error.message}));
}

function announce() {
  session.dispatchEvent(new Event('state'));
}

// Answers to different requests may arrive out of order.
function keepIfNewer(state) {
  if (state.version > (session.state?.version ?? -1)) session.state = state;
}

export async function follow() {
  for (;;) {
    try {
      keepIfNewer(await ask('state', {after: session.state?.version ?? 0}));
      session.trouble = '';
    } catch (error) {
      session.trouble = error.message;
    }
    announce();
    if (session.trouble) await new Promise((wake) => setTimeout(wake, RETRY_MS));
  }
}

async function sendPending() {
  while (pending.length > 0) {
    const {route, request, resolve} = pending[0];
    try {
      keepIfNewer(await ask(route, request));
      resolve(true);
    } catch (error) {
      complain(error);
      resolve(false);
    }
    pending.shift();
    announce();
  }
}

// Sends a request after all earlier ones. The result says whether it succeeded.
export function act(route, request = {}) {
  return new Promise((resolve) => {
    if (pending.push({route, request, resolve}) === 1) sendPending();
  });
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
  const waiting = pending.length > 1 && pending.at(-1).request;
  if (waiting.gesture === gesture) {
    merge(waiting.changes, changes);
  } else {
    act('change', {changes: merge({}, changes), gesture});
  }
}

export const newGesture = () => crypto.randomUUID();

// Whether the state has yet to show some change of that gesture.
export const isPending = (gesture) => pending.some(({request}) => request.gesture === gesture);

// The last value that a pending change gives to a key of the light, if any does.
export const pendingValue = (light, key) =>
  pending.map(({request}) => request.changes?.lights_by_id?.[light.id]?.[key]).findLast(Boolean);

// The camera as it will be after the pending changes, so that each step of a move builds on the last.
// A null asks for the file's value, which only `ferry live` knows.
export function currentCamera() {
  const changes = pending.flatMap(({request}) => Object.entries(request.changes?.camera ?? {}));
  return {...session.state.shot.camera, ...Object.fromEntries(changes.filter(([, value]) => value !== null))};
}
