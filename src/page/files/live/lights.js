// Ways to turn and move a light by a click on a surface. Each takes the light and the pick
// (live/preview/picker.h), and returns the keys that change, or null if the light cannot do that.

import {viewOf} from './camera.js';
import {add, dot, length, normalize, rounded, scale, subtract} from './vectors.js';

const DIRECTION_KEYS = {spot: 'direction', distant: 'direction', disk: 'normal'};

export const placeOf = (light) => light.center ?? light.position;
const isShapedSphere = (light) =>
  light.type === 'sphere' && ['cone_angle', 'cone_softness', 'focus', 'ies'].some((key) => light[key]);
export const canAim = (light) => light.type in DIRECTION_KEYS || light.type === 'rectangle' || isShapedSphere(light);
export const canMove = (light) => canAim(light) || placeOf(light) !== undefined;

// It keeps to the keys that the file uses, since `look_at` would hide a `direction` beside it.
function turn(light, from, to) {
  const direction = rounded(normalize(subtract(to, from)));
  if (light.type === 'distant' && light.look_at) {
    return {position: scale(direction, -1), look_at: [0, 0, 0]};
  }
  if (light.type === 'sphere') return {axis: direction};
  // A beam with no axis of its own goes where the light faces.
  const beam = light.axis && {axis: [0, 0, 0]};
  if (light.look_at || light.type === 'rectangle') {
    return {look_at: rounded(to, length(subtract(to, from))), ...beam};
  }
  return {[DIRECTION_KEYS[light.type]]: direction, ...beam};
}

// A distant light is nowhere, so it is turned to face the surface squarely.
export function aim(light, {position, normal}) {
  if (!canAim(light)) return null;
  return turn(light, placeOf(light) ?? add(position, normal), position);
}

// The light goes where the camera would see it mirrored at that point, as far away as it is now.
export function placeHighlight(light, {position, normal}, camera) {
  if (!canMove(light)) return null;
  const view = viewOf(camera, position);
  const mirrored = subtract(view, scale(normal, 2 * dot(view, normal)));
  if (light.type === 'distant') return turn(light, add(position, mirrored), position);
  const distance = length(subtract(placeOf(light), position));
  const place = rounded(add(position, scale(mirrored, distance)), distance);
  const moved = {[light.center ? 'center' : 'position']: place};
  return canAim(light) ? {...moved, ...turn(light, place, position)} : moved;
}
