// Names what is in a pixel of a Cryptomatte. The picture on the screen has only a blend
// of the colours, so the tile under the pointer is fetched as a download would have it.

import {ask, bytesOf, complain} from './api.js';
import {fetchPart} from './download.js';
import {channelsOf} from './exr.js';
import {unpackRows} from './exr_tile.js';
import {percent} from './format.js';

// What the ids of each layer stand for. In the image, the layer's name is `Crypto` and then that word.
const KINDS = new Map([['cryptomatte', 'Object'], ['cryptomatte_material', 'Material'],
  ['cryptomatte_asset', 'Asset'], ['cryptomatte_instance', 'Instance']]);

// The channels of each rank, from the largest share down: an id, and its share of the pixel.
const ranksOf = (kind) => ['00', '01', '02'].flatMap((layer) =>
  ['RG', 'BA'].map((letters) => [...letters].map((letter) => `Crypto${kind}${layer}.${letter}`)));

export const isMatte = (layer) => KINDS.has(layer);

function manifestOf({attributes}, kind) {
  const text = (name) => new TextDecoder().decode(attributes.get(name).value);
  const key = [...attributes.keys()].find((name) => /^cryptomatte\/.*\/name$/.test(name) && text(name) === `Crypto${kind}`);
  return JSON.parse(text(key.replace(/name$/, 'manifest')));
}

export class Mattes {
  #number;
  #kind;
  #grid;
  #signal;
  #onFetched;
  #channels = null;
  #names;  // By their ids, in hexadecimal.
  #held = null;  // One tile: its number, the count for which it was asked, and its rows if they came.
  #isFetching = false;

  constructor(job, layer, grid, signal, onFetched) {
    this.#number = job.job;
    this.#kind = KINDS.get(layer);
    this.#grid = grid;
    this.#signal = signal;
    this.#onFetched = onFetched;
  }

  areOf(job, layer) {
    return job.job === this.#number && KINDS.get(layer) === this.#kind;
  }

  async #fetchRows(tile) {
    const path = `/v1/jobs/${this.#number}`;
    if (!this.#channels) {
      const {header} = await fetchPart(`${path}/bands/0?most_tiles=1`, this.#signal, () => null);
      this.#names = new Map(Object.entries(manifestOf(header, this.#kind)).map(([name, id]) => [id, name]));
      this.#channels = channelsOf(header);
    }
    const {pixels: [found] = []} = await ask(`${path}/pixels?tiles=${tile}`, this.#signal);
    const {width, height} = this.#grid.rect(tile);
    return found && unpackRows(bytesOf(found.data), this.#channels, width, height);
  }

  async #fetch(tile, samples) {
    this.#isFetching = true;
    this.#held = {tile, samples, rows: await this.#fetchRows(tile).catch(complain)};
    this.#isFetching = false;
    this.#onFetched();
  }

  // The place is within the tile, which has that many samples on the screen.
  describe(tile, samples, x, y) {
    const held = this.#held?.tile === tile ? this.#held : null;
    if (held?.samples !== samples && !this.#isFetching) this.#fetch(tile, samples);
    if (!held?.rows) return '…';
    const word = this.#kind.toLowerCase();
    const covers = ranksOf(this.#kind).map((channels) => {
      const [ids, shares] = channels.map((name) => held.rows[y].get(name).buffer);
      const id = new Uint32Array(ids)[x].toString(16).padStart(8, '0');
      return {name: this.#names.get(id) ?? `${word} ${id}`, share: new Float32Array(shares)[x]};
    }).filter(({share}) => share > 0);
    return covers.map(({name, share}) => share < 1 ? `${name} ${percent(share)}` : name).join(', ') || `no ${word}`;
  }
}
