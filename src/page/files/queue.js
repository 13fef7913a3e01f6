// The jobs, by artist.

import {lookAtFarm, poll} from './api.js';
import {h, meter, show} from './dom.js';
import {byName, percent, plural, sentence, time} from './format.js';
import {badge, controls, hasEnded, outlookOf, titleOf} from './job_parts.js';
import {THUMBNAIL_SIZE, drawThumbnails, fetchNextThumbnail, thumbnailKey} from './thumbnails.js';

const PERIOD_MS = 2000;
const THUMBNAIL_PERIOD_MS = 200;
const ENDED_JOBS_SHOWN = 3;
const MORE_JOBS = 50;

// The viewer's own come first, and then those who have work on the farm.
function byArtist(farm) {
  const artists = new Map();
  for (const job of farm.jobs) {
    if (!artists.has(job.artist)) artists.set(job.artist, {name: job.artist, open: [], ended: []});
    artists.get(job.artist)[hasEnded(job) ? 'ended' : 'open'].push(job);
  }
  const rank = ({name, open}) => name === farm.caller ? 0 : open.length > 0 ? 1 : 2;
  return [...artists.values()].sort((a, b) => rank(a) - rank(b) || byName(a.name, b.name));
}

export function queueView(main, signal) {
  let farm;
  const endedShown = new Map();

  function takeNews(job) {
    farm.jobs = farm.jobs.map((known) => known.job === job.job ? job : known);
    render();
  }

  function row(job) {
    const link = {href: `#/jobs/${job.job}`};
    return h('tr', {key: job.job, id: `job-${job.job}`},
        h('td', {class: 'number'}, h('a', link, job.job)),
        h('td', {class: 'picture'}, h('a', {...link, tabindex: -1, 'aria-hidden': 'true'}, h('canvas',
            {class: 'thumbnail', ...THUMBNAIL_SIZE, 'data-job': job.state === 'DONE' && thumbnailKey(job)}))),
        h('td', {class: 'title'}, h('a', link, titleOf(job)), h('p', {class: 'dim'}, sentence(job.reason))),
        h('td', {class: 'state'}, badge(job)),
        h('td', {class: 'progress'}, meter(job.progress, job.state.toLowerCase()),
            percent(job.progress)),
        h('td', {class: 'samples dim'}, `${job.least_samples} / ${job.samples} spp`),
        h('td', {class: 'outlook dim'}, outlookOf(job)),
        h('td', {class: 'actions dim'},
            hasEnded(job) ? time(job.ended_at) : controls(job, signal, takeNews)));
  }

  function section({name, open, ended}) {
    const shown = endedShown.get(name) ?? ENDED_JOBS_SHOWN;
    const showMore = () => {
      endedShown.set(name, shown + MORE_JOBS);
      render();
    };
    return h('section', {key: name, class: 'card'},
        h('h2', {}, name || 'No artist',
            open.length > 0 && h('span', {class: 'dim'}, `${open.length} unfinished`)),
        h('table', {}, h('tbody', {}, [...open, ...ended.slice(-shown).reverse()].map(row))),
        ended.length > shown && h('button', {class: 'more', onclick: showMore},
            plural(ended.length - shown, 'older job')));
  }

  function render() {
    const {unfinished_jobs: taken, most_unfinished_jobs: places} = farm.room;
    show(main, h('h1', {}, 'Queue', h('span', {class: 'dim'}, `${taken} of ${places} places taken`)),
        farm.jobs.length > 0 ? byArtist(farm).map(section) :
            h('p', {class: 'card empty'}, 'No jobs yet. ', h('code', {}, 'ferry submit'),
                ' adds one.'));
    drawThumbnails(main);
  }

  poll(THUMBNAIL_PERIOD_MS, signal, () => fetchNextThumbnail(main, signal));
  poll(PERIOD_MS, signal, async () => {
    farm = await lookAtFarm(signal);
    // The rows stay where they are while a button is held down.
    if (!main.querySelector('button:active')) render();
  });
}
