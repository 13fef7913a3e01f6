// The controls beside the frame: the camera, the mixer with each group's lights, and the last pick.

import {facts, h} from '../dom.js';
import {firstClickOnly, inStops, row, signed, slider, tintInput} from './controls.js';
import {blockerControls, doorControls} from './filters.js';
import {act, change, session} from './session.js';
import {length, rounded, subtract} from './vectors.js';

// Groups with no more lights than this list them at once.
const FEW_LIGHTS = 6;
const NEW_TYPES = ['point', 'spot', 'distant', 'sphere', 'disk', 'rectangle'];

function cameraControls({camera}, changes) {
  const subject = (keys) => ({camera: keys});
  return h('section', {},
      h('h2', {}, 'Camera', 'camera' in changes &&
          h('button', {class: 'small', onclick: () => change({camera: null})}, 'Reset')),
      row('Exposure', slider('Camera exposure', subject, 'exposure', inStops(camera.exposure, 8))),
      camera.orthographic_height === 0 && row('Field of view', slider('Field of view', subject, 'fov',
          {min: 2, max: 140, step: 0.5, place: camera.fov, text: `${Math.round(camera.fov)}°`})));
}

// An object that was baked to glow is listed as a light, whose id is its name.
const kindOf = ({type}) => type === 'emitter' ? 'emitter' : 'light';
const isSoloed = (light) => session.state[`soloed_${kindOf(light)}`] === light.id;

export function toggleSoloOfLight(light) {
  act('solo', isSoloed(light) ? {} : {[kindOf(light)]: light.id});
}

const soloButton = (light) => h('button',
    {class: 'small', 'aria-pressed': String(isSoloed(light)), onclick: () => toggleSoloOfLight(light)}, 'Solo');

function emitterControls(emitter, changes, view) {
  const subject = (keys) => ({emitters: {[emitter.name]: keys}});
  const regroup = ({target}) => {
    view.opened.set(target.value || 'default', true);
    change(subject({group: target.value}));
    target.blur();
  };
  const typed = document.activeElement.id === 'group' ? document.activeElement.value : emitter.group;
  const changed = changes.emitters?.[emitter.name];
  const toggle = () => {
    if (emitter.gain > 0) view.gains.set(emitter.id, emitter.gain);
    const earlier = view.gains.get(emitter.id) ?? (changed?.gain === 0 ? null : 1);
    change(subject({gain: emitter.gain > 0 ? 0 : earlier}));
  };
  return h('div', {key: `controls-${emitter.id}`, class: 'light'},
      row('Gain', slider('Emitter gain', subject, 'gain', inStops(emitter.gain, 8)),
          tintInput('Emitter tint', subject, emitter.tint)),
      row('Group', h('input', {id: 'group', type: 'text', placeholder: 'default', '.value': typed, onchange: regroup})),
      h('div', {class: 'controls'}, soloButton(emitter),
          h('button', {class: 'small', 'aria-pressed': String(emitter.gain === 0), onclick: toggle}, 'Off'),
          Boolean(changed) && h('button', {class: 'small', onclick: () => change(subject(null))}, 'Reset')));
}

// The light that the request makes becomes the chosen one.
async function makeLight(route, request, group, view, redraw) {
  if (!await act(route, request)) return;
  view.lightId = session.state.newest_light;
  view.opened.set(group || 'default', true);
  redraw();
}

function lightControls(light, changes, view, redraw) {
  const subject = (keys) => ({lights_by_id: {[light.id]: keys}});
  const {exposure = 0, temperature, rotation = 0} = light;
  const toggle = (label, key) => h('button', {class: 'small', 'aria-pressed': String(light[key] ?? true),
    onclick: () => change(subject({[key]: !(light[key] ?? true)}))}, label);
  return h('div', {key: `controls-${light.id}`, class: 'light'},
      row('Exposure', slider('Light exposure', subject, 'exposure',
          {min: -8, max: 8, step: 0.1, place: exposure, text: signed(exposure)})),
      row('Kelvin', slider('Temperature', subject, 'temperature',
          {min: 1500, max: 12000, step: 50, place: temperature ?? 6500, text: temperature ?? '–'})),
      Boolean(light.image) && light.type === 'environment' && row('Rotation', slider('Rotation', subject, 'rotation',
          {min: -180, max: 180, step: 1, place: (rotation + 540) % 360 - 180, text: `${rotation}°`})),
      h('div', {class: 'controls'}, toggle('Visible', 'visible_to_camera'), toggle('Shadows', 'casts_shadows'),
          light.index in (changes.lights ?? {}) &&
              h('button', {class: 'small', onclick: () => change(subject(null))}, 'Reset')),
      h('div', {class: 'controls'},
          soloButton(light),
          h('button', {class: 'small', onclick: () => makeLight('copy', {light: light.id}, light.group, view, redraw)},
              'Duplicate'),
          h('button', {class: 'small', onclick: firstClickOnly(() => act('delete', {light: light.id}))}, 'Delete')),
      doorControls(light, subject), blockerControls(light, subject, view.pick));
}

