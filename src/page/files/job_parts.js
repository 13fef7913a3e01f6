// What the queue and a job's own view both show of a job.

import {ask, complain, dismissComplaint} from './api.js';
import {h} from './dom.js';
import {duration, percent, plural} from './format.js';
import {asErrand} from './moving.js';

export const hasEnded = (job) => ['DONE', 'CANCELLED', 'FAILED'].includes(job.state);

export const titleOf = (job) =>
  [job.scene_name || job.scene.slice(0, 8), job.sequence?.write ?? job.shot_name].filter(Boolean).join(' · ');

let hasWorkers = true;
document.addEventListener('farm', ({detail: {workers}}) => {
  hasWorkers = workers.some((worker) => worker.up);
});

// A job that has begun stays RUNNING while its scene can come from the store, even with no workers.
export function badge(job) {
  if (job.state === 'RUNNING' && !hasWorkers) return h('span', {class: 'badge paused'}, 'waiting');
  const state = job.state.toLowerCase();
  return h('span', {class: `badge ${state}`}, state);
}

export function copiesOf(job) {
  if (job.short_of_copies) {
    return `some tiles have ${['no copy within reach', 'only one copy', 'only two copies'][job.copies]}`;
  }
  if (job.counting_copies) return 'being counted';
  return job.stored ? 'in the store' : `${job.copies} of every tile`;
}

export const framesOf = ({written, total, unchanged, failed}) =>
  `${written} of ${plural(total, 'frame')} written${unchanged > 0 ? ` (${unchanged} unchanged)` : ''}` +
  (failed > 0 ? `, ${failed} failed` : '');

// Why the job waits or has ended, or why it has no samples yet.
export const reasonOf = (job) => job.reason ||
  (job.state === 'RUNNING' && job.training !== undefined ? `training its light cache: ${percent(job.training)}` : '');

// That, or else what its image lacks.
export const remarkOn = (job) =>
  reasonOf(job) || (job.short_of_copies && job.state !== 'CANCELLED' ? copiesOf(job) : '');

export function outlookOf(job) {
  if (job.state === 'DONE') return `took ${duration(job.ended_at - job.submitted_at)}`;
  if (job.starts_in_s > 0) return `starts in ${duration(job.starts_in_s)}`;
  return job.ends_in_s > 0 ? `${duration(job.ends_in_s)} left` : '';
}

// Changes go one at a time, so that each of some quick taps builds on the last.
let lastChange = Promise.resolve();
const changed = new Map();  // Each job as its last change left it, by number.

// Buttons for a job that has not ended. `onChange` gets the job as the farm then has it, until the
// signal. A change is made even if its view has been left.
export function controls(job, signal, onChange) {
  const post = (kind, path, bodyFor) => {
    dismissComplaint();
    lastChange = asErrand(kind, job.job, lastChange.then(() => {
      const last = changed.get(job.job);
      const newest = last?.submitted_at === job.submitted_at && last.version > job.version ? last : job;
      const answer = ask(`/v1/jobs/${job.job}${path}`, new AbortController().signal, {body: bodyFor(newest)});
      answer.then((news) => signal.aborted || onChange(news), complain);
      return answer.then((news) => changed.set(job.job, news), () => null);
    }));
  };
  const change = (kind, fieldsFor) => () =>
    post(kind, '', (newest) => ({...fieldsFor(newest), version: newest.version}));
  const step = (by) => change('priority', ({priority}) => ({priority: priority + by}));
  const cancel = () => {
    const cost = job.sequence ? 'The files that it has written will stay.' : 'Its samples will be lost.';
    if (confirm(`Cancel job ${job.job}, ${titleOf(job)}? ${cost}`)) {
      post('cancel', '/cancel', () => ({}));
    }
  };
  const paused = job.paused_by_request;
  return h('span', {class: 'controls'},
      h('span', {class: 'choice'},
          h('button', {title: 'Lower priority', onclick: step(-1)}, '−'),
          h('span', {title: 'Its priority among its artist’s jobs'}, job.priority),
          h('button', {title: 'Raise priority', onclick: step(1)}, '+')),
      h('button', {class: 'pause', onclick: change(paused ? 'resume' : 'pause', () => ({paused: !paused}))},
          paused ? 'Resume' : 'Pause'),
      h('button', {class: 'danger', onclick: cancel}, 'Cancel'));
}
