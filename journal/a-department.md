# A department, in the load simulator

**Topic:** Testing. **Question:** Can forty artists share one farm? **Answer:** Their frames are simulated at the production shots' measured costs. **Key number:** -

**Decision:** a department is simulated on the real roles, with each shot reduced to its measured cost. **Date:** 2027-01-08. **Status:** in use.

## The question

Forty artists share 400 workers, on 20 shots of one set. Each asks for a working frame every five minutes, with finals beside them. Do nineteen working frames in twenty take at most 30 s, even if a machine is lost?

## The model

Each shot costs what one of the five [production shots](wide-runs.md#the-production-shots) took to render on 400 real cores, over 0.6, which is rendering's share of a real warm frame. So a working frame has 2,300 to 7,700 core-seconds,
and a final sixteen times that. Artists choose shots by Zipf's law. Two finals are always under way, each for one of the same artists, so the farm is never idle. No frame gains from kept hits.

**No path hops.** With hops, twelve seconds of 400 cores take [three minutes](load-simulator.md) to simulate. So this shows the leader's order, the homes, the keepers, stealing and a loss.
It does not show twenty views competing for replicas and pages, or the wait for [the longest paths](costly-paths.md), which made real working frames up to four times as long as their rendering.
