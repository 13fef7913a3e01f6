# Leads on time and memory

**Topic:** The control plane and faults. **Question:** Does every command end within its memory? **Answer:** Three more leads were bugs. **Key number:** -

**Decision.** Three of these leads were bugs, and are fixed. **Date:** 2027-01-09. **Status:** done.

The reviewers of d44ac740 left some suspicions that they had no time to follow.

| Lead | What came of it |
|---|---|
| `generate` finds no room on workers of 128 MB | [A bug](bugs/generate-starves-beside-frames.md) |
| `divide_once` understates what one lane needs | [A bug](bugs/least-memory-cannot-sort.md): a false refusal. No limit was passed: 3 million triangles peaked at 21 MB of 40, and 24 of 48 |
| `--frames` with 5,000 repeated ranges | [A bug](bugs/repeated-frames-parse-slowly.md) |
| A drain waits for an abandoned push | [Fixed earlier](bugs/abandoned-push-blocks-drain.md) |
| A push expires no old jobs | No longer so, by the code: a refused push asks for room, and `RetentionTest.OldImagesMakeWayForAPushButOnlyIfThatHelps` tests it |
| A drain waits on full disks | By the code, jobs past their time that hold it up are expired. For the rest it must wait, or leave promised data with one copy. It was not run again |
| 1,024 faces at a point of a subdivision surface | It ends. Two such cones took 46 s of CPU time for 5.0 million triangles, and with 300 faces 5.6 s for 1.1 million, in the same memory |
| etcd's heap grows | It nearly levels off with its last 10,000 transactions. Under changes of priority a member had 38 MB after 1,600, 66 MB after 9,900, and from 64 to 75 MB up to 28,900. No longer run was made |
| 100 workers copied 1.7 GB of replicas of 689 MB | That is 17 MB each, within their caps. Whether it pays is a question of speed, and was not followed |
| Faults under load, and the farm's own limits | Not run |
