// Moves of a shot's camera. Each takes the camera and returns the keys that change.

import {add, cross, dot, length, normalize, rotate, rounded, scale, subtract} from './vectors.js';

// How near an orbit may come to looking straight up or down, in radians.
const LEAST_TILT = 0.02;
// A camera whose horizon slopes by less than this is level.
const MOST_ROLL = 0.01;

// As in shading/camera/camera.cpp.
function axesOf(camera) {
  const forward = normalize(subtract(camera.look_at, camera.position));
  const right = normalize(cross(forward, camera.up));
  return {forward, right: scale(right, camera.mirrored ? -1 : 1), up: cross(right, forward)};
}

// The side of the frame that the field of view spans, in heights of a pixel.
function spanOf(camera, [columns, height]) {
  if (camera.orthographic_height > 0) return height;
  const width = columns * (camera.pixel_aspect ?? 1);
  return {horizontal: width, vertical: height, shorter: Math.min(width, height)}[camera.fov_axis];
}

// The height of a pixel, at a distance in front of the lens.
function pixelSize(camera, resolution, distance) {
  const extent = camera.orthographic_height || 2 * distance * Math.tan(camera.fov * Math.PI / 360);
  return extent / spanOf(camera, resolution);
}

export const distanceOf = (camera) => length(subtract(camera.look_at, camera.position));

// Gives the scene's axis, unless the camera lies on its side or its head in that world, as in a pbrt file that is X-up.
// A level camera's horizon is then square to the true axis. Of several such, it is the nearest to the camera's `up`.
function worldUp(camera, upAxis) {
  const {right, up} = axesOf(camera);
  const zenith = upAxis === 'z' ? [0, 0, 1] : [0, 1, 0];
  if (Math.abs(dot(right, zenith)) < dot(up, zenith) + MOST_ROLL) return zenith;
  const axes = [0, 1, 2].sort((a, b) => Math.abs(camera.up[b]) - Math.abs(camera.up[a]));
  const axis = axes.find((a) => Math.abs(right[a]) < MOST_ROLL && camera.up[a] !== 0) ?? axes[0];
  return camera.up.map((x, other) => other === axis ? Math.sign(x) : 0);
}

// As on a turntable about `look_at`, so the horizon stays level. The angles are in radians.
export function orbit(camera, sideways, upward, upAxis) {
  const up = worldUp(camera, upAxis);
  const offset = subtract(camera.position, camera.look_at);
  const across = cross(up, offset);
  const tilt = Math.atan2(length(across), dot(up, offset));
  const newTilt = Math.min(Math.max(tilt - upward, LEAST_TILT), Math.PI - LEAST_TILT);
  const hinge = normalize(length(across) > 0 ? across : cross(camera.up, offset));
  const tilted = rotate(offset, hinge, newTilt - tilt);
  const turned = rotate(tilted, up, camera.mirrored ? sideways : -sideways);
  const position = rounded(add(camera.look_at, turned), length(offset));
  return String(up) === String(camera.up) ? {position} : {position, up};
}

// What the camera looks at moves by so many pixels of the frame.
export function pan(camera, resolution, x, y) {
  const {right, up} = axesOf(camera);
  const distance = distanceOf(camera);
  const size = pixelSize(camera, resolution, distance);
  const shift = add(scale(right, -x * size * (camera.pixel_aspect ?? 1)), scale(up, y * size));
  return {position: rounded(add(camera.position, shift), distance),
    look_at: rounded(add(camera.look_at, shift), distance)};
}

// A factor below one goes nearer.
export function dolly(camera, factor) {
  if (camera.orthographic_height > 0) {
    return {orthographic_height: Number((camera.orthographic_height * factor).toPrecision(4))};
  }
  const offset = scale(subtract(camera.position, camera.look_at), factor);
  return {position: rounded(add(camera.look_at, offset), length(offset))};
}

// The point becomes the middle of the picture, the plane of focus, and what orbits turn about.
export function centerOn(camera, point) {
  const distance = length(subtract(point, camera.position));
  const focus = camera.lens_radius > 0 && {focus_distance: Number(distance.toPrecision(5))};
  return {look_at: rounded(point, distance), ...focus};
}

// The direction in which the camera sees a point.
export const viewOf = (camera, point) => camera.orthographic_height > 0 ?
    axesOf(camera).forward : normalize(subtract(point, camera.position));

// Where a point is in the frame, in pixels. Null if it is behind the camera.
export function project(camera, resolution, point) {
  const {forward, right, up} = axesOf(camera);
  const offset = subtract(point, camera.position);
  if (dot(offset, forward) <= 0) return null;
  const size = pixelSize(camera, resolution, dot(offset, forward));
  const [across, upward] = (camera.shift ?? [0, 0]).map((share) => share * spanOf(camera, resolution));
  return {x: resolution[0] / 2 + (dot(offset, right) / size - across) / (camera.pixel_aspect ?? 1),
    y: resolution[1] / 2 - dot(offset, up) / size + upward};
}
