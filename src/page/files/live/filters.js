// The controls of a light's barn doors and blockers. Each of those keys is a list, and is changed whole.

import {choice, h} from '../dom.js';
import {firstClickOnly, row, slider, tintInput} from './controls.js';
import {placeOf} from './lights.js';
import {change, pendingValue, session} from './session.js';
import {add, length, normalize, rounded, scale, subtract} from './vectors.js';

const DOORS = ['Left', 'Right', 'Top', 'Bottom'];
const WITH_DOORS = ['spot', 'sphere', 'disk', 'rectangle', 'mesh'];
const SHAPES = {box: 'Box', card: 'Card', window: 'Window', range: 'Range'};
const OPEN = DOORS.map(() => 90);
const USUAL = {size: [1, 1, 1], rotation: [0, 0, 0]};
const SIZE_OVER_DISTANCE = 0.15;

const short = (x) => Number(x.toPrecision(3));
const degrees = (radians) => Math.round(radians * 180 / Math.PI);
const areSame = (list, other) => list.every((x, i) => Math.fround(x) === Math.fround(other[i]));

export function doorControls(light, subject) {
  if (!WITH_DOORS.includes(light.type)) return false;
  const angles = () => pendingValue(light, 'barn_doors') ?? light.barn_doors ?? OPEN;
  const withAngle = (index, angle) => {
    const inFile = light.saved?.barn_doors ?? OPEN;
    const wanted = angles().with(index, angle ?? inFile[index]);
    return angle === null && light.saved && areSame(wanted, inFile) ? null : wanted;
  };
  const softness = Math.max(...light.barn_softness ?? [0]);
  const inDegrees = (place, min, max) => ({min, max, step: 0.5, place, text: `${Math.round(place)}°`});
  const door = (name, index) => row(name, slider(`${name} door`,
      ({angle}) => subject({barn_doors: withAngle(index, angle)}), 'angle', inDegrees(angles()[index], -90, 90)));
  return h('details', {id: 'doors'}, h('summary', {}, 'Barn doors'), DOORS.map(door),
      row('Softness', slider('Softness of the doors', subject, 'barn_softness',
          {...inDegrees(softness, 0, 45), scale: (angle) => DOORS.map(() => angle)})));
}

// The keys that put a blocker to work on a point. A flat one goes halfway to the light, and faces it.
function placedOver(point, shape, light, camera) {
  const reach = length(subtract(point, camera.position));
  if (shape === 'box') return {center: rounded(point, reach)};
  const toLight = placeOf(light) ? subtract(placeOf(light), point) :
      scale(normalize(light.direction ?? scale(camera.up, -1)), -reach);
  const [x, y, z] = toLight;
  return {center: rounded(add(point, scale(toLight, 0.5)), reach),
    rotation: [degrees(Math.atan2(-y, Math.hypot(x, z))), degrees(Math.atan2(x, z)), 0]};
}

// An animated value is changed at the frame that is shown, as in live/shot_file/shot_document.h.
function edited(stated, edit) {
  if (stated?.keys?.constructor !== Object) return edit(stated);
  const {frame} = session.state;
  const frames = Object.keys(stated.keys).sort((a, b) => a - b);
  const reached = frames.findLast((key) => key <= frame) ?? frames[0];
  const value = edit(stated.keys[reached]);
  const isBetween = (typeof value === 'number' || Array.isArray(value)) && frames[0] < frame && frame < frames.at(-1);
  const spelled = (whole) => frames.find((key) => Number(key) === whole) ?? whole;
  const changed = isBetween ? [Math.floor(frame), Math.ceil(frame)].map(spelled) : [reached];
  return {keys: {...stated.keys, ...Object.fromEntries(changed.map((key) => [key, value]))}};
}

// One number of a list may have keys of its own.
const withValue = (stated, value) => edited(stated, (old) =>
  Array.isArray(old) && Array.isArray(value) ? value.map((x, i) => withValue(old[i], x)) : value);

