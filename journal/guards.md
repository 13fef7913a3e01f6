# Guards that count

**Topic:** Testing. **Question:** How does CI notice a loss of speed? **Answer:** It counts what speed depends on, and times nothing. **Key number:** 37 counts

**Decision.** CI runs `./run guards`, which compares 37 counts with a record, and times nothing.
**Date:** 2027-01-08. **Status:** in use.

**The problem.** Two correctness fixes made the main job 2.4 to 3.6 times as slow on 400 workers, and no test noticed. A timed test would have flaked, and on loopback it would not have seen the packets.

**They fail at 289be607.** The record was made with the links and the clamp fixed. The `sockets` rows are the released program itself. Its load simulator had no clamp and no packets, so the other
rows are today's simulator with that commit's clamp and its sizes of links. Seventeen of those 23 guards fail, among them:

| Guard | Recorded | 289be607 | Margin |
|---|---|---|---|
| `wide.cold.seconds` | 13.2 | 19.0 | 8% |
| `wide.warm.seconds` | 11.3 | 12.6 | 8% |
| `wide.warm.idle_percent` | 6.8 | 16.9 | 50% |
| `wide.warm.messages_a_1000_paths` | 1.54 | 1.93 | 15% |
| `tight.cold.seconds` | 20.0 | 30.3 | 8% |
| `sockets_wide.bytes_a_packet` | 32,700 | 1,975 | 50% |
| `sockets_tight.bytes_a_packet` | 6,660 | 1,936 | 40% |
| `sockets_wide.window_of_400th_link` | 94,834 | 4,072 | 40% |

The kernel's guards pass there, as they should: its extra work paid for right pictures, and was kept. `indoors.market.seconds` was 11% *better*, because the stalled clamp happened to spare its hot workers.

**Margins.** One build always gives the same simulated counts, but any change to a role acts like a new seed. So each margin is wider than three or four seeds differed: seconds by up to 5%, idle shares
by up to 28%, messages and bytes by up to 10%. On two cores with four jobs, instructions were the same to five digits, and bytes a packet within 0.4%. Only an AMD processor has run them.
They took 175 s of CPU time, and the sixteen seeds of `lights` have since added about 300 s on a busy machine.

**Records that became worse.** `traced.market.result_bytes_a_path` rose by 6% with [smaller pieces](work-in-seconds.md), probably because results are merged only within a piece. The cause was not isolated, and the count has since fallen from 96 to 43.
`traced.market.bytes_a_hop` rose from 56 to 63 with [the slow start](fewer-rays-and-messages.md), while hops fell by 13%. `lights.moved.cast_percent` rose from 47.1 to 50.4 when it became the mean of sixteen seeds, since its one seed had been a lucky one.

**What did not work.**

- One seed of `market` on 24 workers varied by 20% in time, so that guard is the mean of four smaller frames.
- With replicas, a real harbor's hops and bytes a hop varied by 15% and more between seeds. Without, and as a mean of three, hops vary by 5% and bytes a hop by 1%.
- A farm's texture bytes were the same for every seed, and then rose by 26% with a new scene id, which moves the textures' homes. The guard counts the pages that one process reads.
- A real farm's counts of rays depend on the machine's load. So real rays are counted in the simulator, and real farms give only what their sockets say.
- `perf` has no counters in a virtual machine. Valgrind needs none.
