// Draws the frame, fitted to its canvas. What is not part of the picture, such as the outline of the
// region, goes on a second canvas on top.

import {fitCanvas} from '../dom.js';

const MARGIN = 12;
const BLUE = '#5ab0f0';
const AMBER = '#eab24e';

export class Stage {
  #picture = document.getElementById('picture');
  #overlay = document.getElementById('overlay');
  #describe;
  #onDrawn;
  #willDraw = false;

  // `describe` gives what to draw, or null: the frame's `resolution`; two `sides`, each with `pictures`
  // and a `label`, or only one; where the `wipe` between them is; the `region`; `markers` for lights;
  // and the `pick`. Places are in the frame's pixels.
  constructor(describe, onDrawn) {
    this.#describe = describe;
    this.#onDrawn = onDrawn;
    const never = new AbortController().signal;
    for (const canvas of [this.#picture, this.#overlay]) fitCanvas(canvas, never, () => this.#draw());
  }

  drawSoon() {
    if (this.#willDraw) return;
    this.#willDraw = true;
    requestAnimationFrame(() => {
      this.#willDraw = false;
      this.#draw();
    });
  }

  // Where a pointer event is, in the frame's pixels, and how many of the page's pixels one of those is.
  locate({offsetX, offsetY}, resolution) {
    const {x, y, zoom} = this.#placeOf(resolution);
    return {x: (offsetX * devicePixelRatio - x) / zoom, y: (offsetY * devicePixelRatio - y) / zoom,
      zoom: zoom / devicePixelRatio};
  }

  #placeOf([width, height]) {
    const canvas = this.#picture;
    const room = (side) => Math.max(side - 2 * MARGIN * devicePixelRatio, 1);
    const zoom = Math.min(room(canvas.width) / width, room(canvas.height) / height);
    return {x: Math.round((canvas.width - width * zoom) / 2),
      y: Math.round((canvas.height - height * zoom) / 2),
      width: Math.round(width * zoom), height: Math.round(height * zoom), zoom};
  }

  #draw() {
    const view = this.#describe();
    if (!view) return;
    const place = this.#placeOf(view.resolution);
    this.#drawPictures(view, place);
    this.#drawOverlay(view, place);
    this.#onDrawn();
  }

  #drawPictures({sides, wipe}, place) {
    const pen = this.#picture.getContext('2d');
    pen.reset();
    sides.forEach(({pictures}, side) => {
      if (side > 0) {
        pen.rect(Math.round(place.x + wipe * place.width), 0, place.width, this.#picture.height);
        pen.clip();
      }
      pen.fillStyle = '#1c1e22';
      pen.fillRect(place.x, place.y, place.width, place.height);
      pictures.draw(pen, place);
    });
  }

  #drawOverlay({sides, wipe, region, markers, pick}, place) {
    const pen = this.#overlay.getContext('2d');
    pen.reset();
    pen.translate(place.x, place.y);
    pen.scale(devicePixelRatio, devicePixelRatio);
    const [zoom, width, height] = [place.zoom, place.width, place.height].map((x) => x / devicePixelRatio);
    Object.assign(pen, {font: '12px system-ui, sans-serif', textBaseline: 'middle', lineWidth: 1.5});
    const ring = ({x, y}, radius, colour) => {
      pen.strokeStyle = colour;
      pen.beginPath();
      pen.arc(x * zoom, y * zoom, radius, 0, 2 * Math.PI);
      pen.stroke();
    };
    if (region) {
      const [x0, y0, x1, y1] = region.map((at) => at * zoom);
      pen.strokeStyle = AMBER;
      pen.strokeRect(x0 - 1, y0 - 1, x1 - x0 + 2, y1 - y0 + 2);
    }
    for (const marker of markers) {
      ring(marker, marker.isChosen ? 9 : 5, marker.isChosen ? AMBER : '#fff9');
      if (marker.isChosen) drawTag(pen, marker.label, marker.x * zoom + 14, marker.y * zoom, width);
    }
    if (pick) {
      ring(pick, 4, BLUE);
      drawTag(pen, pick.label, pick.x * zoom + 10, pick.y * zoom, width);
    }
    if (sides.length > 1) drawWipe(pen, sides, wipe * width, width, height);
  }
}

const tagWidth = (pen, text) => pen.measureText(text).width + 14;

// It starts at x, unless it would then leave the frame.
function drawTag(pen, text, x, y, frameWidth) {
  const left = Math.max(Math.min(x, frameWidth - tagWidth(pen, text)), 0);
  pen.fillStyle = '#121316d0';
  pen.beginPath();
  pen.roundRect(left, y - 11, tagWidth(pen, text), 22, 5);
  pen.fill();
  pen.fillStyle = 'white';
  pen.fillText(text, left + 7, y);
}

function drawWipe(pen, [left, right], x, width, height) {
  pen.fillStyle = 'white';
  pen.fillRect(x - 0.5, 0, 1, height);
  pen.beginPath();
  pen.roundRect(x - 3, height / 2 - 18, 6, 36, 3);
  pen.fill();
  drawTag(pen, left.label, x - 8 - tagWidth(pen, left.label), 20, width);
  drawTag(pen, right.label, x + 8, 20, width);
}
