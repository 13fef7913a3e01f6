// The controls of a light's barn doors and blockers. Each of those keys is a list, and is changed whole.

import {choice, h} from '../dom.js';
import {row, slider, tintInput} from './controls.js';
import {placeOf} from './lights.js';
import {change, pendingValue, session} from './session.js';
import {add, length, normalize, rounded, scale, subtract} from './vectors.js';

const DOORS = ['Left', 'Right', 'Top', 'Bottom'];
const WITH_DOORS = ['spot', 'sphere', 'disk', 'rectangle', 'mesh'];
const SHAPES = {box: 'Box', card: 'Card', window: 'Window'};
const SIZE_OVER_DISTANCE = 0.15;

const short = (x) => Number(x.toPrecision(3));
const degrees = (radians) => Math.round(radians * 180 / Math.PI);

export function doorControls(light, subject) {
  if (!WITH_DOORS.includes(light.type)) return false;
  const angles = () => pendingValue(light, 'barn_doors') ?? light.barn_doors ?? DOORS.map(() => 90);
  const softness = Math.max(...light.barn_softness ?? [0]);
  const inDegrees = (place, min, max) => ({min, max, step: 0.5, place, text: `${Math.round(place)}°`});
  const door = (name, index) => row(name, slider(`${name} door`,
      ({angle}) => subject({barn_doors: angles().with(index, angle ?? 90)}), 'angle',
      {...inDegrees(angles()[index], -90, 90), title: 'Double-click to open it'}));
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

function withValues(blocker, values) {
  const entries = Object.entries(values).filter(([, value]) => value !== null);
  return edited(blocker, (keys) =>
    ({...keys, ...Object.fromEntries(entries.map(([key, value]) => [key, withValue(keys[key], value)]))}));
}

export function blockerControls(light, subject, pick) {
  const {camera} = session.state.shot;
  const target = pick?.position ?? camera.look_at;
  const stated = () => pendingValue(light, 'blockers') ?? light.stated_blockers;
  const usualSize = (point) => short(SIZE_OVER_DISTANCE * length(subtract(point, camera.position))) || 1;
  const button = (label, changes, more) => h('button', {class: 'small', onclick: () => change(changes()), ...more}, label);

  const controls = (blocker, index) => {
    const {shape, center, size, rotation = [0, 0, 0], radius = 0, edge = 0, density = 1, tint = [0, 0, 0]} = blocker;
    const own = (values) => subject({blockers: stated().map((one, i) => i === index ? withValues(one, values) : one)});
    const name = (label) => `${label} of blocker ${index + 1}`;
    const control = (label, key, range, ...more) => row(label, slider(name(label), own, key, {title: '', ...range}), more);
    // A length goes by its cube root, so that small ones and large ones can both be set.
    const unit = usualSize(center);
    const ofLength = (value, into = (x) => x) => ({min: 0, max: 3, step: 0.01, place: Math.cbrt(value / unit),
      text: short(value), scale: (place) => into(short(unit * place ** 3))});
    const sides = ['Width', 'Height', 'Depth'].slice(0, shape === 'box' ? 3 : 2);
    return h('div', {class: 'blocker'},
        choice(SHAPES, shape, (chosen) => change(own({shape: chosen}))),
        sides.map((label, axis) => control(label, 'size', ofLength(size[axis], (x) => size.with(axis, x)))),
        control('Rounding', 'radius', ofLength(radius)),
        control('Edge', 'edge', ofLength(edge)),
        [...'xyz'].map((label, axis) => control(`Turn ${label}`, 'rotation', {min: -180, max: 180, step: 1,
          place: rotation[axis], text: `${Math.round(rotation[axis])}°`, scale: (x) => rotation.with(axis, x)})),
        control('Density', 'density', {min: 0, max: 1, step: 0.01, place: density, text: density.toFixed(2)},
            tintInput(name('Tint'), own, tint)),
        h('div', {class: 'controls'},
            button('Invert', () => own({inverted: !blocker.inverted}), {'aria-pressed': String(Boolean(blocker.inverted))}),
            button('Move to pick', () => own(placedOver(target, shape, light, camera))),
            button('Remove', () => subject({blockers: stated().toSpliced(index, 1)}))));
  };

  const adding = (shape) => button(`Add a ${shape}`, () => {
    const side = short(usualSize(target) / (shape === 'box' ? 1 : 2));
    const blocker = {shape, ...placedOver(target, shape, light, camera), size: [side, side, side], edge: short(side / 4)};
    return subject({blockers: [...stated(), blocker]});
  });
  return h('details', {id: 'blockers'}, h('summary', {}, 'Blockers', light.blockers ? ` (${light.blockers.length})` : ''),
      h('div', {}, (light.blockers ?? []).map(controls)), h('div', {class: 'controls'}, Object.keys(SHAPES).map(adding)));
}