// A null stands for the file's value, or in a list for one number of it. `saved` is the file's blocker, as
// it is `stated` and as it is `shown` at this frame. One that the file lacks has nothing to go back to.
function withValues(blocker, values, saved) {
  return edited(blocker, (keys) => {
    const valueOf = (key, value) => {
      if (![value].flat().includes(null)) return withValue(keys[key], value);
      if (!saved) return keys[key];
      const inFile = saved.shown[key] ?? USUAL[key];
      const wanted = value?.map((x, i) => x ?? inFile[i]);
      return wanted && !areSame(wanted, inFile) ? withValue(keys[key], wanted) : saved.stated[key];
    };
    return {...keys, ...Object.fromEntries(Object.entries(values).map(([key, value]) => [key, valueOf(key, value)]))};
  });
}

export function blockerControls(light, subject, pick) {
  const {camera} = session.state.shot;
  const target = pick?.position ?? camera.look_at;
  const stated = () => pendingValue(light, 'blockers') ?? light.stated_blockers;
  const usualSize = (point) => short(SIZE_OVER_DISTANCE * length(subtract(point, camera.position))) || 1;
  const button = (label, changes, more) => h('button', {class: 'small', onclick: () => change(changes()), ...more}, label);

  const controls = (blocker, index) => {
    const {shape, center, size, rotation = [0, 0, 0], radius = 0, edge = 0, density = 1, tint = [0, 0, 0]} = blocker;
    const saved = light.saved?.blockers[index];
    const own = (values) => subject({blockers: stated().map((one, i) => i === index ? withValues(one, values, saved) : one)});
    const name = (label) => `${label} of blocker ${index + 1}`;
    const control = (label, key, range, ...more) => row(label, slider(name(label), own, key, range), more);
    // The state may have yet to show a change to another number of the same list.
    const latest = (key, shown) => {
      const list = stated()[index].keys ? shown : stated()[index][key] ?? USUAL[key];
      return Array.isArray(list) && list.every(Number.isFinite) ? list : shown;
    };
    const axisControl = (label, key, list, axis, range) =>
      row(label, slider(name(label), ({number}) => own({[key]: latest(key, list).with(axis, number)}), 'number', range));
    // A length goes by its cube root, so that small ones and large ones can both be set.
    const unit = usualSize(center);
    const ofLength = (value) => ({min: 0, max: 3, step: 0.01, place: Math.cbrt(value / unit),
      text: short(value), scale: (place) => short(unit * place ** 3)});
    const isPlaced = shape !== 'range';
    const sides = ['Width', 'Height', 'Depth'].slice(0, {box: 3, range: 0}[shape] ?? 2);
    return h('div', {class: 'blocker'},
        choice(SHAPES, shape, (chosen) => change(own(isPlaced ? {shape: chosen} : {shape: chosen, center}))),
        sides.map((label, axis) => axisControl(label, 'size', size, axis, ofLength(size[axis]))),
        control(isPlaced ? 'Rounding' : 'Distance', 'radius', ofLength(radius)),
        control('Edge', 'edge', ofLength(edge)),
        [...isPlaced ? 'xyz' : ''].map((label, axis) => axisControl(`Turn ${label}`, 'rotation', rotation, axis,
            {min: -180, max: 180, step: 1, place: rotation[axis], text: `${Math.round(rotation[axis])}°`})),
        control('Density', 'density', {min: 0, max: 1, step: 0.01, place: density, text: density.toFixed(2)},
            tintInput(name('Tint'), own, tint)),
        h('div', {class: 'controls'},
            button('Invert', () => own({inverted: !blocker.inverted}), {'aria-pressed': String(Boolean(blocker.inverted))}),
            button('Move to pick', () => own({center: placedOver(target, shape, light, camera).center}),
                {disabled: !isPlaced || !pick?.position}),
            h('button', {class: 'small', onclick: firstClickOnly(() => change(subject({blockers: stated().toSpliced(index, 1)})))},
                'Remove')));
  };

  const adding = (shape) => button(`Add a ${shape}`, () => {
    const side = short(usualSize(target) / (shape === 'box' ? 1 : 2));
    const blocker = {shape, ...placedOver(target, shape, light, camera), size: [side, side, side], edge: short(side / 4)};
    return subject({blockers: [...stated(), blocker]});
  });
  return h('details', {id: 'blockers'}, h('summary', {}, 'Blockers', light.blockers ? ` (${light.blockers.length})` : ''),
      h('div', {}, (light.blockers ?? []).map(controls)), h('div', {class: 'controls'}, ['box', 'card', 'window'].map(adding)));
}