// Shows that group alone, or all groups again if it was alone already.
export function toggleSolo(name) {
  const {solo} = session.state;
  act('solo', {groups: solo.length === 1 && solo[0] === name ? [] : [name]});
}

// Adds the group to those that are soloed, or takes it out.
function toggleAmongSoloed(name) {
  const {solo} = session.state;
  act('solo', {groups: solo.includes(name) ? solo.filter((other) => other !== name) : [...solo, name]});
}

function groupControls(group, {solo, changes, sought}, view, redraw) {
  const subject = (keys) => ({groups: {[group.name]: keys}});
  const isOpen = sought !== '' || (view.opened.get(group.name) ?? group.count <= FEW_LIGHTS);
  const toggleList = () => {
    view.opened.set(group.name, !isOpen);
    redraw();
  };
  const listed = (light) => [
    h('button', {key: `${kindOf(light)} ${light.id}`, class: 'item', 'aria-pressed': String(light.id === view.lightId), onclick: () => {
      view.lightId = light.id === view.lightId ? null : light.id;
      redraw();
    }}, light.label, h('span', {class: 'dim'}, light.type)),
    light.id === view.lightId && (light.type === 'emitter' ?
      emitterControls(light, changes, view) : lightControls(light, changes, view, redraw)),
  ];
  const unlisted = group.count - group.lights.length;
  return h('div', {key: group.name, class: `group ${solo.length > 0 && !solo.includes(group.name) ? 'silent' : ''}`},
      h('div', {class: 'row'},
          h('button', {class: 'name', 'aria-expanded': String(isOpen), disabled: group.count === 0,
            title: `${group.name}: ${group.count} of the shot’s lights`, onclick: toggleList}, group.name),
          slider(`Gain of ${group.name}`, subject, 'gain', inStops(group.gain)),
          tintInput(`Tint of ${group.name}`, subject, group.tint),
          h('button', {class: 'small', title: `Solo ${group.name}`, 'aria-pressed': String(solo.includes(group.name)),
            onclick: ({shiftKey}) => (shiftKey ? toggleAmongSoloed : toggleSolo)(group.name)}, 'S')),
      h('div', {class: 'list'}, isOpen && [group.lights.map(listed),
        unlisted > 0 && h('p', {class: 'dim'}, `and ${unlisted.toLocaleString('en')} more, which can be found by name`)]));
}

function pickFacts({object, position, normal, is_emitter: isEmitter}, camera, view) {
  const choose = () => {
    view.lightId = object;
    act('find', {text: object});
  };
  const copyable = (text, copied) => h('button',
      {class: 'copy', title: 'Copy', onclick: () => navigator.clipboard.writeText(copied)}, text);
  const list = (vector) => copyable(vector.join(', '), `[${vector.join(', ')}]`);
  return h('section', {id: 'pick'}, h('h2', {}, 'Picked',
      isEmitter && h('button', {class: 'small', onclick: choose}, 'Change its glow')), facts([
    ['Object', copyable(object, JSON.stringify(object))],
    ['Position', list(rounded(position, length(subtract(position, camera.position))))],
    ['Normal', list(normal.map((x) => Number(x.toFixed(2))))],
  ]));
}

// A closed list takes an arrow or a letter for a choice, and each would add a light.
function openInsteadOfChoosing(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || !/^(\S|Arrow.*|Page.*|Home|End)$/.test(event.key)) return;
  event.preventDefault();
  if (event.key.length > 1) event.currentTarget.showPicker();
}

// A new light is aimed at what was picked, or else at the middle of the frame.
function lightTools({sought, shot}, view, redraw) {
  const add = ({target: list}) => {
    makeLight('add', {type: list.value, target: view.pick?.position ?? shot.camera.look_at}, '', view, redraw);
    list.value = '';
  };
  const typed = document.activeElement.id === 'find' ? document.activeElement.value : sought;
  return h('span', {class: 'controls'},
      h('input', {id: 'find', type: 'search', placeholder: 'Find', 'aria-label': 'Find a light', '.value': typed,
        oninput: ({target}) => act('find', {text: target.value})}),
      h('select', {'aria-label': 'Add a light', onchange: add, onkeydown: openInsteadOfChoosing},
          h('option', {value: ''}, 'Add…'), NEW_TYPES.map((type) => h('option', {}, type))));
}

export function panel(state, view, redraw) {
  return [
    cameraControls(state.shot, state.changes),
    h('section', {id: 'mixer'}, h('h2', {}, 'Lights', lightTools(state, view, redraw)),
        state.shot.groups.map((group) => groupControls(group, state, view, redraw))),
    Boolean(view.pick?.object) && pickFacts(view.pick, state.shot.camera, view),
  ];
}
