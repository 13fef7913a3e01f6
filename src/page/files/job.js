// One job: its frame as it refines, and beside that its state and what can be done to it. When another
// try supersedes the job, the view goes on to that one.

import {Refusal, ask, complain, lookAtFarm, poll} from './api.js';
import {downloadDenoised} from './denoised_download.js';
import {facts, h, meter, show} from './dom.js';
import {download, downloadDeep} from './download.js';
import {Film, Grid, TILE_SIDE} from './film.js';
import {count, duration, percent, plural, sentence, time} from './format.js';
import {badge, controls, copiesOf, hasEnded, outlookOf, reasonOf, titleOf} from './job_parts.js';
import {listenForKeys} from './keys.js';
import {lookOf} from './looks.js';
import {Mattes, isMatte} from './mattes.js';
import {asErrand, keptSettings, wasDropped} from './moving.js';
import {fetchPilot} from './pilot.js';
import {SequenceView} from './sequence.js';
import {Viewer} from './viewer.js';

const JOB_PERIOD_MS = 1000;
const FILM_PERIOD_MS = 150;
const FARM_PERIOD_MS = 2000;
// The farm's answer lists every worker, so a large farm is asked less often, unless the job has news.
const FARM_MS_FOR_A_WORKER = 20;
const MOST_STOPS = 8;
// A proof is good to 0.39%, and fewer digits would take that past 0.4%.
const DIGITS = 5;

// A job that was superseded or restarted keeps the samples that it had.
const hasImage = (job) =>
  job.superseded_by > 0 || job.restarted_as > 0 ||
  (job.state !== 'CANCELLED' && job.state !== 'FAILED');

// Whether one's tiles can stand in for the other's.
function isSameShape(job, other) {
  const shapeOf = ({bare_shot: shot, layers}) => JSON.stringify([new Grid(JSON.parse(shot)), layers]);
  return shapeOf(job) === shapeOf(other);
}

class JobView {
  #main;
  #signal;
  #job;
  #shot;
  #grid;
  #viewer;
  #kept;
  #film;
  #previous = null;  // The try before, as a job and its film, if the farm has it in the same shape.
  #mattes = null;
  #fetching = new AbortController();
  #pointed = null;
  #downloaded = null;  // Its share and any holdup, while a download is under way.

