# The web page

**Topic:** Clients and operations. **Question:** Where are a browser's previews developed? **Answer:** On the keepers, at the size at which they are shown. **Key number:** A watcher costs 0.5 to 1.4% of the workers' time

**Decision.** A browser's previews are developed on the keepers, at the size at which they are shown.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** the previews and downloads that this entry charges to the leader now pass through a gateway
([bulk-data.md](bulk-data.md)).

A watched frame is to cost under 2% more, and the page is to answer with 1,000 workers and a 4K frame. The code is
8603b08. All figures are of a 3840 x 2160 harbor, which has 8,160 tiles, on a machine that was busy with other work.

## Where a tile is developed

The API already gave out tile states, which a page could decode. Or the keeper could develop one layer, and reduce it to
the size at which it is shown. Each way, one whole frame was fetched from eight idle workers, twice:

| What is sent | MB of JSON | Workers' CPU s | Leader's CPU s |
|---|---|---|---|
| States | 140 | 0.54, 0.56 | 0.87, 0.95 |
| Proofs, 1:1 | 64 | 1.04, 1.15 | 0.28, 0.37 |
| Proofs, 1:2, as a 4K frame fits a screen | 16 | 0.74, 0.83 | 0.20, 0.23 |
| Proofs, 1:4 | 4 | 0.83, 0.84 | 0.20, 0.24 |

Proofs cost the workers half as much again, but that is spread over all of them. There is only one leader, and its share
falls to a quarter. That shot had no AOVs: a state grows with each, and a proof does not. Developing at the leader
would have been the first row and more, and was not built.

A value is the upper half of a float. A true half float would be finer, but ends at 65,504, which a depth can pass. Exposure
and the tone curve are applied in the page, so they ask nothing of the farm. The test holds the canvas to within two levels
of `-o FILE.png`.

There is no cache. A tile is fetched once for each count that a watcher sees, and the units between counts grow to 32 samples.
So a watcher costs most on a short frame. Each further watcher costs as much again.

## What it costs a render

The short frame: 4 samples, on 14 workers with 16 cores to themselves, so that the page fetches all of it twice in 17 s.
`bench/web_page.py cost --workers 14 --spp 4`, without a watcher and with, by turns. The last column is the workers' CPU time
over that of their tracing, shading and texturing, which takes out how fast the machine happened to be.

| | Wall s | Leader's CPU s | Workers' CPU s | Over their rendering |
|---|---|---|---|---|
| Browser idle | 16.4, 16.0, 15.5 | 2.7, 2.9, 2.7 | 236, 230, 224 | 1.186, 1.195, 1.191 |
| Browser watching | 17.2, 18.7, 17.6 | 3.7, 4.1, 4.0 | 245, 266, 252 | 1.207, 1.206, 1.210 |
| No watcher | 16.8, 19.2, 17.0 | 2.8, 3.6, 3.2 | 242, 273, 246 | 1.191, 1.199, 1.201 |
| A script that asks as the page does | 16.2, 16.6, 15.9 | 3.4, 3.5, 3.4 | 235, 240, 228 | 1.200, 1.206, 1.204 |
| Browser busy drawing noise | 17.6, 17.0, 17.3 | 3.0, 3.1, 3.2 | 252, 244, 251 | 1.193, 1.197, 1.193 |
| Browser watching | 16.3, 16.4, 17.7 | 3.3, 3.5, 3.9 | 235, 237, 255 | 1.197, 1.206, 1.207 |

The first pair looked bad: 12% more wall time, and an earlier run of it had 7%. But tracing itself was slower, which no
request can explain. Chromium was drawing in software on two other cores of the same machine. With a script in its place,
or with the browser busy in both arms, the difference is gone. So wall times here wander by more than the 2% in question, and
only show that the cost is not large.

The last column puts it at 1.4%, 0.5% and 0.8% of the workers' time. Two sweeps from the first table would be 0.7%. The leader
adds up to 1.3 s, which is 0.5% of the whole. By these figures, three watchers of so short a frame would pass 2%.

## A thousand workers

Rendering on 1,000 real workers swamped this machine, and its coordinators lost their terms. So ten rendered the frame, and
990 more then joined, idle: `bench/web_page.py response --workers 10 --grow-to 1000 --worker-memory 96MB --size 10MB --spp 1`.
One run, with a window of 1920 x 1200, no GPU, and a load average near 200. The leader takes 0.16 CPU s a second with no page open,
and that is included.

| | Seconds | The page's longest stall | Leader's CPU s |
|---|---|---|---|
| Opening the workers | 0.29 | under 50 ms | 0.06 |
| Watching them for 10 s | | under 50 ms | 1.74, against 1.59 |
| Opening the regions, which asks every worker | 0.29 | under 50 ms | 0.10 |
| The whole frame, from nothing | 2.4 | 58 ms | 0.75 |
| A change of exposure, until all is repainted | 0.61 | under 50 ms | 0.10 |
| Zooming to 1:1 | 0.96 | under 50 ms | 0.26 |
| Another layer | 1.1 | under 50 ms | 0.28 |
| The download | 4.5 | 61 ms | 3.4 |

The leader's memory peaked at 128 MB. Tiles spread over 1,000 keepers would need more calls for each request; that was not measured.

## The download

A 4K frame with every AOV and group has 2.5 GB of floats, so the leader cannot hold an image. Nor can it stream the file, whose
table of offsets comes before the compressed rows. But rows are compressed apart from each other. So the leader writes one row
of tiles as an EXR of its own, with the same code as `ferry wait`, and the page keeps the first header, makes the table, and joins
the rows. The result is equal byte for byte, and a change of leader costs only the rows in flight. The price is that `curl`
cannot fetch a whole EXR.

## Finding the leader

A standby could have passed requests on. But the page would still be stranded when its own coordinator died, so it needed a list
of the others and a way to move in any case. Moving then serves for standbys too, and no coordinator has to trust a second origin.
