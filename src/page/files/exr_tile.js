// The pixels of one tile under ZIP compression, as in render/image/exr_tiles.cpp. A tile is a list of
// rows, and a row has the bytes of each channel. A channel has a `name`, and `bytes` for each value.

const BIAS = 128;
const LARGEST_HALF = 65504;

const through = async (bytes, coder) => new Uint8Array(await new Response(new Blob([bytes]).stream().pipeThrough(coder)).arrayBuffer());
// The bytes at even places are stored before those at odd places.
const placeOf = (i, size) => (i >> 1) + (i & 1) * size / 2;

export async function unpackRows(data, channels, width, height) {
  const size = width * height * channels.reduce((sum, {bytes}) => sum + bytes, 0);
  let raw = data;
  if (data.length < size) {
    const split = await through(data, new DecompressionStream('deflate'));
    for (let i = 1; i < size; ++i) split[i] += split[i - 1] - BIAS;
    raw = split.map((_, i) => split[placeOf(i, size)]);
  }
  let at = 0;
  const readRow = () => new Map(channels.map(({name, bytes}) => [name, raw.slice(at, at += width * bytes)]));
  return Array.from({length: height}, readRow);
}

export async function packRows(rows, channels) {
  const raw = new Uint8Array(await new Blob(rows.flatMap((row) => channels.map(({name}) => row.get(name)))).arrayBuffer());
  const split = new Uint8Array(raw.length);
  raw.forEach((byte, i) => { split[placeOf(i, raw.length)] = byte; });
  const data = await through(split.map((byte, i) => i === 0 ? byte : byte - split[i - 1] + BIAS), new CompressionStream('deflate'));
  return data.length < raw.length ? data : raw;
}

// It rounds to the nearest, and a tie to the even one.
function halfBits(value) {
  const size = Math.min(Math.abs(value), LARGEST_HALF);
  const exponent = Math.max(Math.floor(Math.log2(size)), -14);
  const steps = size / 2 ** (exponent - 10);
  const rounded = steps % 1 === 0.5 ? 2 * Math.round(steps / 2) : Math.round(steps);
  return (value < 0 ? 0x8000 : 0) | ((exponent + 14) * 1024 + rounded);
}

export function rowOfFloats(floats, bytes) {
  return new Uint8Array((bytes === 2 ? Uint16Array.from(floats, halfBits) : floats).buffer);
}
