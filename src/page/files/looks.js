// A look turns a layer's three linear values into a pixel of the screen, as RGBA in one word.

// These are those of render/image/tone_map.h, so that the page looks like `ferry wait -o FILE.png`.
const MIDDLE_GRAY = 0.18;
const CONTRAST = 1.4;
const LEAK = 0.08;
const BRIGHTEST = 1e6;

const float = new Float32Array(1);
const bits = new Uint32Array(float.buffer);

// By a float's exponent and the first ten bits of its fraction.
const CURVE_SHIFT = 13;
const CURVE = Float32Array.from({length: 2 ** (31 - CURVE_SHIFT)}, (_, i) => {
  bits[0] = (i + 0.5) * 2 ** CURVE_SHIFT;
  const y = MIDDLE_GRAY * (float[0] / MIDDLE_GRAY) ** CONTRAST;
  return y / (y + 1 - MIDDLE_GRAY);
});

const SRGB_STEPS = 16383;
const SRGB = Uint8ClampedArray.from({length: SRGB_STEPS + 1}, (_, i) => {
  const linear = i / SRGB_STEPS;
  return 255 * (linear <= 0.0031308 ? 12.92 * linear : 1.055 * linear ** (1 / 2.4) - 0.055);
});

const clamp = (x, most) => x > 0 ? (x < most ? x : most) : 0;
const srgb = (x) => SRGB[(clamp(x, 1) * SRGB_STEPS + 0.5) | 0];
const plain = (x) => (clamp(x, 1) * 255 + 0.5) | 0;
const pack = (r, g, b) => r | g << 8 | b << 16 | 255 << 24;

function curve(x) {
  float[0] = x;
  return CURVE[bits[0] >>> CURVE_SHIFT];
}

function toneMap(gain) {
  const kept = 1 - LEAK;
  return (red, green, blue) => {
    let r = clamp(red * gain, BRIGHTEST);
    let g = clamp(green * gain, BRIGHTEST);
    let b = clamp(blue * gain, BRIGHTEST);
    const leaked = (r + g + b) * (LEAK / 3);
    r = curve(r * kept + leaked);
    g = curve(g * kept + leaked);
    b = curve(b * kept + leaked);
    const undone = (r + g + b) * (LEAK / 3);
    return pack(srgb((r - undone) / kept), srgb((g - undone) / kept), srgb((b - undone) / kept));
  };
}

// Near is light, and what the camera looks at is middle gray. Where nothing was hit it is black.
function depth(middle) {
  return (z) => {
    const gray = z > 0 ? plain(1 / (1 + (z / middle) ** 2)) : 0;
    return pack(gray, gray, gray);
  };
}

// What the camera looks at is middle gray, and x, y and z add red, green and blue.
function position(middle, reach) {
  const channel = (x, axis) => plain(0.5 + (x - middle[axis]) / reach);
  return (x, y, z) => x || y || z ? pack(channel(x, 0), channel(y, 1), channel(z, 2)) : pack(0, 0, 0);
}

export function lookOf(layer, stops, camera) {
  const gain = 2 ** stops;
  const distance = Math.hypot(...camera.position.map((x, i) => x - camera.look_at[i]));
  switch (layer) {
    case 'alpha':
      return (a) => pack(plain(a * gain), plain(a * gain), plain(a * gain));
    case 'albedo':
    case 'shadow_catcher':
    case 'cryptomatte':
    case 'cryptomatte_material':
    case 'cryptomatte_asset':
    case 'cryptomatte_instance':
      return (r, g, b) => pack(srgb(r * gain), srgb(g * gain), srgb(b * gain));
    case 'uv':
    case 'uv_mean':
      return (u, v) => pack(plain(u * gain), plain(v * gain), 0);
    case 'rest':
    case 'rest_mean':
      return position([0, 0, 0], distance / gain);
    case 'normal':
    case 'normal_mean':
      return (x, y, z) => pack(plain((x + 1) / 2), plain((y + 1) / 2), plain((z + 1) / 2));
    case 'motion':
    case 'motion_mean':
      return (x, y) => pack(plain(0.5 + x * gain / 64), plain(0.5 + y * gain / 64), plain(0.5));
    case 'depth':
    case 'depth_mean':
      return depth(gain * distance);
    case 'position':
    case 'position_mean':
      return position(camera.look_at, distance / gain);
    default:
      return toneMap(gain);
  }
}
