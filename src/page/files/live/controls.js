// The sliders and rows that the panel is made of.

import {h} from '../dom.js';
import {change, isPending, newGesture} from './session.js';

const MOST_STOPS = 6;
const TO_THE_FILE = 'Double-click for the value in the file';

// Returns a handler that ignores the second click of a double click. A button that removes something
// needs it, because the next item's button slides under the pointer.
export const firstClickOnly = (handler) => (event) => {
  if (event.detail <= 1) handler();
};

export const signed = (stops) => `${stops > 0 ? '+' : ''}${stops.toFixed(1)}`;
const factorOf = (stops) => Number((2 ** stops).toPrecision(4));
const toSrgb = (x) => x <= 0.0031308 ? 12.92 * x : 1.055 * x ** (1 / 2.4) - 0.055;
const toLinear = (x) => x <= 0.04045 ? x / 12.92 : ((x + 0.055) / 1.055) ** 2.4;

const hexOf = (colour) => '#' + colour.map((x) =>
  Math.round(255 * toSrgb(Math.min(x, 1))).toString(16).padStart(2, '0')).join('');
const colourOf = (hex) => hex.match(/\w\w/g).map((digits) =>
  Number(toLinear(parseInt(digits, 16) / 255).toFixed(3)));

// The input that the artist moved last. It keeps its own value until the shot's has caught up.
let moved = null;

// `changes` makes the change for a value. Null takes the change back, as a double click does.
function input(name, properties, value, changes) {
  const wasMoved = () => moved?.name === name;
  const endGesture = () => {
    if (wasMoved()) moved.hasEnded = true;
  };
  return h('input', {
    ...properties,
    'aria-label': name,
    '.value': wasMoved() && isPending(moved.gesture) ? moved.value : String(value),
    oninput: ({target}) => {
      const gesture = wasMoved() && !moved.hasEnded ? moved.gesture : newGesture();
      moved = {name, value: target.value, gesture, hasEnded: false};
      change(changes(target.value), gesture);
    },
    onchange: endGesture,
    onpointerdown: endGesture,  // A drag that ends where it began has no "change".
    ondblclick: () => change(changes(null)),
  });
}

// `subject` wraps some keys into a whole change. The scale turns the slider's place into the key's
// value.
export function slider(name, subject, key, {min, max, step, place, text, scale = (x) => x}) {
  const changes = (at) => subject({[key]: at === null ? null : scale(Number(at))});
  return [input(name, {type: 'range', min, max, step, title: TO_THE_FILE}, place, changes), h('output', {}, text)];
}

export const tintInput = (name, subject, tint) =>
  input(name, {type: 'color', title: 'Tint'}, hexOf(tint), (hex) => subject({tint: hex && colourOf(hex)}));

export const row = (label, ...controls) => h('label', {class: 'row'}, h('span', {class: 'dim'}, label), controls);

// A slider in stops, for a key that is a factor.
export function inStops(factor, most = MOST_STOPS) {
  const stops = Math.log2(factor);
  const reach = factor > 0 ? Math.max(most, Math.ceil(Math.abs(stops))) : most;
  return {min: -reach, max: reach, step: 0.1, place: Math.max(stops, -reach),
    text: factor > 0 ? signed(stops) : 'off', scale: factorOf};
}
