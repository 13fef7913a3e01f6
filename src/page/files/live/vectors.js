// Vectors, as the lists of three numbers that a shot file has.

export const add = (a, b) => a.map((x, i) => x + b[i]);
export const subtract = (a, b) => a.map((x, i) => x - b[i]);
export const scale = (a, factor) => a.map((x) => x * factor);
export const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
export const length = (a) => Math.hypot(...a);
export const normalize = (a) => scale(a, 1 / length(a));
export const cross = ([a, b, c], [x, y, z]) => [b * z - c * y, c * x - a * z, a * y - b * x];

// By an angle in radians, about an axis of unit length.
export function rotate(vector, axis, angle) {
  const along = scale(axis, dot(axis, vector));
  return add(add(along, scale(subtract(vector, along), Math.cos(angle))),
      scale(cross(axis, vector), Math.sin(angle)));
}

// To about a ten-thousandth of `size`, so that the saved file has short numbers.
export function rounded(vector, size = 1) {
  const digits = Math.min(Math.max(4 - Math.floor(Math.log10(size)), 0), 20);
  return vector.map((x) => Number(x.toFixed(digits)));
}
