// An EXR file is 8 bytes, attributes up to an empty name, a table of where its chunks are, and those.
// Chunks are compressed apart from each other, so files can be cut and joined without decoding them.

const FLAGS_AT = 5;
const TILED = 2;
const ZIP = 3;
const HALF = 1;
const CHANNEL_BYTES = 16;  // After its name.

const encode = (text) => new TextEncoder().encode(text);
const bytesOfInts = (...values) => new Uint8Array(Int32Array.from(values).buffer);
const concat = (parts) => Uint8Array.from(parts.flatMap((part) => [...part]));
const intAt = (bytes, at) => new DataView(bytes.buffer, bytes.byteOffset).getInt32(at, true);

// The string that starts there, and the place after its end.
function wordAt(bytes, at) {
  const end = bytes.indexOf(0, at);
  return [new TextDecoder().decode(bytes.subarray(at, end)), end + 1];
}

// `attributes` has a type and a value for each name.
export function takeApart(bytes) {
  const attributes = new Map();
  let at = 8;
  while (bytes[at] !== 0) {
    const [name, typeAt] = wordAt(bytes, at);
    const [type, sizeAt] = wordAt(bytes, typeAt);
    at = sizeAt + 4 + intAt(bytes, sizeAt);
    attributes.set(name, {type, value: bytes.slice(sizeAt + 4, at)});
  }
  const offsetAt = (row) => Number(new DataView(bytes.buffer).getBigUint64(at + 1 + 8 * row, true));
  const start = offsetAt(0);
  return {
    header: {opening: bytes.slice(0, 8), attributes},
    offsets: Array.from({length: (start - at - 1) / 8}, (_, row) => offsetAt(row) - start),
    chunks: new Blob([bytes.subarray(start)]),
  };
}

// Each part has some `chunks`, and their `offsets` from the first. The header's data window is
// given this many rows.
export function join({opening, attributes}, height, parts) {
  const box = attributes.get('dataWindow').value;  // xMin, yMin, xMax and yMax.
  box.set(bytesOfInts(intAt(box, 4) + height - 1), 12);
  attributes.get('chunkCount')?.value.set(bytesOfInts(height));  // Only deep scan lines have it.
  const fields = [...attributes].flatMap(([name, {type, value}]) => [`${name}\0${type}\0`, bytesOfInts(value.length), value]);
  const header = new Blob([opening, ...fields, '\0']);
  let start = header.size + 8 * parts.reduce((total, part) => total + part.offsets.length, 0);
  const table = [];
  for (const {offsets, chunks} of parts) {
    for (const offset of offsets) table.push(BigInt(start + offset));
    start += chunks.size;
  }
  return new Blob([header, BigUint64Array.from(table), ...parts.map((part) => part.chunks)]);
}

// What follows each channel's name in the header.
function channelRecords({attributes}) {
  const list = attributes.get('channels').value;
  const records = new Map();
  for (let at = 0; list[at] !== 0;) {
    const [name, after] = wordAt(list, at);
    at = after + CHANNEL_BYTES;
    records.set(name, list.subarray(after, at));
  }
  return records;
}

export function channelsOf(header) {
  return [...channelRecords(header)].map(([name, record]) => ({name, bytes: record[0] === HALF ? 2 : 4}));
}

// Adds a layer of colour whose channels are like the beauty's.
export function addLayer(header, layer, letters) {
  const channels = channelRecords(header);
  for (const name of letters) channels.set(`${layer}.${name}`, channels.get(name));
  const records = [...channels.keys()].sort().flatMap((name) => [encode(`${name}\0`), channels.get(name)]);
  header.attributes.get('channels').value = concat([...records, [0]]);
}

// For tiles as the API gives them, in rows.
export function makeTiled({opening, attributes}, side) {
  opening[FLAGS_AT] |= TILED;
  attributes.get('compression').value[0] = ZIP;
  attributes.set('tiles', {type: 'tiledesc', value: concat([bytesOfInts(side, side), [0]])});
}

export function partOfTile(column, row, data) {
  return {offsets: [0], chunks: new Blob([bytesOfInts(column, row, 0, 0, data.length), data])};
}
