// The page of `ferry live` (docs/live.md). It is drawn afresh from the session's state and its own.

import {choice, h, meter, show} from '../dom.js';
import {sentence} from '../format.js';
import {listenForKeys} from '../keys.js';
import {project} from './camera.js';
import {firstClickOnly} from './controls.js';
import {placeOf} from './lights.js';
import {panel, toggleSolo, toggleSoloOfLight} from './panel.js';
import {Pictures} from './pictures.js';
import {Pointer} from './pointer.js';
import {act, follow, session} from './session.js';
import {Snapshots} from './snapshots.js';
import {Stage} from './stage.js';

const NOTICE_MS = 5000;
const TOOLS = {camera: 'Camera', aim: 'Aim', highlight: 'Highlight', region: 'Region'};
const HINTS = {
  camera: 'Drag to orbit, Shift-drag to pan, scroll to dolly. Click to name, double-click to centre.',
  aim: 'Click a surface to point the chosen light at it.',
  highlight: 'Click a surface to move the chosen light’s reflection there.',
  region: 'Drag around the part to refine. Click to refine all again.',
};

const allLights = () => session.state.shot.groups.flatMap((group) => group.lights);

// The state that only this page has. All the rest is the session's.
const view = {
  tool: 'camera',
  lightId: null,
  opened: new Map(),  // Whether a group's lights are listed, once the artist has said.
  compared: [],       // The ids of snapshots.
  wipe: 0.5,
  draggedRegion: null,
  pick: null,
  notice: null,
  isSendingFinal: false,
  gains: new Map(),  // What each emitter had when it was turned off.
  get light() {
    return allLights().find((light) => light.id === this.lightId);
  },
};

const element = (id) => document.getElementById(id);
const live = new Pictures(0, redraw);
const snapshots = new Snapshots(view, redraw);
const stage = new Stage(describeStage, showProgress);
new Pointer(stage, view, redraw);

function describeStage() {
  if (!session.state) return null;
  const {shot: {resolution, camera}, region} = session.state;
  const isAiming = view.tool === 'aim' || view.tool === 'highlight';
  const blockers = (view.light?.blockers ?? []).map(({shape, center}, index) =>
    ({id: view.lightId, center: shape === 'range' ? undefined : center, label: `${shape} ${index + 1}`}));
  const markers = [...allLights(), ...blockers].flatMap((light) => {
    const isChosen = light.id === view.lightId;
    const at = (isChosen || isAiming) && placeOf(light) && project(camera, resolution, placeOf(light));
    const isInView = at && at.x >= 0 && at.y >= 0 && at.x <= resolution[0] && at.y <= resolution[1];
    return isInView ? {...at, isChosen, label: light.label} : [];
  });
  // The mark of a pick stays on its point when the camera moves.
  const picked = view.pick?.position ? project(camera, resolution, view.pick.position) : view.pick;
  const pick = picked && {...picked, label: view.pick.label};
  return {resolution, sides: snapshots.sides(live), wipe: view.wipe, markers, pick,
    region: view.draggedRegion ?? region};
}

// This tells of the pixels that have been drawn, which may trail the session's.
function showProgress() {
  const {edit, progress, region, shot} = session.state;
  const picture = region && live.region && !(live.frame?.edit > live.region.edit) ? live.region : live.frame;
  const footer = document.querySelector('footer');
  footer.dataset.edit = picture?.edit ?? 0;
  footer.ariaBusy = !progress.is_over || !live.isUpToDate;
  const size = picture && `${picture.bitmap.width} × ${picture.bitmap.height}`;
  show(footer,
      h('span', {}, picture ? `${size} · ${picture.spp} of ${shot.spp} spp` : 'Waiting for the first picture',
          picture?.edit < edit && h('span', {class: 'dim'}, ' · of an earlier change')),
      h('span', {class: 'dim'}, HINTS[view.tool]));
  show(element('progress'), meter(progress.done, progress.is_over ? 'done' : 'running'));
}

