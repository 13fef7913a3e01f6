# The client: finding the leader, and fetching the image

**Topic:** Clients and operations. **Question:** How does a client get past a frozen coordinator? **Answer:** It probes on a second connection, and tries each coordinator briefly at its start. **Key number:** 0.23 s, down from 3.0

**Decision.** A client tells a frozen coordinator from a slow one by probing it on a second connection, and tries each coordinator
briefly when it starts.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** images now come through gateways and not the leader's loop ([bulk-data.md](bulk-data.md)), as
compressed tiles that are written while the frame renders ([exr-output.md](exr-output.md)).

All figures are from a farm of four workers on loopback, on a machine that was busy with other
work (a load of 45 to 60 on 32 cores). They show proportions, no more.

## A frozen coordinator

A stopped process still has its connections accepted by the kernel, so it looks like one that is
slow. And a leader may rightly be slow: the last chunk of an upload waits for an fsync. One timeout
cannot serve both. So there is a long one, and while an answer is late the client asks the same
coordinator for `/v1/farm` on another connection, once a second, with a limit of two seconds. If
that fails it hangs up and moves on. Every request may be repeated, so a false alarm costs time only.

That was not enough (2ca3574). Each command starts afresh, with the first coordinator on its list,
and so paid the whole price for as long as that one stayed frozen. Now a command first glances at
each coordinator but the last, for 200 ms at most, and starts with the first that leads.

| `ferry status JOB` | Probe alone | With the glance |
|---|---|---|
| All is well | 0.02 s | 0.03 s |
| The leader has just been frozen | 6.2 to 6.3 s | 6.2 to 6.5 s |
| The first on the list is frozen, and the other leads | 3.0 s | 0.23 s |

The middle row is mostly the election, and the new leader's wait for the workers' reports.

A standby's `leader_url` can be stale, and following hints alone would then go round between the
standby and the dead leader, never reaching a third. So hints are followed one step only, and the
turn always moves on along the list.

## Fetching while the frame renders

A tile at the full count never changes, so `wait` fetches it at once. At 1920 x 1080, the time from
the job being recorded as done to the EXR being synced was 0.12 and 0.13 s. Fetching everything
after the end (`ferry wait` on the finished job) took 0.22 to 0.26 s. That is a smaller gain than
was expected, because loopback is fast; it has not been measured over a real network.

## A crowd of readers on a busy machine

The leader sent every read of tiles to its keeper at once, with 3 s to answer. With 60 readers on an
overloaded machine the keeper's queue grew longer than that, so every answer came too late and was
asked for again: four runs of four ended in 503. A longer timeout would slow the turn to a second
keeper. Reads now wait at the leader, and a keeper is asked for three requests' worth at a time. Side
by side at a load of 115, the old code failed, and the new answered all 240 reads, in 7.3 s at worst.

## A submit does not push for form's sake

At first, submitting a folder always sent a push request, as that is cheap when the scene is held.
But a push also takes over the scene's name, and every generated harbor is called `harbor`: one
artist's submit could change what another's `ferry submit harbor` meant. A submit now pushes only a
scene that is not held. A scene that it does push still takes its name.

## What cpp-httplib does by default

Each of these had to be turned off or worked round. It sets `SO_REUSEPORT`, so two coordinators
could share a port in silence. Its listen queue is five long. Its body limit passes over chunked
and compressed bodies. It waits for the connection to close before it serves a POST that has no
length, which is what `curl -X POST` sends. And it keeps a thread for each open connection, so the
server has 256: enough for 30 artists, and no defence against someone who means harm. Its server has since
been replaced ([security.md](security.md)).

Its client has gone too, on 2027-01-05, so that the program has one HTTP library. `net/web/client.cpp` parses with Boost.Beast, as the
server does, and shares the server's TLS code. That removed three workarounds: the library's certificate check had to be turned off,
its timeouts had to be set again on a socket that was already open, and a request that was stopped early would reconnect. The tests
still use cpp-httplib, as a client that shares no code with the server. Using libmicrohttpd for the server
was not tried, since the client would still need a second library.
