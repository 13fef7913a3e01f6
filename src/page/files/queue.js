// The jobs, by artist.

import {lookAtFarm, poll} from './api.js';
import {h, meter, show} from './dom.js';
import {byName, percent, plural, sentence, time} from './format.js';
import {badge, controls, hasEnded, outlookOf, remarkOn, titleOf} from './job_parts.js';
import {keptSettings} from './moving.js';
import {THUMBNAIL_SIZE, drawThumbnails, fetchNextThumbnail, thumbnailKey} from './thumbnails.js';

const PERIOD_MS = 2000;
const THUMBNAIL_PERIOD_MS = 200;
const ENDED_JOBS_SHOWN = 3;
const MORE_JOBS = 50;

// The viewer's own come first, and then those who have work on the farm.
function byArtist(jobs, caller) {
  const artists = new Map();
  for (const job of jobs) {
    if (!artists.has(job.artist)) artists.set(job.artist, {name: job.artist, open: [], ended: []});
    artists.get(job.artist)[hasEnded(job) ? 'ended' : 'open'].push(job);
  }
  const rank = ({name, open}) => name === caller ? 0 : open.length > 0 ? 1 : 2;
  return [...artists.values()].sort((a, b) => rank(a) - rank(b) || byName(a.name, b.name));
}

export function queueView(main, signal) {
  let farm;
  // Where the rows are: the cards, and the numbers of all the jobs that those list or leave out.
  let layout = {cards: [], known: new Set()};
  const kept = keptSettings({ended: ''});
  const endedShown = () => new URLSearchParams(kept.ended);  // How many, by artist.

  function takeNews(job) {
    farm.jobs = farm.jobs.map((known) => known.job === job.job ? job : known);
    render();
  }

  // There is no job if the farm no longer lists it.
  function row(number, job, isHeld) {
    const height = isHeld && document.querySelector(`#job-${number} .title div`)?.getBoundingClientRect().height;
    const title = (...words) => h('div', {style: height ? `height: ${height}px` : null}, words);
    if (!job) {
      return h('tr', {key: number, id: `job-${number}`}, h('td', {class: 'number'}, number), h('td', {class: 'picture'}),
          h('td', {class: 'title dim'}, title('It has left the queue')),
          ['state', 'progress', 'samples', 'outlook', 'actions'].map((name) => h('td', {class: name})));
    }
    const link = {href: `#/jobs/${job.job}`};
    return h('tr', {key: job.job, id: `job-${job.job}`},
        h('td', {class: 'number'}, h('a', link, job.job)),
        h('td', {class: 'picture'}, h('a', {...link, tabindex: -1, 'aria-hidden': 'true'}, h('canvas',
            {class: 'thumbnail', ...THUMBNAIL_SIZE, 'data-job': job.state === 'DONE' && !job.sequence && thumbnailKey(job)}))),
        h('td', {class: 'title'}, title(h('a', link, titleOf(job)), h('p', {class: 'dim'}, sentence(remarkOn(job))))),
        h('td', {class: 'state'}, badge(job)),
        h('td', {class: 'progress'}, meter(job.progress, job.state.toLowerCase()),
            percent(job.progress)),
        h('td', {class: 'samples dim'}, job.sequence ? `${job.sequence.written} / ${job.sequence.total} frames` :
            `${job.least_samples} / ${job.samples} spp`),
        h('td', {class: 'outlook dim'}, outlookOf(job)),
        h('td', {class: 'actions dim'},
            hasEnded(job) ? time(job.ended_at) : controls(job, signal, takeNews)));
  }

  function cardsOf(jobs, batch) {
    return byArtist(jobs, farm.caller).map(({name, open, ended}) => {
      const shown = ended.sort((a, b) => a.ended_at - b.ended_at).slice(-(endedShown().get(name) ?? ENDED_JOBS_SHOWN)).reverse();
      return {key: `${batch} ${name}`, name, older: ended.length - shown.length,
        numbers: [...open, ...shown].map((job) => job.job)};
    });
  }

  function section({key, name, numbers, older}, jobs, isHeld) {
    const open = numbers.filter((number) => jobs.has(number) && !hasEnded(jobs.get(number)));
    const showMore = () => {
      const shown = endedShown();
      shown.set(name, Number(shown.get(name) ?? ENDED_JOBS_SHOWN) + MORE_JOBS);
      kept.ended = shown;
      render(false);
    };
    return h('section', {key, class: 'card'},
        h('h2', {}, name || 'No artist',
            open.length > 0 && h('span', {class: 'dim'}, `${open.length} unfinished`)),
        h('table', {}, h('tbody', {}, numbers.map((number) => row(number, jobs.get(number), isHeld)))),
        older > 0 && h('button', {class: 'more', onclick: showMore}, plural(older, 'older job')));
  }

  // While the pointer is on a card, every row keeps its place and its height, so that a click is for
  // the job at which it was aimed. Jobs that have come since are listed below.
  function render(isHeld = main.querySelector('section:hover') !== null) {
    const jobs = new Map(farm.jobs.map((job) => [job.job, job]));
    if (!isHeld) layout = {cards: [], known: new Set()};
    const added = cardsOf(farm.jobs.filter((job) => !layout.known.has(job.job)), layout.cards.length);
    layout = {cards: [...layout.cards, ...added], known: new Set([...layout.known, ...jobs.keys()])};
    const {unfinished_jobs: taken, most_unfinished_jobs: places} = farm.room;
    show(main, h('h1', {}, 'Queue', h('span', {class: 'dim'}, `${taken} of ${places} places taken`)),
        layout.cards.length > 0 ? layout.cards.map((card) => section(card, jobs, isHeld)) :
            h('p', {class: 'card empty'}, 'No jobs yet. ', h('code', {}, 'ferry submit'),
                ' adds one.'));
    drawThumbnails(main);
  }

  poll(THUMBNAIL_PERIOD_MS, signal, () => fetchNextThumbnail(main, signal));
  poll(PERIOD_MS, signal, async () => {
    farm = await lookAtFarm(signal);
    render();
  });
}
