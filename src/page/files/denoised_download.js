// Has the workers denoise a finished job, block by block, as they do for `ferry wait --denoise`.
// See docs/protocol.md.

import {Refusal, ask, bytesOf, inLanes, lookAtFarm, sleep} from './api.js';
import {fetchPart, save} from './download.js';
import {addLayer, join, makeTiled, partOfTile} from './exr.js';
import {Film, MOST_STEP, TILE_SIDE} from './film.js';

// These two are those of protocol/denoise_blocks.h.
const MOST_SIDE = 7;
const MOST_BLOCK_BYTES = 4 << 20;
const LANES = 4;  // A browser opens six connections.
const MOST_VAIN_ROUNDS = 2;
const LONGEST_BLOCK_MS = 60000;
const POLL_MS = 100;
const ACROSS = 8;

// Blocks that differ in it would have a seam. It takes a lattice of tiles to middle grey.
async function exposureOf(job, grid, signal) {
  const middles = (count) => Array.from({length: ACROSS}, (_, i) => Math.floor((i + 0.5) * count / ACROSS));
  const tiles = middles(grid.rows).flatMap((row) => middles(grid.columns).map((column) => row * grid.columns + column));
  const film = new Film('beauty');
  await film.catchUp(job, [...new Set(tiles)], MOST_STEP, signal, () => {});
  const brightness = ({values}) => values.reduce((sum, value, i) => sum + value * [0.2126, 0.7152, 0.0722][i % 3], 0) * 3 / values.length;
  const holdup = film.holdup(job, tiles, MOST_STEP);
  if (holdup) throw new Refusal({message: holdup});
  const stops = tiles.map((tile) => brightness(film.toShow(tile))).filter((mean) => mean > 1e-8).map(Math.log2);
  return stops.length > 0 ? 0.18 / 2 ** (stops.reduce((sum, one) => sum + one) / stops.length) : 1;
}

async function fetchBlock(job, worker, block, signal) {
  for (const end = performance.now() + LONGEST_BLOCK_MS; performance.now() < end; await sleep(POLL_MS)) {
    const {pixels = []} = await ask(`/v1/jobs/${job.job}/denoise`, signal, {body: {worker, block}});
    if (pixels.length > 0) return pixels;
  }
  throw new Refusal({message: `worker ${worker} is too busy`});
}

// As `download`. The blocks of a worker that fails go to the others.
export async function downloadDenoised(job, grid, signal, onProgress) {
  const {header} = await fetchPart(`/v1/jobs/${job.job}/bands/0?most_rows=1`, signal, (holdup) => onProgress({share: 0, holdup}));
  makeTiled(header, TILE_SIDE);
  const tileBytes = 4 * addLayer(header, 'denoised') * TILE_SIDE ** 2;
  const side = Math.max(1, Math.min(MOST_SIDE, Math.floor(Math.sqrt(MOST_BLOCK_BYTES / tileBytes))));
  const blocks = Math.ceil(grid.columns / side) * Math.ceil(grid.rows / side);
  const exposure = blocks > 1 ? await exposureOf(job, grid, signal) : 0;

  const left = [...Array(blocks).keys()];
  const parts = [];
  let done = 0;
  let trouble = 'no worker has the denoiser and the memory for it';
  const workWith = async (worker) => {
    for (let number; (number = left.shift()) !== undefined; onProgress({share: ++done / blocks})) {
      try {
        for (const {tile, data} of await fetchBlock(job, worker, {number, side, exposure}, signal)) {
          parts[tile] = partOfTile(tile % grid.columns, Math.floor(tile / grid.columns), bytesOf(data));
        }
      } catch (error) {
        if (!(error instanceof Refusal)) throw error;
        left.push(number);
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
    const able = (await lookAtFarm(signal)).workers.filter((one) => one.up && !one.slow && !one.draining && one.denoisers > 0);
    await inLanes(able.map((one) => one.name), LANES, workWith);
    if (done === before) ++vainRounds;
  }
  save(join(header, grid.height, parts), `job-${job.job}-denoised.exr`);
}
