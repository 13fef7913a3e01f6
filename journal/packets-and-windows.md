# Packets, windows, and what left a frame's end idle

**Topic:** Rays between workers. **Question:** Why did links crawl on 400 workers? **Answer:** They kept packets of 2 KB, and BBR throttled them. Packets grow again, and links use Reno. **Key number:** A p99 delay of 0.7 s on one machine, down from 13.5

**Decision.** A node that can afford it gives each link its whole buffer at once. On a smaller one a link begins with 4 KB, and its packets grow with its window.
Links use Reno and back off for a second at most. The sender counts and logs broken links and late messages.
**Date:** 2027-01-08. **Status:** in use. It has [run on 400 workers](wide-runs.md).

**The problem.** [Links kept packets of 2 KB](bugs/links-keep-small-packets.md). Two fixed bugs had to stay fixed: the kernel's buffers must
[have a bound](bugs/socket-buffers-not-bounded.md), and a ping must [not pass a path that drops large packets](bugs/link-drops-large-packets.md).

## The trial

Two network namespaces had 24 real transports each, with TLS, so 576 links each way. Each side sent 3,000 messages a second, of 50 B to 60 KB, which is 25 MB/s, for 15 s, and
then nothing. A relay joined them, with an MTU of 60,000 and a queue of 500 packets. It passed 20,000 packets a second, and paused for about 10 ms a third of the time. Those figures were chosen,
not measured. The machine was overloaded by other work, so only large differences mean anything. Each figure is of one run, and of one side. The trial stopped 12 s after the load.

| Nodes | | Segments sent | 99th percentile of delay | Links broken | The last message came after the load by |
|---|---|---|---|---|---|
| 3.5 GB | 289be607 | 278,000 | 13.5 s | 423 | 12 s or more |
| | New sizes alone | 89,000 | 0.75 s | 0 | 0.1 s |
| | And Reno, and the limit on back-off | 87,000 | 0.69 s | 0 | 0.0 s |
| 96 MB | 289be607 | 283,000 | 13.4 s | 358 | 11.8 s or more |
| | New sizes alone | 149,000 | 2.3 s | 0 | 0.1 s |
| | And the other two | 149,000 | 1.7 s | 0 | 0.0 s |

## The idle tail

Three seconds after the load had ended, on an empty network, `ss` showed 34 of 289be607's sockets that still held bytes. Those that were looked at had an open window, no loss outstanding and a round trip of 7 ms,
and had lately delivered 2 to 5 MB/s. But **BBR was pacing them at 35 to 85 KB/s,** with its gain fixed at 1. That is the state in which it has taken steady loss for a rate limiter, and it
keeps it for 48 round trips. Such a link never breaks, since something is always acknowledged. So no loss is reported and no path retried, while there is no CPU use and next to no traffic. A ray
held for 12 s restarts its tile. That is all as the real frames showed. It is a reproduction of the symptoms: no socket of the real machines was looked at.

| 289be607, with the algorithm set by a route | Sockets with bytes, 3 s after the load | The last message came after the load by |
|---|---|---|
| BBR, this kernel's default | 34 | 11.8 s or more |
| Reno | 5 | 4.9 s |
| Cubic | 5 | 2.8 s |

What is left is the timer for lost packets. Queues that come and go had raised it to 2 or 3 s. Linux 6.15 can limit it to 1 s. To overload the new sizes too, the relay was slowed to 5,000 packets a second. Two runs each:

| New sizes | Links broken | 99th percentile | The last message came after the load by |
|---|---|---|---|
| Alone | 47, 237 | 2.7, 2.8 s | 3.5, 3.5 s |
| With Reno | 38, 39 | 2.6, 2.7 s | 1.8, 1.6 s |
| With the limit | 30, 31 | 2.8, 3.0 s | 1.7, 1.6 s |
| With both | 11, 21 | 2.1, 2.1 s | 1.9, 1.8 s |

Cubic would do as well as Reno, but a process without privilege may choose only Reno and the system's default.

**Not the cause: zero windows.** The old sizes advertised a window of zero 8 times in 330,000 segments, and probed none. `ss` does show a "persist" timer on the paced sockets, which misleads.

**Still there.** An answer that is lost with its sender's broken link is not reported to the caller, who waits out its 5 or 10 s. That too would be an idle tail, but the broken link would be in the log.

## Small workers

A worker of 96 MB has 4 MB for incoming links, so a thousand cannot each begin with more than 4 KB.

| Option | Why not |
|---|---|
| Change the listening socket's buffer while memory lasts, so that early links are born full | Links that wait to be accepted inherit it uncounted. Without TLS, a stalled worker could be sent 33 MB |
| Shrink the buffers of idle links | The kernel always takes one packet into an empty buffer, so the bound would not hold |
| After a stall, dial again with small packets | An overloaded network stalls links too, and would get more packets for it |
| **Let packets grow, and make the ping long enough to grow them** | Chosen |

**Wrong guess: that a longer ping was enough.** A unit test on loopback agreed. With segmentation offload off, and jumbo frames dropped, pushes hung again: 50 to 70 KB got through on each new link.
The kernel cuts packets when it is given the bytes, and it had been given the whole ping while the window was 4 KB. So for a link's first 64 KB, `TCP_NOTSENT_LOWAT` keeps the kernel from taking more than it can send.
The first full jumbo frame then comes after 12 KB. With TLS it came after 25 KB, because a buffer grew only when the first record was whole; it now grows once the handshake is done.

A link that begins small can never have a window over 64 KB, so it no longer grows past that. It had been given up to twice as much, which let half as many links grow.

**What is left.** A small worker's links that find no room to grow keep 4 KB, and packets of 2 KB: past about 170 busy links at 96 MB, and 240 at 512 MB. The log gives the window of any link that is late.
