# When a leader gives way, and which workers are given a task

**Topic:** The control plane and faults. **Question:** When is a leader or a worker with one lasting fault passed over? **Answer:** Once another has shown that it would do better. **Key number:** -

**Decision:** a standby takes over only from a leader with a lasting fault, and only once it has shown that it would do better. A worker is spared the chore that it cannot run. **Date:** 2027-01-09. **Status:** in use.

## The problem

Several single faults stopped a farm until an operator came: a leader that clients could not reach, that kept restarting or that alone lacked the store, and workers that reached no gateway or no store,
or whose links crawled. Nothing tested those paths until work depended on them, so the doctor passed them too. The one rule that did replace a live leader had the opposite fault: two parted racks had 11 elections in 70 s.

## The options

Only the chosen ones were built.

| For the leader | |
|---|---|
| It resigns when it finds itself at fault | It cannot know that no client arrives because of a fault, nor whether anyone is better. A store that is down for all would pass the lead round |
| Standbys relay requests to the leader | It would also serve clients of which only some are cut off. But a caller's rights would travel on the nodes' port, programs tell a standby by its 503, and it mends one fault of four |
| **The leader publishes its health, and a standby compares itself** | Chosen. The takeover is the compare-and-set that there was already, so safety rests on nothing new |

| For workers | |
|---|---|
| Hold it down, or drain it | When a store fails for all, busy workers notice first, and the farm would move its data onto the idle ones |
| **Spare it the chore, and give a holder to what is stranded** | Chosen. With a share p of the workers at fault, about p squared of the data moves |

A worker that crawls can do no task well, so that one is drained.

## Wrong guesses

- Trials that began after a put had waited 2.5 s, and overlapped, swamped a store of ten calls a second: its longest wait was 24 s, against a limit of 10. Now a worker's own reads and puts count as trials, and it makes one at a time.
  Over eight seeds a push to that store takes about 1% longer than with no trials, and a frame on empty workers about 2%.
- A slow test of the worker that served as the comparison made that one a suspect too, so a network that was slow for all was tested for ever, and its frame did not end. Now that ends all tests for 30 s.
