// Shows the view that the address names. A view is a function of an empty element, a signal that
// ends it, and the rest of the address.

import {dismissComplaint} from './api.js';
import {show} from './dom.js';
import {jobView} from './job.js';
import {forgetSettings} from './moving.js';
import {queueView} from './queue.js';
import {regionsView} from './regions.js';
import {workersView} from './workers.js';

const VIEWS = new Map(Object.entries(
    {queue: queueView, jobs: jobView, workers: workersView, regions: regionsView}));

let showing = new AbortController();

function route() {
  showing.abort();
  showing = new AbortController();
  dismissComplaint();
  const [, asked, argument = ''] = location.hash.split('/');
  const name = VIEWS.has(asked) ? asked : 'queue';
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.hash === `#/${name}` ? 'page' : null;
  }
  const main = document.createElement('main');
  main.className = name;
  document.querySelector('main').replaceWith(main);
  document.title = 'Ferry';
  VIEWS.get(name)(main, showing.signal, encodeURIComponent(argument));
}

document.addEventListener('farm', ({detail: farm}) => {
  const up = farm.workers.filter((worker) => worker.up).length;
  const down = farm.etcd.filter((member) => !member.up).length;
  show(document.getElementById('summary'), [
    `${up} of ${farm.workers.length} workers up`,
    down > 0 && `${down} of ${farm.etcd.length} etcd members down`,
    `${farm.leader} leads`,
    farm.caller && `you are ${farm.caller}`,
  ].filter(Boolean).join(' · '));
  const {location: place, trouble} = farm.store ?? {};
  show(document.getElementById('store'), Boolean(trouble) && `The store at ${place} is in trouble: ${trouble}`);
});
addEventListener('hashchange', () => {
  forgetSettings();
  route();
});
route();
