# Proxies for hot texture pages, and a first pass that does not wait

**Topic:** Rays between workers. **Question:** How do 400 workers get the pages of one texture? **Answer:** Through caches on the relay grid, chosen by a hash. **Key number:** A cold preview takes 10 s, down from 26

**Decision.** A server that many workers want declines their calls, and they fetch its pages through caching proxies on the relay grid. The rays and page calls of a first pass leave at once, unless
their link has just sent others. **Date:** 2027-01-08. **Status:** in use.

## The problem

On [400 workers](wide-runs.md) a cold frame's first preview went from 9 s to 19 between two commits. **The wrong guess was the eager replicas,** which came in between. `ferry explain` said otherwise: waiting for textures
had gone from 3% of all time to 12%, and to 16% in `street`. Packed regions had left more of the 100 GB to textures, so the frame fetched 12.6 GB of pages in place of 2.1. Five servers were never idle.

A hot server used to refer each asker of each page to another worker. That spared it some bytes, but it still heard of every page from every worker, three million times in a frame. A worker may have
five calls of 32 pages out to one server, so with a round trip of 0.4 s its 6,000 pages need 15 s. The server took no later request until it had answered the earlier ones, and a parent that was still waiting for
the page sent its child back to the server.

## Options

| Option | |
|---|---|
| Larger windows, or parents that wait | Not built. The server's work still grows with pages times workers. |
| Spread the textures' blobs over more servers | Not built. One texture can be the hot spot, and it changes where blobs are stored. |
| The relay of each row caches for it | Not built. It adds no hop, but the server still sends a page once to every row. |
| **An owner for each page, by its hash, reached along the grid** | The server sends each page once. A page that the row has already takes one link, where a relayed call took two. |

A page that only one worker wants takes four links in place of two, and a place in three caches. So a server declines only once it has spent its allowance on pages that it had sent before.

## The first pass

A warm first pass is 0.3 s of tracing, and a draft of as many paths ends in 1.1 s on an idle farm. Yet the preview took 4 s. Its longest paths make dozens of hops of two links each, and each link's batches
were 95 to 250 ms apart, because the later passes kept them in use. An urgent batch is now spaced only from the last urgent one. The rule that a worker hurries all its links for 500 ms after any ray
of a first pass has gone.

## Figures

At `wide`, on machines about 1.4 times slower than the last. Each is one run. "Both" still had the old rule too, and 400 urgent batches a second.

| Seconds; first preview; core-seconds waiting for textures | Before | Both |
|---|---|---|
| Cold `waterfront` | 35.1; 26.3; 2,807 | 27.8; 9.8; 216 |
| The next | 21.9; 7.7; 121 | 22.1; 3.9; 22 |
| `street` after it | 26.1; 12.4; 732 | 23.5; 6.3; 17 |

The first cold frame followed the generating, and the second a restart of every node.

| A warm `waterfront` of 32 samples, with proxies | Seconds | First preview | Million messages | Core-seconds in sockets |
|---|---|---|---|---|
| The old rule | 11.8 | 4.5 | 1.1 | 392 |
| That, and 400 urgent batches a second | 11.8 | 2.9 | 1.2 | 404 |
| That, and compute threads under `SCHED_IDLE` | 13.4 | 2.7 | 1.4 | 441 |
| **1,600 urgent batches a second alone** | 11.5 | 2.4 | 2.4 | 398 |

**Wrong guess: that a message is dear.** Twice as many cost nothing that could be seen. Drafts on the idle farm gained nothing, since their links were quiet already.

## The busiest peer

When 400 workers want the same 32 pages, the busiest proxy sends 114, where referrals were held to 64: a proxy sends each of its pages to a whole row. With 256 pages it is within twice the mean again.
