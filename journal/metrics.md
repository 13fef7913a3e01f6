# Where metrics come from

**Topic:** Clients and operations. **Question:** Where do workers' metrics come from? **Answer:** They ride on heartbeats, and the leader serves them. **Key number:** 27 ms to write the page for 1,000 workers

**Decision.** Workers' metrics travel in their heartbeats, and the leader serves them to Prometheus.
**Date:** 2027-01-04. **Status:** in use.

**Problem.** Operators want each worker's load, memory and disk, on farms of up to 1,000 workers with caps as low as
96 MB, where every port needs TLS, tokens and limits.

**A port on each worker** is Prometheus's habit. It was not built: it would need a certificate on machines that now
have only the farm's key, and a list of targets that changes as workers come and go.

**Chosen** (97dd976). A worker adds eight numbers to its heartbeat, measured once a second, and the leader serves them.
The counts are the worker's own since it started, so a new leader goes on from the same values. For 1,000 workers the
page is 15,109 lines and 776 KB, and takes 27 ms of CPU to write, off the leader's loop. The price is that nothing is
known of the workers while there is no leader.

The page does not go through `GET /v1/farm`, whose answer waits for etcd. A coordinator answers from its own memory,
so it can still say that etcd has no quorum. The doctor asks the same way.

**prometheus-cpp.** We expected it to be too big, since the workers run the same program. Its core library alone adds
112 KB to a worker's resident memory, so it stays, for its escaping and its histograms. Its HTTP server is not linked.

**Wrong at first.** The leader counts a region that has yet to arrive as lost, so the doctor and the alerts would have
cried out at every push. They now wait until a scene has once been whole.
