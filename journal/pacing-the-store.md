# Pacing the store

**Topic:** The control plane and faults. **Question:** How do hundreds of workers share a small store? **Answer:** The leader has one window for all uploads, and each node one for its reads. **Key number:** At most 1 GB of blobs on its way in

**Decision:** the leader has one congestion window for all uploads of blobs, and each node has its own for reads and for packs. **Date:** 2027-01-08. **Status:** in use.

## The problem

[400 workers swamped eight S3 servers.](bugs/workers-swamp-a-small-store.md) Nobody tells Ferry how large a store is: it may be one NFS server, or Amazon's.

## Options

Those that lost were rejected by argument, and not built.

| Option | Against |
|---|---|
| An option for the operator | The default would be wrong for most stores |
| Narrow when calls time out | By then the server holds 20 s of uploads, which is what ran it out of memory |
| A window in each worker, for uploads too | It cannot go below one part of 4 MB, which is 4 GB on 1,000 workers |
| The leader's window, for reads too | A texture page would wait for the leader, and for an election. A read of a blob is at most 1 MB, so one each is bearable |
| **The leader's for uploads, and each node's for the rest** | |

The leader already calls each uploading worker at least once a second, so the lanes go in that call and the news comes in its answer. Every call moves the window a little, and no single one halves it,
so a few slow workers or one slow server do not narrow it for all.

With a narrow window a read may wait long in its own node. So its time starts again whenever another succeeds, and it is hedged only if it has taken three times as long as the last.

## Figures

The simulator, with 32 workers and a store that serves ten calls a second, in order. Each is one run. Without windows means with the uploads' and the reads' held wide open.

| Seconds | The store's own least | Without windows | With |
|---|---|---|---|
| A push of 447 blobs | 44.7 | not done after 55.9 | 52.1 |
| Its longest wait in the store | | 23.6 | 4.5 |
| A frame of 154 blobs on empty workers | 15.4 | 31.8 | 28.5 |
| Its longest wait in the store | | 13.1 | 8.5 |

## A distant store

A call used to be late after one second. So a store whose every call took longer had its windows closed to one call, though it had no queue. A call is now late after one and a half times the quickest of the last 10 s, between 1 and 3 s.
200 reads of 1.2 s each then take under a minute, where one at a time would take four.

The first rule was a second more than the quickest. That took some of a small store's own queue for distance, and the push above missed its limit under one timing in 40. The present rule missed it under none.
