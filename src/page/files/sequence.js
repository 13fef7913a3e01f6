// One sequence: a strip of its frames, and beside that its state and what can be done to it.

import {ask, complain, dismissComplaint} from './api.js';
import {facts, h, meter, show} from './dom.js';
import {percent, sentence, time} from './format.js';
import {badge, controls, framesOf, hasEnded, outlookOf, titleOf} from './job_parts.js';

// A longer run of frames that are in one state is drawn as its ends, with one cell between them.
const LONGEST_RUN = 240;
const ENDS_OF_A_RUN = 24;
const KINDS = {WAITING: 'queued', TRACING: 'running', WRITING: 'paused', WRITTEN: 'done', FAILED: 'failed'};

function cellsOf(run) {
  const state = run.state.toLowerCase();
  const cell = (first, last = first) => {
    const label = first === last ? `${first}` : `${first} to ${last}`;
    const properties = {key: label, class: KINDS[run.state], 'data-state': state, title: `Frame ${label}: ${state}`};
    return run.job > 0 ?
      h('a', {...properties, href: `#/jobs/${run.job}`}, label, meter(run.progress)) : h('span', properties, label);
  };
  const cells = (first, count) => Array.from({length: count}, (_, i) => cell(first + i * run.step));
  const count = (run.last - run.first) / run.step + 1;
  if (count <= LONGEST_RUN) return cells(run.first, count);
  const reach = ENDS_OF_A_RUN * run.step;
  return [cells(run.first, ENDS_OF_A_RUN), cell(run.first + reach, run.last - reach),
    cells(run.last - reach + run.step, ENDS_OF_A_RUN)];
}

export class SequenceView {
  #main;
  #signal;
  #job;
  #requestKey = crypto.randomUUID();  // So that a second click makes no second refinement.

  constructor(main, signal, job) {
    this.#main = main;
    this.#signal = signal;
    this.#job = job;
  }

  // An answer that was overtaken by a change must not bring back the older version.
  takeNews(job) {
    if (job.version >= this.#job.version) this.#job = job;
    document.title = `${percent(job.progress)} · Sequence ${job.job} · Ferry`;
    show(this.#main,
        h('section', {class: 'stage'},
            h('div', {class: 'strip'}, this.#job.sequence.strip.map(cellsOf)),
            h('footer', {}, h('span', {}, framesOf(this.#job.sequence)),
                h('span', {class: 'dim'}, 'A frame that is being traced leads to its picture'))),
        this.#panel());
  }

  async #refine(event) {
    event.preventDefault();
    dismissComplaint();
    const {job: refines, artist, priority} = this.#job;
    const samples = event.target.elements.spp.valueAsNumber;
    const body = {request_key: `${this.#requestKey}-${samples}`, refines, samples, artist, priority};
    const answer = await ask('/v1/jobs', this.#signal, {body}).catch(complain);
    if (answer) location.hash = `#/jobs/${answer.job.job}`;
  }

  #panel() {
    const job = this.#job;
    const {sequence} = job;
    return h('aside', {},
        h('h1', {}, `Sequence ${job.job}`, badge(job)),
        h('p', {class: 'title'}, titleOf(job)),
        h('p', {class: `reason ${job.state.toLowerCase()}`}, sentence(job.reason)),
        meter(job.progress, job.state.toLowerCase()),
        h('p', {class: 'apart'}, percent(job.progress), h('span', {class: 'dim'}, outlookOf(job))),
        h('div', {}, !hasEnded(job) && controls(job, this.#signal, (news) => this.takeNews(news))),
        h('div', {}, job.state === 'DONE' && h('form', {class: 'refine', onsubmit: (event) => this.#refine(event)},
            h('input', {name: 'spp', type: 'number', 'aria-label': 'Samples a pixel', required: true,
              min: job.samples + 1, value: 4 * job.samples}),
            h('button', {}, 'Refine to this many spp'))),
        facts([
          ['Artist', job.artist],
          ['Frames', sequence.frames],
          ['Files', sequence.write],
          ['Samples', `${job.samples} spp${sequence.denoise ? ', denoised' : ''}`],
          ['Submitted', time(job.submitted_at)],
        ]));
  }
}
