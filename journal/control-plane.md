# State, not events; and one fenced key

**Topic:** The control plane and faults. **Question:** How do the leader and the workers agree? **Answer:** They exchange state and not commands, under one fenced key in etcd. **Key number:** -

**Decision.** The leader and the workers exchange state, not commands. One key in etcd elects the leader and fences its writes.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** the leader no longer asks every worker where a blob is, but keeps a directory
([blob-directory.md](blob-directory.md)).

**Problem.** The leader and the workers must agree on who holds and traces what, while any message may be
lost and any node may die, pause, or come back with any disk.

These were chosen by argument. The simulator and the history checker test them.

**Events or state?** Commands such as "copy this blob" or "take this tile" each need an acknowledgement,
a retry, and a rule for when the sender or the receiver restarts in between. Ferry sends only facts: a
heartbeat says what the worker has, and a plan what it should have. Each side stamps what changes and
repeats what is not acknowledged. Second copies, repair, a returning disk and failover then have no code
of their own. The cost is latency: a change takes a heartbeat and a tick, some tens of milliseconds.

**etcd's leases, or a key that must keep changing?** A lease needs three more calls in the store's
interface, and in the simulator, and would still need a fence. With a key that holds the term and a
sequence number, the interface is one conditional transaction. The same condition fences a deposed
leader, orders a delayed write, makes a write of unknown outcome safe to repeat, and gives a
linearizable read. The cost is three small writes a second.

**Do clients talk to workers?** Direct uploads and downloads would be faster. But then every artist's
machine needs a route to every worker and the farm's own key, and a browser could not do it. So blobs
and tiles go through the coordinators. At first that meant the leader's own loop; [bulk-data.md](bulk-data.md) says why it no longer does.

**Where is a blob?** Placement says where it should be. To find it, the leader asks every worker what it
has. That one question also resumes a push, skips blobs that an older scene brought, finds what a
generator left on its maker, and recovers a region from a worker that held it long ago.

**Callbacks or coroutines?** Coroutines would read better in the few sequential places (a push, a
submit). But most of the code compares and repairs, and has no sequence; and a simulated crash has to
destroy a node at any point, which is simple when no frames are suspended.

[bounded-leader.md](bounded-leader.md) says how the leader's work was bounded later, and [busy-or-dead.md](busy-or-dead.md) how failures are noticed.
