// The pixels of the screen or of one snapshot: a picture of the frame, and perhaps one of a region.

import {Refusal, ask} from './session.js';

const LAYERS = ['frame', 'region'];

export class Pictures {
  frame = null;  // Each has a bitmap, and the fields of the header Ferry-Picture.
  region = null;

  #snapshot;
  #onChange;
  #wanted = {};
  #isFetching = false;

  // Snapshot zero is the screen.
  constructor(snapshot, onChange) {
    this.#snapshot = snapshot;
    this.#onChange = onChange;
  }

  // Fetches what is out of date, one picture at a time and always the newest. Each old picture stays
  // until then.
  async catchUp(wanted) {
    this.#wanted = wanted;
    if (this.#isFetching) return;
    this.#isFetching = true;
    try {
      for (let layer; (layer = this.#layerDue());) {
        const picture = this.#wanted[layer] ? await this.#fetch(layer) : null;
        this[layer]?.bitmap.close();
        this[layer] = picture;
        this.#onChange();
      }
    } catch (error) {
      // The picture has gone meanwhile, and the next state will say so.
      if (!(error instanceof Refusal)) throw error;
    } finally {
      this.#isFetching = false;
    }
  }

  get isUpToDate() {
    return !this.#layerDue();
  }

  // Into a rectangle of a canvas that stands for the whole frame.
  draw(pen, {x, y, width, height}) {
    for (const {bitmap, window: [x0, y0, x1, y1], resolution} of LAYERS.flatMap((l) => this[l] ?? [])) {
      const [left, right] = [x0, x1].map((at) => Math.round(x + at * width / resolution[0]));
      const [top, bottom] = [y0, y1].map((at) => Math.round(y + at * height / resolution[1]));
      pen.drawImage(bitmap, left, top, right - left, bottom - top);
    }
  }

  // A layer that has a newer picture, or that is no longer wanted.
  #layerDue() {
    return LAYERS.find((layer) => {
      const [wanted, had] = [this.#wanted[layer], this[layer]];
      return wanted ? wanted.serial > (had?.serial ?? 0) : had !== null;
    });
  }

  async #fetch(layer) {
    const [header, bytes] = await ask('picture', {snapshot: this.#snapshot, layer}, async (response) =>
      [JSON.parse(response.headers.get('Ferry-Picture')), await response.arrayBuffer()]);
    const image = new ImageData(new Uint8ClampedArray(bytes), header.window[2] - header.window[0]);
    return {...header, bitmap: await createImageBitmap(image)};
  }
}
