// A job's pilot picture, which stands in for the tiles of the beauty that have no samples yet.

import {ask} from './api.js';
import {Film, Grid, MOST_STEP, TILE_SIDE} from './film.js';

// Returns a function that gives a stand-in proof for any tile of the job, or nothing if the pilot
// cannot be had.
export async function fetchPilot(job, signal) {
  const pilot = await ask(`/v1/jobs/${job.pilot}`, signal).catch(() => null);
  if (!pilot) return undefined;
  const [shot, smallShot] = [job, pilot].map(({bare_shot: text}) => JSON.parse(text));
  const [grid, small] = [new Grid(shot), new Grid(smallShot)];
  const film = new Film('beauty');
  await film.catchUp(pilot, [...pilot.counts.keys()], 1, signal, () => {});
  if (film.proofs.size < pilot.counts.length) return undefined;

  const scales = shot.resolution.map((side, axis) => smallShot.resolution[axis] / side);
  const step = Math.min(2 ** Math.floor(-Math.log2(scales[0])), MOST_STEP);
  const within = (at, size) => Math.min(Math.max(Math.floor(at), 0), size - 1);
  const colourAt = (x, y) => {
    const column = within((grid.x0 + x) * scales[0] - small.x0, small.width);
    const row = within((grid.y0 + y) * scales[1] - small.y0, small.height);
    const tile = Math.floor(row / TILE_SIDE) * small.columns + Math.floor(column / TILE_SIDE);
    const first = 3 * (row % TILE_SIDE * small.rect(tile).width + column % TILE_SIDE);
    return film.proofs.get(tile).values.subarray(first, first + 3);
  };
  return (tile) => {
    const {x, y, width, height} = grid.rect(tile);
    const values = [];
    for (let down = 0; down < height; down += step) {
      for (let across = 0; across < width; across += step) {
        values.push(...colourAt(x + across + step / 2, y + down + step / 2));
      }
    }
    return {step, values};
  };
}