  constructor(main, signal, job) {
    this.#main = main;
    this.#signal = signal;
    this.#job = job;
    this.#shot = JSON.parse(job.bare_shot);
    this.#grid = new Grid(this.#shot);
    this.#kept = keptSettings({layer: ['beauty', ...job.layers], stops: 0, previous: false});
    this.#film = new Film(this.#kept.layer);
    show(main,
        h('section', {class: 'stage'},
            h('div', {class: 'bar'}),
            h('div', {class: 'frame'}, h('canvas', {}), h('p', {id: 'holdup', class: 'reason paused', role: 'status'})),
            h('footer', {})),
        h('aside', {}));
    this.#viewer = new Viewer(main.querySelector('canvas'), this.#grid, signal, {
      onMove: () => this.#changeView(),
      onDrawn: () => this.#showFooter(),
      onPoint: (pixel) => {
        this.#pointed = pixel;
        this.#showFooter();
      },
    });
    this.#expose(this.#kept.stops);
    signal.addEventListener('abort', () => this.#fetching.abort());
    poll(FILM_PERIOD_MS, signal, () => this.#catchUp());
    this.#findPreviousTry();
    const layers = this.#job.layers;
    listenForKeys(document.querySelector('dialog'), signal, [
      [['f'], 'Fit the frame', () => this.#viewer.fit()],
      [['1'], 'Show its own pixels', () => this.#viewer.zoomTo(1)],
      [['[', ']'], 'Half a stop darker or brighter', (key) => this.#expose(this.#kept.stops + (key === '[' ? -0.5 : 0.5))],
      [['l'], 'Next layer', () => this.#chooseLayer(layers[(layers.indexOf(this.#film.layer) + 1) % layers.length])],
      [['c'], 'Sample counts', () => this.#toggleCounts()],
      [['x'], 'Flip between this try and the one before', () => this.#flip()],
    ]);
    if (wasDropped('download', job.job)) this.#download();
  }

  // The zoom, layer and exposure stay, and each old tile is shown until the new one has come. False
  // if the new try has another shape.
  goOnTo(job) {
    if (!isSameShape(job, this.#job)) return false;
    this.#previous = {job: this.#job, film: this.#film};
    this.#film = this.#film.successor();
    this.#job = job;
    this.#shot = JSON.parse(job.bare_shot);
    this.#changeLook();
    this.#changeView();
    return true;
  }

  async #findPreviousTry() {
    const {job: number, previous_try: previous} = this.#job;
    // It may have expired.
    const job = previous > 0 && await ask(`/v1/jobs/${previous}`, this.#signal).catch(() => null);
    if (!job || number !== this.#job.job || !hasImage(job) || !isSameShape(job, this.#job)) return;
    this.#previous = {job, film: new Film(this.#film.layer)};
    this.#changeLook();
  }

  get #showsPrevious() {
    return this.#previous !== null && this.#kept.previous;
  }

  get #shown() {
    return this.#showsPrevious ? this.#previous : {job: this.#job, film: this.#film};
  }

  // An answer that was overtaken by a change must not bring back the older version.
  takeNews(job) {
    if (job.submitted_at !== this.#job.submitted_at) return location.reload();
    if (job.version >= this.#job.version) this.#job = job;
    document.title = `${percent(job.progress)} · Job ${job.job} · Ferry`;
    this.#showPanel();
    this.#showFooter();
  }

  async #catchUp() {
    const {job, film} = this.#shown;
    if (!hasImage(job)) return;
    const viewer = this.#viewer;
    if (job.pilot > 0 && job.least_samples === 0 && film.layer === 'beauty' && !film.pilot) {
      film.pilot = await fetchPilot(job, this.#fetching.signal);
      this.#changeLook();
    }
    await film.catchUp(job, viewer.tiles, viewer.step, this.#fetching.signal,
        (tile) => viewer.repaint(tile));
  }

  // What was still to be fetched for the last view may not be in this one.
  #changeView() {
    this.#fetching.abort();
    this.#fetching = new AbortController();
    this.#showTools();
    this.#showFooter();
  }

  #changeLook() {
    const {job, film} = this.#shown;
    if (isMatte(film.layer) && !this.#mattes?.areOf(job, film.layer)) {
      this.#mattes = new Mattes(job, film.layer, this.#grid, this.#signal, () => this.#showFooter());
    }
    this.#viewer.show(film, lookOf(film.layer, this.#kept.stops, this.#shot.camera));
    this.#showTools();
    this.#showFooter();
  }

  #chooseLayer(layer) {
    this.#kept.layer = layer;
    this.#film = new Film(layer);
    if (this.#previous) this.#previous.film = new Film(layer);
    this.#changeLook();
    this.#changeView();
  }

  #expose(stops) {
    this.#kept.stops = Math.min(Math.max(stops, -MOST_STOPS), MOST_STOPS);
    this.#changeLook();
  }

  #toggleCounts() {
    this.#viewer.toggleCounts();
    this.#showTools();
  }

  #flip() {
    this.#kept.previous = this.#previous !== null && !this.#showsPrevious;
    this.#changeLook();
    this.#changeView();
  }

  #showTools() {
    const viewer = this.#viewer;
    const {stops} = this.#kept;
    const button = (label, onclick, pressed) =>
      h('button', {onclick, 'aria-pressed': pressed?.toString()}, label);
    show(this.#main.querySelector('.bar'),
        h('select', {'aria-label': 'Layer', onchange: ({target}) => this.#chooseLayer(target.value),
          '.value': this.#film.layer}, this.#job.layers.map((layer) => h('option', {}, layer))),
        h('label', {class: 'exposure', title: 'In stops. Double-click for none.'},
            h('span', {class: 'dim'}, 'Exposure'),
            h('input', {type: 'range', min: -MOST_STOPS, max: MOST_STOPS, step: 0.25,
              '.value': String(stops), ondblclick: () => this.#expose(0),
              oninput: ({target}) => this.#expose(target.valueAsNumber)}),
            h('output', {}, `${stops > 0 ? '+' : ''}${stops}`)),
        button('Sample counts', () => this.#toggleCounts(), viewer.showsCounts),
        h('span', {}, this.#previous !== null && button(`Previous try (job ${this.#previous.job.job})`,
            () => this.#flip(), this.#showsPrevious)),
        h('span', {class: 'choice zoom'},
            button('Fit', () => viewer.fit(), viewer.fitted),
            button('1:1', () => viewer.zoomTo(1), !viewer.fitted && viewer.zoom === 1),
            button('−', () => viewer.zoomTo(viewer.zoom / 2)),
            h('span', {}, `${Math.round(100 * viewer.zoom)}%`),
            button('+', () => viewer.zoomTo(viewer.zoom * 2))));
  }

  #describePixel({x, y}) {
    const grid = this.#grid;
    const tile = Math.floor(y / TILE_SIDE) * grid.columns + Math.floor(x / TILE_SIDE);
    const place = `${grid.x0 + x}, ${grid.y0 + y}`;
    const proof = this.#shown.film.proofs.get(tile);
    if (!proof) return `${place} · ${this.#shown.job.counts[tile] > 0 ? 'not fetched' : 'no samples'}`;
    if (isMatte(this.#film.layer)) {
      return `${place} · ${proof.samples} spp · ${this.#mattes.describe(tile, proof.samples, x % TILE_SIDE, y % TILE_SIDE)}`;
    }
    const [column, row] = [x, y].map((at) => Math.floor(at % TILE_SIDE / proof.step));
    const first = 3 * (row * Math.ceil(grid.rect(tile).width / proof.step) + column);
    const values = [...proof.values.subarray(first, first + 3)];
    return `${place} · ${proof.samples} spp · ${values.map((x) => Number(x.toPrecision(DIGITS))).join(' ')}`;
  }

  // The counts are of what is on the screen, which may trail the job's.
  #showFooter() {
    const {tiles, step, isPainted} = this.#viewer;
    const {job, film} = this.#shown;
    const {least, most} = film.countsOf(tiles);
    const isBehind = hasImage(job) && film.behind(job, tiles, step).length > 0;
    const holdup = hasImage(job) && film.holdup(job, tiles, step);
    show(this.#main.querySelector('#holdup'), Boolean(holdup) && sentence(`not all of the image can be fetched: ${holdup}`));
    const footer = this.#main.querySelector('footer');
    footer.ariaBusy = tiles.length === 0 || isBehind || !isPainted;
    show(footer,
        h('span', {}, most > 0 ?
            `${plural(tiles.length, 'tile')} in view, at ${least < most ? `${least} to ` : ''}` +
                `${most} spp` :
            hasImage(job) ? sentence(holdup ?? (film.pilot ? 'this is the pilot picture' : 'no samples to show yet')) : 'There is no image'),
        h('span', {class: 'dim'}, this.#pointed ? this.#describePixel(this.#pointed) :
            'Scroll to zoom, drag to move, ? for keys'));
  }

  async #download(kind = 'download', fetchFile = download) {
    const failed = new AbortController();
    const tell = (progress) => {
      this.#downloaded = progress;
      this.#showPanel();
    };
    tell({share: 0});
    // It goes on if the view is left.
    await asErrand(kind, this.#job.job, fetchFile(this.#job, this.#grid, failed.signal, tell)).catch(complain);
    failed.abort();
    tell(null);
  }

  #showPanel() {
    const job = this.#job;
    const linkTo = (number) => h('a', {class: 'link', href: `#/jobs/${number}`}, `Job ${number}`);
    const isDownloading = this.#downloaded !== null;
    const holdup = this.#downloaded?.holdup;
    // A job does not know of `--denoise`, which only gives it these two layers.
    const isGuided = ['albedo', 'normal'].every((layer) => job.layers.includes(layer));
    const rays = Number(job.counters?.rays ?? 0);
    show(this.#main.querySelector('aside'),
        h('h1', {}, `Job ${job.job}`, badge(job)),
        h('p', {class: 'title'}, titleOf(job)),
        h('p', {class: `reason ${job.state.toLowerCase()}`}, sentence(reasonOf(job))),
        meter(job.progress, job.state.toLowerCase()),
        h('p', {class: 'apart'}, percent(job.progress), h('span', {class: 'dim'}, outlookOf(job))),
        h('div', {}, !hasEnded(job) && job.of_sequence === 0 && controls(job, this.#signal, (news) => this.takeNews(news))),
        h('div', {}, hasImage(job) && job.progress > 0 && h('button',
            {class: 'primary', disabled: isDownloading, onclick: () => this.#download()},
            isDownloading ? `Fetching ${percent(this.#downloaded.share)}` :
                job.state === 'DONE' ? 'Download EXR' : 'Download EXR so far')),
        h('div', {}, job.state === 'DONE' && isGuided && h('button',
            {disabled: isDownloading, onclick: () => this.#download('denoise', downloadDenoised)}, 'Download denoised EXR')),
        h('div', {}, job.state === 'DONE' && this.#shot.aovs?.includes('deep') && h('button',
            {disabled: isDownloading, onclick: () => this.#download('deep', downloadDeep)}, 'Download deep EXR')),
        h('p', {id: 'download', class: 'dim'}, sentence(holdup ? `the download waits: ${holdup}` : '')),
        facts([
          ['Artist', job.artist],
          ['Frame', `${this.#grid.width} × ${this.#grid.height}`],
          ['Every tile has', `${job.least_samples} of ${job.samples} spp`],
          hasImage(job) && job.progress > 0 && ['Copies', sentence(copiesOf(job))],
          job.allowed && ['Allowed', job.allowed],
          ['Submitted', time(job.submitted_at)],
          job.trained_at > 0 && ['Light cache', duration(job.trained_at - job.submitted_at)],
          job.previewed_at > 0 && ['First preview', duration(job.previewed_at - job.submitted_at)],
          rays > 0 && ['Rays', count(rays)],
          rays > 0 && ['Hops for each ray', (job.counters.hops / rays).toFixed(2)],
          job.of_sequence > 0 && ['Frame of', linkTo(job.of_sequence)],
          job.previous_try > 0 && ['Previous try', linkTo(job.previous_try)],
          job.next_try > 0 && ['Next try', linkTo(job.next_try)],
          job.restarts > 0 && ['Restart of', linkTo(job.restarts)],
          job.restarted_as > 0 && ['Started again as', linkTo(job.restarted_as)],
          job.kept_seconds > 0 && ['Kept for', duration(job.kept_seconds)],
        ]),
        h('a', {class: 'link', href: `#/regions/${job.scene}`}, 'The scene’s regions'));
  }
}

// For the page's header. Returns a function to call when a job's state may have changed.
function watchFarm(signal) {
  let due = 0;
  let known;
  poll(FARM_PERIOD_MS, signal, async () => {
    if (performance.now() < due) return;
    const {workers} = await lookAtFarm(signal);
    due = performance.now() + FARM_MS_FOR_A_WORKER * workers.length;
  });
  return ({state, reason}) => {
    if (known !== state + reason) due = 0;
    known = state + reason;
  };
}

// A job that had been superseded before it was opened is one that somebody wants to see.
export function jobView(main, signal, number) {
  let view;
  const kept = keptSettings({follows: false});
  let sequence = 0;
  const noteState = watchFarm(signal);
  poll(JOB_PERIOD_MS, signal, async () => {
    let job = await ask(`/v1/jobs/${number}`, signal).catch((error) => {
      // A frame's job goes once its file is written.
      if (sequence > 0 && error instanceof Refusal) return location.replace(`#/jobs/${sequence}`);
      if (view || !(error instanceof Refusal)) throw error;
      show(main, h('p', {class: 'card empty'}, sentence(error.message), ' ',
          h('a', {class: 'link', href: '#/queue'}, 'Back to the queue')));
    });
    if (!job) return;
    sequence = job.of_sequence;
    noteState(job);
    const follows = kept.follows ||= job.next_try === 0 && job.restarted_as === 0;
    // One that has expired has nothing to show but its successor.
    if (job.restarted_as > 0 && (follows || !job.scene)) {
      location.replace(`#/jobs/${job.restarted_as}`);
      return;
    }
    view ??= new (job.sequence ? SequenceView : JobView)(main, signal, job);
    view.takeNews(job);
    while (follows && job.next_try > 0) {
      job = await ask(`/v1/jobs/${job.next_try}`, signal);
      number = job.job;
      if (view.goOnTo(job)) {
        history.replaceState(null, '', `#/jobs/${number}`);
        view.takeNews(job);
      } else if (job.next_try === 0) {
        location.replace(`#/jobs/${number}`);
      }
    }
  });
}
