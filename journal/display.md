# Showing a render in tev

**Topic:** Clients and operations. **Question:** How is a slow viewer kept from slowing the render? **Answer:** A thread keeps its own copy, and a set of stale tiles. **Key number:** No cost to the workers that could be measured

**Decision.** A thread keeps its own copy of the picture and a set of stale tiles, so a slow or absent viewer cannot slow the
render.
**Date:** 2027-01-04. **Status:** in use.

**The problem.** A viewer may be absent, slow or closed, and the render must not notice. A queue of packets would
grow without bound behind a slow one, and would have nothing for one that starts late. So a thread keeps its own copy
of the picture and a set of the tiles that are stale in the viewer. Tracing threads only copy into it. The thread
uses plain blocking calls and is never joined, since nothing can cancel a name lookup.

**On a farm** the client used to fetch only finished tiles. Now it also fetches unfinished ones, when the viewer
has caught up, and then rests nine times as long as that took.

`waterfront` at 960 x 540 x 12 on three workers, with a listener that throws the bytes away. The machine was
three times overloaded, so wall times (16 to 24 s) say nothing.

| | Workers' CPU seconds | Client's | Sent to the viewer |
|---|---|---|---|
| Without | 44.2, 47.4, 51.9 | 0.41, 0.38, 0.39 | |
| With `--display` | 43.6, 50.1 | 0.62, 0.66 | 100 MB, or ten whole pictures |

**Against `tevclient`.** Ferry first sent a tile's channels one after another. The protocol allows that, but tev's own client
interleaves them, and no tev was at hand to show that it reads both. Ferry now interleaves them too, so its packets can be
compared with that client's byte for byte.
