# Sockets, disk and allocator under a hard cap

**Topic:** Storage and memory. **Question:** What else counts against a memory cap? **Answer:** Socket buffers, the page cache and the allocator, so each is bounded. **Key number:** A direct read of 1 MB takes 161 to 304 µs, against 847 to 911

**Decision.** Socket buffers, the page cache and the allocator all count against a worker's memory cap, so each of them is bounded.
**Date:** 2027-01-04. **Status:** in use.

A worker's cap covers its socket buffers, its page cache and whatever its allocator has not given
back. Each of the three grows by default. All figures are from a virtual machine that was busy with
other work, so they are CPU times, and differences under a third mean little.

## Socket buffers

`bench/transport_bench.cpp`, on the transport of b277b93, with the size overridden from outside.
Microseconds a message on loopback, both ends together, to one peer:

| Buffer asked for | 64 KB message | 1 MB message |
|---|---|---|
| 16 KB | 112 | 2,997 |
| 32 KB | 80 | 1,544 |
| 64 KB | 22 | 352 |
| **128 KB** | 21 | 293 |
| 200 KB | 18 | 475 |
| the kernel's choice | 22 | 366 |

The plan was to shrink buffers with the cap, to 32 KB for the smallest workers. That would have made
a batch of rays four times dearer, so the size is one constant. It does not bound the total: 400
peers that all stopped reading at once could hold 100 MB, for the 4 s until their links are dropped.

A message of 64 bytes or of 4 KB costs 10 µs to one peer, and 17 to 20 µs among 400. An idle link
takes 2.3 KB of heap, both ends together, because all connections are read through one buffer.

## Reading without the page cache

The first disk (b277b93) read through the page cache and dropped the pages at once, on the guess that
this costs about what `O_DIRECT` does, without its alignment rules. The guess was wrong for big reads.
Microseconds a read, the range of four runs:

| Read | Through the cache | Direct, but for the last blocks |
|---|---|---|
| 256 KB | 200 to 247 | 87 to 135 |
| 1 MB | 847 to 911 | 161 to 304 |
| 4 MB | 3,183 to 3,741 | 746 to 1,011 |

So a single range of 128 KB or more is now read directly, into the caller's own buffer. Texture pages
still go through the cache. A direct read of 16 KB is cheaper too (38 µs against 61), but the cache
lets one thread ask for a whole batch of pages at once. What that saves was not measured.

After a push and a frame, each of four workers had under 100 KB of page cache charged to it.

## The allocator

Four workers of 96 MB and two threads, a 300 MB harbor pushed and rendered once. Each cgroup's peak,
in millions of bytes:

| glibc malloc | Peaks | CPU time of the frame |
|---|---|---|
| as it comes | 58.8, 61.2, 62.6, 53.5 | 4.7 s |
| one arena, fixed mmap and trim thresholds | 55.6, 50.7, 47.9, 53.4 | 4.5 s |

One short run each. A worker that has changed scenes many times was not measured.
