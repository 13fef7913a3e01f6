// The strip of snapshots under the frame, and which of them are being compared.

import {h} from '../dom.js';
import {firstClickOnly} from './controls.js';
import {Pictures} from './pictures.js';
import {act, session} from './session.js';

const THUMBNAIL_HEIGHT = 64;

export class Snapshots {
  #view;
  #redraw;
  #pictures = new Map();  // By id.

  constructor(view, redraw) {
    this.#view = view;
    this.#redraw = redraw;
  }

  catchUp() {
    const {snapshots} = session.state;
    const kept = new Map(snapshots.map(({id}) =>
      [id, this.#pictures.get(id) ?? new Pictures(id, this.#redraw)]));
    this.#pictures = kept;
    for (const snapshot of snapshots) kept.get(snapshot.id).catchUp(snapshot);
    this.#view.compared = this.#view.compared.filter((id) => kept.has(id));
  }

  // One snapshot is compared with the live picture, and two with each other.
  sides(live) {
    const chosen = this.#view.compared.map((id) =>
      ({pictures: this.#pictures.get(id), label: `Snapshot ${id}`}));
    return [...chosen, {pictures: live, label: 'Live'}].slice(0, 2);
  }

  toggle(id) {
    const {compared} = this.#view;
    this.#view.compared =
      compared.includes(id) ? compared.filter((other) => other !== id) : [...compared.slice(0, 1), id];
    this.#redraw();
  }

  toggleLatest() {
    const latest = session.state.snapshots.at(-1);
    this.#view.compared = this.#view.compared.length > 0 || !latest ? [] : [latest.id];
    this.#redraw();
  }

  strip() {
    const [width, height] = session.state.shot.resolution;
    const size = {width: Math.round(2 * THUMBNAIL_HEIGHT * Math.min(width / height, 3)), height: 2 * THUMBNAIL_HEIGHT};
    const thumbnail = ({id, frame, region}) => h('figure', {key: id, id: `snapshot-${id}`},
        h('button', {class: 'thumbnail', title: `Compare snapshot ${id}`, onclick: () => this.toggle(id),
          'aria-pressed': String(this.#view.compared.includes(id))}, h('canvas', size)),
        h('figcaption', {}, `${id} · ${(region ?? frame).spp} spp`),
        h('span', {class: 'actions'},
            h('button', {title: `Go back to the shot of snapshot ${id}`, onclick: () => act('restore', {snapshot: id})}, '↩'),
            h('button', {title: `Remove snapshot ${id}`, onclick: firstClickOnly(() => act('drop', {snapshot: id}))}, '×')));
    return [
      h('button', {class: 'take', title: 'Keep this picture (S)', onclick: () => act('snapshot')}, '+ Snapshot'),
      session.state.snapshots.map(thumbnail),
    ];
  }

  // Once the strip is in the page.
  drawThumbnails() {
    for (const [id, pictures] of this.#pictures) {
      const canvas = document.querySelector(`#snapshot-${id} canvas`);
      const drawn = [id, canvas.width, pictures.frame?.serial, pictures.region?.serial].join();
      if (canvas.dataset.drawn === drawn) continue;
      canvas.dataset.drawn = drawn;
      const pen = canvas.getContext('2d');
      pen.reset();
      pen.imageSmoothingQuality = 'high';
      pictures.draw(pen, {x: 0, y: 0, width: canvas.width, height: canvas.height});
    }
  }
}
