# A shorter build, and a shorter CI run

**Topic:** Testing. **Question:** How can a clean build and CI take less time, with nothing less checked? **Answer:** The sources of a folder compile as one unit, and CI's builds run beside the tests that wait. **Key number:** `ferry` builds in 44 CPU minutes, from 84

**Decision.** Up to ten sources of one folder compile as one unit, but for the code that runs for every ray. CI does the work that keeps no time at idle priority, beside the tests.
**Date:** 2027-01-10. **Status:** in use.

## The problem

A clean build of `ferry` took about 90 CPU minutes, where the README said half an hour, and CI took 38 minutes. Most of a source's time went into parsing the same headers and protobuf's classes.
CI compiled the sources four times, and began the two sanitizers' builds only after the tests, which mostly wait.

## The options

| Option | Why it won or lost |
|---|---|
| A precompiled header | A review measured three folders at 74, 56 and 47 CPU seconds. With such a header they took 53, 48 and 37, and as one unit 32, 31 and 20. |
| CMake's `UNITY_BUILD` | It writes absolute paths into its units, so two clones would not share a compiler cache. |
| **Units that `cmake/layers.cmake` writes** | They have relative paths. About 45 local names had to be renamed. |
| Units for the kernel too | Not built. A change to one file could then change the inlining in another, and move the guards' counts. |
| **`-O2` for the coordinator and the simulator, and `-O1` for the tests of roles** | It was not timed apart from the units. |

## The figures

Both commits were built from nothing by turns, three times, with no compiler cache, on 32 cores that ran nothing else. The figures are user and system time. The host was busier during the second pair.

| | 98a71f27 | 903a5a28 | Ratio of the medians |
|---|---|---|---|
| `ferry`, CPU minutes | 84.1, 94.7, 82.2 | 43.6, 46.7, 42.7 | 0.52 |
| The tests and benchmarks besides, CPU minutes | 57.2, 68.5, 61.6 | 33.7, 41.2, 35.6 | 0.58 |
| `ferry`, seconds on the clock | 167, 193, 162 | 108, 120, 104 | 0.65 |
| `leader_bench 300 200 8`, CPU seconds | 38.7, 41.5, 38.9 | 37.1, 43.3, 41.8 | 1.08 |

The leader's ranges overlap, and the later commit has other changes to the leader, so these runs do not settle what `-O2` costs. Its longest callback was 38 to 45 ms before, and 39 to 43 ms after.
An edit of one file now compiles its whole unit, which takes about 30 s in place of 10.

## CI

`.ci/run` starts the sanitizers' builds, clang-tidy and the planted bugs at idle priority, beside the tests. The tests that take more than two processors start first. In a fresh folder they used to start last,
since a narrower test took every processor that came free, and the longest of them then ended long after all the others.

The whole of `.ci/run` took 61 minutes at 0452dc73, where the guards and the sanitized tests waited for the other tests. They now run beside them, and so do several planted bugs at once. Nothing less is checked.
These figures are of one run on 32 cores, with a partly warm compiler cache, and with other work on the machine for its first 15 minutes.

| Part | CPU minutes | Passed or ended after |
|---|---|---|
| The build of `ferry`, and the quick lints | 28 | 3 min |
| The guards | 6 | 10 min |
| clang-tidy, and the check of units | 85 | 24 min |
| The planted bugs | 37 | 25 min |
| The sanitizers' builds | 101 | 26 min |
| The 3,022 tests, which ran for 22 minutes, and their build | 382 | 28 min |

That is about 640 CPU minutes before the sanitized tests, which start last, and an empty cache adds about 100. So 30 minutes is near what 32 cores allow, and a run from nothing has not been shown to meet it.
At 01075757, with a warm cache on a quiet machine, all of it passed in 23 minutes. The tests took 451 CPU minutes then, and the sanitized tests 94.
What is left to gain is in the tests, clang-tidy and the sanitizers' builds.

## What went wrong

- Two classes were both named `ferry::Spread`. That was undefined behaviour before, and the units brought it to light.
- **A local name can hide another without any error.** A local `has_keys` in one source hid `ferry::has_keys` from a later source of its unit, and the page of `ferry live` then dropped a value's keys.
  A scan had listed that pair, and it was wrongly judged to be a harmless overload. A test caught it before any release. The lint's check `units` now refuses a source that uses another source's local name.
- Clang warns of a local constant that shadows one of another source, where gcc does not. So a change that only gcc has compiled can still fail CI.
