// Has the workers denoise a finished job, block by block, as they do for `ferry wait --denoise`.
// See docs/protocol/data.md.

import {Refusal, ask, bytesOf, inLanes, lookAtFarm, sleep} from './api.js';
import {fetchPart, save} from './download.js';
import {addLayer, channelsOf, join, makeTiled, partOfTile} from './exr.js';
import {packRows, rowOfFloats, unpackRows} from './exr_tile.js';
import {TILE_SIDE} from './film.js';

// These two are those of protocol/denoise_blocks.h.
const MOST_SIDE = 7;
const FADE = 16;
const LEAST_SIDE = 3;
const LANES = 4;  // A browser opens six connections.
const TILES_AT_ONCE = 16;
const MOST_VAIN_ROUNDS = 2;
const LONGEST_BLOCK_MS = 60000;
const POLL_MS = 100;

const isDenoised = ({name}) => name.startsWith('denoised.');

const blocksOf = (grid, side) => Math.ceil(grid.columns / side) * Math.ceil(grid.rows / side);

async function ableWorkers(signal) {
  return (await lookAtFarm(signal)).workers.filter((one) => one.up && !one.slow && !one.draining && one.denoisers > 0);
}

// As in client/finishing/farm_denoiser.cpp. Other blocks would give other bits, and the workers could
// not use the results that they have kept.
function chooseSide(grid, workers) {
  const denoisers = workers.reduce((sum, one) => sum + one.denoisers, 0);
  let side = MOST_SIDE;
  if (blocksOf(grid, side) === 1) return side;
  while (side > LEAST_SIDE && blocksOf(grid, side - 1) <= denoisers) --side;
  return side;
}

// The pixels that a block's result covers, and the tiles of which it therefore has a piece.
function reachOf(block, side, grid) {
  const across = Math.ceil(grid.columns / side);
  const span = (place, most) => [Math.max(0, place * side * TILE_SIDE - FADE), Math.min(most, (place + 1) * side * TILE_SIDE + FADE)];
  const [[x0, x1], [y0, y1]] = [span(block % across, grid.width), span(Math.floor(block / across), grid.height)];
  const tiles = [];
  for (let row = Math.floor(y0 / TILE_SIDE); row * TILE_SIDE < y1; ++row) {
    for (let column = Math.floor(x0 / TILE_SIDE); column * TILE_SIDE < x1; ++column) tiles.push(row * grid.columns + column);
  }
  return {x0, y0, x1, y1, tiles};
}

async function fetchBlock(job, worker, block, tiles, signal) {
  const pieces = [];
  for (const end = performance.now() + LONGEST_BLOCK_MS; performance.now() < end; await sleep(POLL_MS)) {
    const {pixels = []} = await ask(`/v1/jobs/${job.job}/denoise`, signal, {body: {worker, block, first_tile: tiles[pieces.length]}});
    if (pieces.push(...pixels) === tiles.length) return pieces;
  }
  throw new Refusal({message: `worker ${worker} is too busy`});
}

// Returns each tile's pieces. The blocks of a worker that fails go to the others.
async function fetchPieces(job, grid, signal, onShare) {
  const side = chooseSide(grid, await ableWorkers(signal));
  const blocks = blocksOf(grid, side);
  const left = [...Array(blocks).keys()];
  const pieces = Array.from({length: grid.columns * grid.rows}, () => []);
  let done = 0;
  let trouble = 'no worker has the denoiser and the memory for it';
  const workWith = async (worker) => {
    for (let block; (block = left.shift()) !== undefined; onShare(++done / blocks)) {
      const reach = reachOf(block, side, grid);
      try {
        for (const {tile, data} of await fetchBlock(job, worker, {number: block, side, denoising: {}}, reach.tiles, signal)) {
          pieces[tile].push({block, reach, data: bytesOf(data)});
        }
      } catch (error) {
        if (!(error instanceof Refusal)) throw error;
        left.push(block);
        trouble = error.message;
        return;
      }
    }
  };
  for (let vainRounds = 0; left.length > 0;) {
    if (vainRounds === MOST_VAIN_ROUNDS) {
      throw new Refusal({message: `${trouble}. The command ferry wait ${job.job} --denoise -o FILE can do it on your machine`});
    }
    const before = done;
    const able = await ableWorkers(signal);
    await inLanes(able.map((one) => one.name), LANES, workWith);
    if (done === before) ++vainRounds;
  }
  return pieces;
}

// The data of a plain tile, with the sum of its pieces as the layer `denoised`.
async function withPieces(data, {x, y, width, height}, pieces, channels) {
  const rows = await unpackRows(data, channels.filter((one) => !isDenoised(one)), width, height);
  const denoised = channels.filter(isDenoised).map(({name}) => ({name, bytes: 4}));
  const sums = rows.map(() => denoised.map(() => new Float32Array(width)));
  for (const {reach, data: packed} of pieces.sort((one, other) => one.block - other.block)) {
    const [left, top] = [Math.max(0, reach.x0 - x), Math.max(0, reach.y0 - y)];
    const piece = await unpackRows(packed, denoised, Math.min(width, reach.x1 - x) - left, Math.min(height, reach.y1 - y) - top);
    piece.forEach((row, i) => denoised.forEach(({name}, channel) => {
      new Float32Array(row.get(name).buffer).forEach((value, column) => { sums[top + i][channel][left + column] += value; });
    }));
  }
  const {bytes} = channels.find(({name}) => name === 'R');
  rows.forEach((row, i) => denoised.forEach(({name}, channel) => row.set(name, rowOfFloats(sums[i][channel], bytes))));
  return packRows(rows, channels);
}

// As `download`.
export async function downloadDenoised(job, grid, signal, onProgress) {
  const {header} = await fetchPart(`/v1/jobs/${job.job}/bands/0?most_rows=1`, signal, (holdup) => onProgress({share: 0, holdup}));
  makeTiled(header, TILE_SIDE);
  addLayer(header, 'denoised', JSON.parse(job.bare_shot).transparent_sky ? 'RGBA' : 'RGB');
  const channels = channelsOf(header);
  const pieces = await fetchPieces(job, grid, signal, (share) => onProgress({share: share / 2}));

  const tiles = [...pieces.keys()];
  const batches = tiles.filter((tile) => tile % TILES_AT_ONCE === 0).map((first) => tiles.slice(first, first + TILES_AT_ONCE));
  const parts = [];
  let done = 0;
  await inLanes(batches, LANES, async (batch) => {
    const {pixels = []} = await ask(`/v1/jobs/${job.job}/pixels?tiles=${batch}`, signal);
    if (pixels.length < batch.length) throw new Refusal({message: 'some tiles did not arrive'});
    for (const {tile, data} of pixels) {
      const whole = await withPieces(bytesOf(data), grid.rect(tile), pieces[tile], channels);
      parts[tile] = partOfTile(tile % grid.columns, Math.floor(tile / grid.columns), whole);
      pieces[tile] = null;
    }
    onProgress({share: 0.5 + ++done / batches.length / 2});
  });
  save(join(header, grid.height, parts), `job-${job.job}-denoised.exr`);
}
