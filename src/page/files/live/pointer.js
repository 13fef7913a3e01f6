// What the pointer does on the frame. A drag moves the camera, the wipe or the region, and a click
// asks the farm what is there.

import {centerOn, dolly, orbit, pan} from './camera.js';
import {aim, placeHighlight} from './lights.js';
import {Refusal, act, ask, change, complain, currentCamera, newGesture, session} from './session.js';

// Distances in the page's pixels.
const LEAST_DRAG = 4;
const WIPE_GRIP = 10;
// How far the camera moves for each pixel that the pointer or the wheel does.
const ORBIT_RADIANS = 0.004;
const DOLLY_STOPS = 0.005;
const WHEEL_STOPS = 0.0015;
// Turns of the wheel that are closer than this are one gesture.
const WHEEL_PAUSE_MS = 400;

const clamp = (x, most) => Math.min(Math.max(x, 0), most);

export class Pointer {
  #view;
  #redraw;
  #press = null;
  #wheel = {gesture: '', at: -Infinity};
  #lastPick = Promise.resolve();

  // `view` is the page's own state (main.js), which this changes.
  constructor(stage, view, redraw) {
    this.#view = view;
    this.#redraw = redraw;
    const canvas = document.getElementById('overlay');
    const on = (name, handle) => canvas.addEventListener(name, (event) => {
      if (session.state) handle(event, stage.locate(event, session.state.shot.resolution));
    }, {passive: false});
    on('pointerdown', (event, at) => {
      canvas.setPointerCapture(event.pointerId);
      this.#press = {at, drag: this.#dragFrom(event, at), isDrag: false};
    });
    on('pointermove', (event, at) => {
      canvas.classList.toggle('grips', this.#isOnWipe(at));
      if (this.#press) this.#move(at);
    });
    on('pointerup', (event, at) => this.#release(event, at));
    on('pointercancel', () => {
      this.#press = view.draggedRegion = null;
      redraw();
    });
    on('dblclick', (event, at) => view.tool === 'camera' && this.#pick(at, (pick) => {
      change({camera: centerOn(currentCamera(), pick.position)});
      view.pick = null;
    }));
    on('wheel', (event) => this.#turnWheel(event));
    canvas.oncontextmenu = (event) => event.preventDefault();
  }

  #isOnWipe({x, zoom}) {
    const line = this.#view.wipe * session.state.shot.resolution[0];
    return this.#view.compared.length > 0 && Math.abs(x - line) * zoom < WIPE_GRIP;
  }

  // A drag has move(to), and perhaps end().
  #dragFrom(event, from) {
    const view = this.#view;
    const {resolution} = session.state.shot;
    const isPlain = event.button === 0 && !event.altKey && !event.shiftKey;
    if (isPlain && this.#isOnWipe(from)) return {move: ({x}) => view.wipe = clamp(x / resolution[0], 1)};
    if (isPlain && (view.tool === 'region' || event.ctrlKey)) return this.#regionDrag(from, resolution);

    const [camera, gesture] = [currentCamera(), newGesture()];
    const moved = (x, y) => {
      if (event.button === 1 || event.shiftKey) return pan(camera, resolution, x, y);
      if (event.button === 2) return dolly(camera, 2 ** ((y - x) * from.zoom * DOLLY_STOPS));
      return orbit(camera, x * from.zoom * ORBIT_RADIANS, y * from.zoom * ORBIT_RADIANS, session.state.shot.up_axis);
    };
    return {move: ({x, y}) => {
      view.pick = null;
      change({camera: moved(x - from.x, y - from.y)}, gesture);
    }};
  }

  #regionDrag(from, [width, height]) {
    const view = this.#view;
    return {
      move: (to) => {
        const [xs, ys] = [[from.x, to.x].map((x) => clamp(x, width)), [from.y, to.y].map((y) => clamp(y, height))];
        view.draggedRegion = [Math.min(...xs), Math.min(...ys), Math.max(...xs), Math.max(...ys)].map(Math.round);
      },
      end: async () => {
        const region = view.draggedRegion;
        const [x0, y0, x1, y1] = region;
        if (x0 < x1 && y0 < y1) await act('region', {region});
        // The artist may have begun another meanwhile.
        if (view.draggedRegion === region) view.draggedRegion = null;
        this.#redraw();
      },
    };
  }

  #move(to) {
    const press = this.#press;
    press.isDrag ||= Math.hypot(to.x - press.at.x, to.y - press.at.y) * to.zoom >= LEAST_DRAG;
    if (!press.isDrag) return;
    press.drag.move(to);
    this.#redraw();
  }

  #release(event, at) {
    const press = this.#press;
    this.#press = null;
    if (press?.isDrag) {
      press.drag.end?.();
    } else if (press && event.button === 0) {
      this.#click(at);
    }
  }

  #click(at) {
    const {tool, light} = this.#view;
    if (tool === 'region') {
      if (session.state.region) act('region', {region: null});
      return;
    }
    this.#pick(at, (pick) => {
      if (tool === 'camera') return;
      if (!light) throw new Refusal('choose a light in the list first');
      const keys = (tool === 'aim' ? aim : placeHighlight)(light, pick, currentCamera());
      if (!keys) throw new Refusal(`the light ${light.label} cannot be ${tool === 'aim' ? 'aimed' : 'moved'}`);
      change({lights_by_id: {[light.id]: keys}});
    });
  }

  // Asks what is at that pixel, and shows its name. Unless it is the sky, `use` is then given the pick.
  #pick({x, y}, use) {
    const [width, height] = session.state.shot.resolution;
    if (x < 0 || y < 0 || x >= width || y >= height) return;
    this.#lastPick = this.#lastPick.then(async () => {
      const pick = await ask('pick', {x: Math.floor(x), y: Math.floor(y)});
      this.#view.pick = {x, y, label: pick?.object ?? 'the sky', ...pick};
      if (pick) use(pick);
    }).catch(complain).finally(this.#redraw);
  }

  #turnWheel(event) {
    event.preventDefault();
    const isSame = event.timeStamp - this.#wheel.at < WHEEL_PAUSE_MS;
    this.#wheel = {gesture: isSame ? this.#wheel.gesture : newGesture(), at: event.timeStamp};
    this.#view.pick = null;
    change({camera: dolly(currentCamera(), 2 ** (event.deltaY * WHEEL_STOPS))}, this.#wheel.gesture);
  }
}
