// The leader develops an image one band at a time, so that it never holds a whole one. The bands are
// joined here, into the very file that `ferry wait` writes.

import {Refusal, ask, bytesOf, inLanes, sleep} from './api.js';
import {join, takeApart} from './exr.js';

const LANES = 3;
const KEEP_MS = 60000;

export function save(file, name) {
  const link = document.createElement('a');
  link.href = URL.createObjectURL(file);
  link.download = name;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), KEEP_MS);
}

export async function fetchPart(path, signal, onWait) {
  for (;;) {
    try {
      return takeApart(bytesOf((await ask(path, signal, {onWait})).exr));
    } catch (error) {
      if (!(error instanceof Refusal && error.isForNow)) throw error;
      onWait(error.message);
      await sleep(error.restMs);
    }
  }
}

// `onProgress` is told the share that has come, and why no more comes, if the farm says why.
export async function download(job, grid, signal, onProgress, isDeep = false) {
  const bands = Array.from({length: grid.rows}, () => []);
  const holdups = new Map();  // Of each band that is being fetched; empty if it has none.
  let fetched = 0;
  const tell = () => {
    const whys = [...holdups.values()];
    if (!signal.aborted) onProgress({share: fetched / grid.height, holdup: whys.every(Boolean) && whys[0]});
  };
  await inLanes([...bands.keys()], LANES, async (band) => {
    const note = (holdup) => {
      holdups.set(band, holdup);
      tell();
    };
    // A band for which the coordinator has no room comes a few rows at a time. Each row is a chunk.
    for (let row = 0, {height} = grid.rect(band * grid.columns); row < height;) {
      note('');
      const query = `first_row=${row}&most_rows=${height}${isDeep ? '&deep=1' : ''}`;
      const part = await fetchPart(`/v1/jobs/${job.job}/bands/${band}?${query}`, signal, note);
      bands[band].push(part);
      row += part.offsets.length;
      fetched += part.offsets.length;
    }
    holdups.delete(band);
  });
  const name = `job-${job.job}${job.state === 'DONE' ? '' : '-preview'}${isDeep ? '.deep' : ''}.exr`;
  save(join(bands[0][0].header, grid.height, bands.flat()), name);
}

export const downloadDeep = (job, grid, signal, onProgress) => download(job, grid, signal, onProgress, true);