function tell(text, kind) {
  const notice = view.notice = {text, kind};
  setTimeout(() => view.notice === notice && update({notice: null}), NOTICE_MS);
  redraw();
}

function update(fields) {
  Object.assign(view, fields);
  redraw();
}

const hasSolo = () =>
  session.state.solo.length > 0 || session.state.soloed_light > 0 || session.state.soloed_emitter !== '';
const soloNote = () => hasSolo() ? ', with all its lights: a solo is only for looking' : '';

const nextState = () => new Promise((wake) => session.addEventListener('state', wake, {once: true}));
const isSendingFinal = () => view.isSendingFinal || Boolean(session.state?.is_sending_final && !session.trouble);

// The request is answered before the farm is asked, so that later changes need not wait for the farm.
async function submitFinal() {
  if (isSendingFinal()) return;
  update({isSendingFinal: true});
  const isTaken = await act('final', {detach: true});
  update({isSendingFinal: false});
  while (isSendingFinal()) await nextState();
  const {final, final_failure: failure} = session.state;
  if (isTaken && !failure && !session.trouble) tell(`the final is job ${final.job}${soloNote()}`, 'done');
}

async function save() {
  if (await act('save')) tell(`saved ${session.state.file}${soloNote()}`, 'done');
}

async function saveCopy() {
  const typed = prompt('Save a copy beside the shot file, as:', session.state.file.replace(/(\.json)?$/, '-2.json'));
  if (typed === null) return;
  const stem = typed.trim().replace(/\s*\.json$/, '');
  if (!stem) return tell('a copy needs a name', 'paused');
  const name = `${stem}.json`;
  if (await act('save', {name})) tell(`saved ${name}${soloNote()}`, 'done');
}

function chooseNextLight(step) {
  const lights = allLights();
  const place = lights.indexOf(view.light);
  const next = lights.at(place < 0 ? Math.min(step, 0) : (place + step) % lights.length);
  if (!next) return;
  view.opened.set(next.group || 'default', true);
  update({lightId: next.id});
}

function clear() {
  if (session.state.region) act('region', {region: null});
  if (hasSolo()) act('solo', {groups: []});
  update({tool: 'camera', compared: [], pick: null});
}

function offerNotice(offer) {
  const button = (label, route) =>
    h('button', {class: 'small', onclick: firstClickOnly(() => act(route, {offer}))}, label);
  return {text: `an earlier session left unsaved changes in \`${offer}\``, kind: 'paused',
    buttons: [button('Bring them back', 'take'), button('Not now', 'decline')]};
}

function showNotices() {
  const {final, keeping_failure: keepingFailure, offer} = session.state ?? {};
  const {file, file_error: fileError, file_has_gone: hasGone, final_failure: failure, notice, progress} = session.state ?? {};
  const notices = [
    session.trouble && {text: session.trouble, kind: 'failed'},
    fileError && {text: `\`${fileError}\``, kind: 'failed'},
    hasGone && {text: `\`${file}\` is missing or empty. Save writes it again`, kind: 'paused'},
    session.state && hasSolo() &&
        {text: `this is a solo of ${session.state.shot.soloed ?? session.state.solo.join(', ')}`, kind: 'running'},
    offer && offerNotice(offer),
    keepingFailure && {text: `a crash would lose your unsaved changes: \`${keepingFailure}\``, kind: 'paused'},
    final?.lacks_file && {text: `job ${final.job} lacks your last edit of \`${file}\`, which could not be read when the final was sent`,
      kind: 'paused'},
    notice && {text: notice, kind: 'paused'},
    progress?.trouble && {text: progress.trouble, kind: 'paused'},
    isSendingFinal() ? {text: 'sending the final to the queue', kind: 'running'} :
        failure && {text: `the final was not queued: ${failure}`, kind: 'failed'},
    view.notice?.text !== failure && view.notice,
  ];
  show(element('notices'), notices.filter(Boolean).map(({text, kind, buttons = []}) =>
    h('p', {class: `reason ${kind}`}, sentence(text), buttons)));
}

