# A simulated frame on workers of 2 MB or less can outlast the simulator's limit

**Status:** open. **Kind:** slowness. **Reproductions:** `ferry_simulator --faults none --memory 512KB --seed 101`, and about one random seed in 200 with `--store`.

**How it showed.** The job was still advancing when its time ran out. Three seeds of 140 did so at 102263c7 too. A real worker has at least 48 MB.

**Cause.** In the one seed that was traced, a home's memory let out 13 paths at a time, and a simulated turn costs the same however few rays it has. The limit may be what is wrong. It has not been changed.
