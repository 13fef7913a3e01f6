// What the page has of one layer of a job: for each tile a proof (render/proof.h), with the count
// that came with it.

import {Refusal, ask, bytesOf, inLanes, tryAsking, untilVisible} from './api.js';

export const TILE_SIDE = 32;
export const MOST_STEP = 8;
const TILES_PER_REQUEST = 64;
const LANES = 3;
// Beyond this, proofs that are out of view are dropped.
const MOST_VALUES = 32e6;

function floatsOf(base64) {
  const halves = new Uint16Array(bytesOf(base64).buffer);
  const words = new Uint32Array(halves.length);
  for (let i = 0; i < halves.length; ++i) words[i] = halves[i] << 16;
  return new Float32Array(words.buffer);
}

// A tile's proof through a look, at one pixel for each `step` of the frame. Without a proof it is clear.
export function imageOf(proof, rect, step, look) {
  const image = new ImageData(Math.ceil(rect.width / step), Math.ceil(rect.height / step));
  if (!proof) return image;
  const {values} = proof;
  const pixels = new Int32Array(image.data.buffer);
  const stride = Math.ceil(rect.width / proof.step);
  const ratio = step / proof.step;
  for (let y = 0, place = 0, {width, height} = image; y < height; ++y) {
    for (let x = 0; x < width; ++x) {
      const i = 3 * ((y * ratio | 0) * stride + (x * ratio | 0));
      pixels[place++] = look(values[i], values[i + 1], values[i + 2]);
    }
  }
  return image;
}

// A shot's window, cut into tiles that are numbered in rows.
export class Grid {
  constructor({resolution: [width, height], crop, overscan: [left, top] = [0, 0]}) {
    const [x0, y0, x1, y1] = crop ?? [-left, -top, width + left, height + top];
    Object.assign(this, {x0, y0, width: x1 - x0, height: y1 - y0});
    this.columns = Math.ceil(this.width / TILE_SIDE);
    this.rows = Math.ceil(this.height / TILE_SIDE);
  }

  rect(tile) {
    const x = tile % this.columns * TILE_SIDE;
    const y = Math.floor(tile / this.columns) * TILE_SIDE;
    return {x, y, width: Math.min(TILE_SIDE, this.width - x),
      height: Math.min(TILE_SIDE, this.height - y)};
  }

  // Of a rectangle whose edges are those of tiles.
  tilesIn({x, y, width, height}) {
    const tiles = [];
    for (let row = y / TILE_SIDE; row * TILE_SIDE < y + height; ++row) {
      for (let column = x / TILE_SIDE; column * TILE_SIDE < x + width; ++column) {
        tiles.push(row * this.columns + column);
      }
    }
    return tiles;
  }
}

export class Film {
  proofs = new Map();
  pilot;  // See pilot.js.
  #standIns = new Map();
  // For each tile that the farm would not give: why, and the time before which it is not asked for.
  #holdups = new Map();

  constructor(layer) {
    this.layer = layer;
  }

  // The film of the next try, which has this one's proofs to show until it has its own.
  successor() {
    const film = new Film(this.layer);
    film.#standIns = new Map([...this.#standIns, ...this.proofs]);
    return film;
  }

  toShow(tile) {
    return this.proofs.get(tile) ?? this.pilot?.(tile) ?? this.#standIns.get(tile);
  }

  samplesOf(tile) {
    return this.proofs.get(tile)?.samples ?? 0;
  }

  countsOf(tiles) {
    let [least, most] = [Infinity, 0];
    for (const tile of tiles) {
      least = Math.min(least, this.samplesOf(tile));
      most = Math.max(most, this.samplesOf(tile));
    }
    return {least, most};
  }

  // Those of the tiles that the job has more samples of, or that are too coarse for this step.
  behind(job, tiles, step) {
    const lost = new Set(job.lost_tiles);
    return tiles.filter((tile) => {
      const {samples = 0, step: had = step} = this.proofs.get(tile) ?? {};
      return (job.counts[tile] > samples || had > step) && !lost.has(tile);
    });
  }

  // Why some of these tiles cannot be had for now, or nothing.
  holdup(job, tiles, step) {
    if (job.unfetchable) return job.unfetchable;
    const lost = new Set(job.lost_tiles);
    if (tiles.some((tile) => lost.has(tile))) return 'some tiles have lost both their copies, and must be traced again';
    return this.#holdups.get(this.behind(job, tiles, step).find((tile) => this.#holdups.has(tile)))?.why;
  }

  // Brings the tiles in view up to date, telling `onProof` of each as it comes.
  async catchUp(job, inView, step, signal, onProof) {
    this.#makeRoom(inView);
    const now = performance.now();
    const due = this.behind(job, inView, step).filter((tile) => !(this.#holdups.get(tile)?.until > now));
    const batches = [];
    while (due.length > 0) batches.push(due.splice(0, TILES_PER_REQUEST));
    const query = `step=${step}&layer=${encodeURIComponent(this.layer)}`;
    const holdUp = (tiles, why, restMs = 0) => {
      for (const tile of tiles) this.#holdups.set(tile, {why, until: performance.now() + restMs});
    };
    const fetchBy = async (asking, tiles) => {
      await untilVisible();
      const answer = await asking(`/v1/jobs/${job.job}/proofs?tiles=${tiles}&${query}`, signal,
          {onWait: (why) => holdUp(tiles, why)});
      if (!answer) return false;
      for (const tile of tiles) this.#holdups.delete(tile);
      for (const {tile, samples, values} of answer.proofs) {
        this.proofs.set(tile, {samples, step, values: floatsOf(values)});
        this.#standIns.delete(tile);
        onProof(tile);
      }
      return true;
    };
    await inLanes(batches, LANES, async (tiles) => {
      try {
        if (await fetchBy(tryAsking, tiles)) return;
        // Slow disks may never give a whole batch in the time that the farm allows a request.
        for (; tiles.length > 0; tiles.shift()) await fetchBy(ask, [tiles[0]]);
      } catch (error) {
        if (!(error instanceof Refusal)) throw error;
        holdUp(tiles, error.message, error.restMs);
      }
    });
  }

  #makeRoom(inView) {
    let values = 0;
    for (const proof of this.proofs.values()) values += proof.values.length;
    if (values <= MOST_VALUES) return;
    const kept = new Set(inView);
    this.proofs = new Map([...this.proofs].filter(([tile]) => kept.has(tile)));
  }
}