function redraw() {
  showNotices();
  const {state} = session;
  if (!state) return;
  const button = (label, title, onclick, disabled) => h('button', {title, onclick, disabled}, label);
  document.title = `${state.unsaved ? '• ' : ''}${state.file} · Ferry live`;
  show(element('title'), state.scene, h('span', {class: 'dim'}, '/'), state.file,
      state.unsaved && h('span', {class: 'badge paused'}, 'unsaved'));
  show(element('file'),
      h('span', {}, state.final !== null &&
          h('a', {class: 'link', href: state.final.url, target: '_blank', rel: 'noreferrer'}, `Job ${state.final.job}`)),
      button('Send final', 'Queue the whole shot as it is now, at the file’s own size and samples',
          firstClickOnly(submitFinal), isSendingFinal()),
      button('Undo', 'Ctrl+Z', () => act('undo'), !state.can_undo),
      button('Revert', 'Go back to what the file says', () => act('revert'), !state.unsaved),
      button('Save a copy…', 'Ctrl+Shift+S', saveCopy),
      h('button', {class: state.unsaved && 'primary', title: 'Ctrl+S', onclick: save}, 'Save'));
  show(element('tools'),
      choice(TOOLS, view.tool, (tool) => update({tool})),
      h('span', {}, state.region !== null && button('Whole frame', 'Esc', () => act('region', {region: null}))),
      h('span', {}, hasSolo() && button('All lights', 'End the solo', () => act('solo', {groups: []}))),
      button('Keys', '?', () => element('keys').showModal()));
  element('overlay').dataset.tool = view.tool;
  show(document.querySelector('aside'), panel(state, view, redraw));
  show(element('snapshots'), snapshots.strip());
  snapshots.drawThumbnails();
  stage.drawSoon();
}

const tool = (name) => () => update({tool: name});
const BINDINGS = [
  [['c'], 'Move the camera, and name objects', tool('camera')],
  [['a'], 'Aim the chosen light', tool('aim')],
  [['h'], 'Place the chosen light’s highlight', tool('highlight')],
  [['r'], 'Drag a region, as Ctrl-drag always does', tool('region')],
  [['[', ']'], 'Choose the previous or next light', (key) => chooseNextLight(key === '[' ? -1 : 1)],
  [[...'123456789'], 'Solo a group', (key) => {
    const group = session.state.shot.groups[key - 1];
    if (group) toggleSolo(group.name);
  }],
  [['o'], 'Solo the chosen light', () => view.light && toggleSoloOfLight(view.light)],
  [['/'], 'Find a light by its name', () => element('find').focus()],
  [['s'], 'Take a snapshot', () => act('snapshot')],
  [['w'], 'Wipe against the last snapshot', () => snapshots.toggleLatest()],
  [['x'], 'Flip between the two sides of the wipe', () => update({wipe: view.wipe < 1 ? 1 : 0})],
  [['Escape'], 'Show the whole live picture again', clear],
  [['Ctrl+z'], 'Undo', () => act('undo')],
  [['Ctrl+s'], 'Save the shot file', save],
  [['Ctrl+Shift+s'], 'Save a copy', saveCopy],
];

session.addEventListener('complaint', ({detail}) => tell(detail, 'paused'));
session.addEventListener('state', () => {
  if (session.state) {
    // The snapshots come first, since the live pictures may redraw the page at once.
    snapshots.catchUp();
    live.catchUp(session.state.pictures);
  }
  redraw();
});
// Another run of `ferry live` on the same port has another secret.
addEventListener('hashchange', () => location.reload());
follow();
// The keys need a state to act on.
while (!session.state) await nextState();
listenForKeys(element('keys'), new AbortController().signal, BINDINGS);
