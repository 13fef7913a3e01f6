# A simulated frame on workers of 2 MB or less can outlast the simulator's limit

**Status:** open. **Kind:** slowness. **Reproductions:** `ferry_simulator --faults none --memory 512KB --seed 101`, and about one random seed in 200 with `--store`.

**How it showed.** The job was still advancing when its time ran out. Three seeds of 140 did so at 102263c7 too. A real worker has at least 48 MB.

**Cause.** In the one seed that was traced, a home's memory let out 13 paths at a time, and a simulated turn costs the same however few rays it has. The limit may be what is wrong. It has not been changed.

**Seed 1235, which CI runs, is at the edge.** Its limit is 1,067 s. Small changes to the roles moved it between 815 and 1,134 s, and of nine rules for [shedding](shedding-keeps-its-window.md) that were tried, about half passed.
The rule in use was chosen among those, so its pass is weak evidence. The limit counts no shadow rays: it allows for 60,000 rays, where one process casts 95,000.
