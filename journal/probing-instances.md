# Probing an instance

**Topic:** Finding hits. **Question:** Must a ray enter every instance whose box it crosses? **Answer:** No: it is tested against the prototype's root first, in registers. **Key number:** 1.23 to 1.29 times as fast in a forest of nests

**Decision.** A ray is taken into an instance in registers, and gets a space only if it crosses a child of the prototype's root. A nest's inverse is worked out once for all its members.
**Date:** 2027-01-10. **Status:** in use.

## The problem

A ray of the production harbor's `grove` entered 21 instances, and in about six of ten it missed every child of the root. Each of those took three steps of the caster: one to store a whole space, one
to open the root, and one to leave. A member of a nest also inverted its nest's matrix again, and a cut prototype was looked up by a binary search. Together that was 49% of a path.

## Options

Each speed is a ratio of CPU times between programs that took turns on a busy Zen 4 EPYC, by the method of [cheaper-paths](cheaper-paths.md). The sums were equal.

| | `grove` | `instances` | `waterfront` | `cloud` |
|---|---|---|---|---|
| **The probe, for still and moving instances alike** | **1.29** | 1.03 | 1.005 | 1.25 |
| The same in four stages, each for all of a round's rays (8ea57fc1), over the row above | 0.94 | | | |

On a quiet Zen 3 the stages gave 0.91 and 0.93 in `grove`. The 1.25 of `cloud` did not come again there: all of that day's changes together gave it 1.04 and 1.08.

**The wrong guess** was that an entry waits on its own chain of conversions and divisions, which stages would overlap. It is some 330 instructions, and the stages added stores and loads to those.

## What is left

Probes are still 42% of `grove`, at about 90 ns each on the busy machine. The scene is wide, so every ray is fine, and a member's pose and the ray's start are both worked out in doubles before the probe.

- A first probe in floats, from the nest's own ray and with some slack, would spare a miss about 100 instructions, and add 50 to a pass. The estimate is 1.04 in `grove`, and nothing elsewhere.
- Eight probes side by side in lanes would need rays to wait for company, since `waterfront` has two in a round.
