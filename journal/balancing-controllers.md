# Which balancing controllers pay

**Topic:** Balance. **Question:** Which balancing mechanisms pay? **Answer:** Each was switched off in turn, and three were deleted. **Key number:** Without assigned replicas `market` beside small jobs takes 13.9 s, not 7.8

**Decision.** Learned patches, the scattered order of tiles and foresight in buying replicas are deleted.
Assigned replicas, fading at a change of view, the leader's suggestions of victims, and speculation stay.
**Date:** 2027-01-05. **Status:** in use.

## The problem

Each controller had been added after one or two runs, and none had ever been taken out. This journal's own words for three of them
were "it can be a loss", "unproven" and "much of that is noise" ([balance.md](balance.md), [replicas.md](replicas.md)). Meanwhile
the flow control changed under them ([new-views.md](new-views.md)).

## Each one switched off

6270d1f selects them with an environment variable, and its `bench/try.py` ran this. The size is the small one: 16 workers of 192 MB
in memory cgroups, on 16 cores of a quiet machine, beside a second such farm. Each row starts from cold workers and renders, at
960 x 540: `waterfront` twice and `aerial` at 16 samples, `market` at 4, and then `market` at 6 with two small jobs of other views
beside it. There were three runs of each, and six of the old code, in turn. The last image had one checksum in all the runs of
6270d1f. The figures are seconds: the median, and the worst in brackets.

| | `waterfront` again | `aerial` | `market` | `market` beside small jobs | The crop beside it | The draft beside it |
|---|---|---|---|---|---|---|
| The old code (18e6436) | 6.1 (6.8) | 7.9 (9.1) | 9.3 (9.8) | 9.6 (10.0) | 1.5 (1.6) | 2.4 (2.8) |
| The new code, with every controller | 6.7 (7.0) | 7.5 (8.1) | 8.2 (9.1) | 8.7 (9.0) | 1.5 (1.5) | 2.8 (2.9) |
| Without learned patches | 6.3 (6.7) | 6.8 (7.8) | 7.9 (8.0) | 8.2 (9.0) | 1.5 (1.7) | 2.7 (3.0) |
| **And without the scattered order** | 6.1 (6.6) | 7.4 (7.4) | 7.4 (7.6) | 7.8 (8.1) | 1.5 (1.5) | 2.5 (2.6) |
| That, without assigned replicas | 6.4 (6.8) | 7.4 (8.1) | 9.7 (9.8) | 13.9 (14.1) | 1.8 (2.4) | 2.8 (3.1) |
| That, without fading at a change of view | 6.3 (6.5) | 7.9 (7.9) | 13.9 (14.4) | 10.9 (11.3) | 2.0 (2.3) | 3.1 (3.8) |
| That, with random victims for the leader's | 5.6 (6.2) | 6.6 (7.2) | 7.7 (8.2) | 7.9 (8.8) | 1.5 (1.7) | 2.8 (2.9) |
| That, buying at the full price | 6.3 (6.7) | 7.4 (7.4) | 8.4 (9.6) | 7.5 (8.9) | 1.4 (1.5) | 2.6 (3.0) |
| That, with `--replicas 2%` | 6.6 (6.7) | 7.7 (7.8) | 9.8 (10.0) | 9.1 (9.8) | 1.4 (1.4) | 2.6 (3.1) |

The cold `waterfront` is left out, because whatever ran first in a round was about 2 s slower. The new code copied 2.0 GB in a
row's frames against the old code's 0.86, and its fullest worker had 163 MB against 152.

- **Learned patches** (deleted in 213a365) gained nothing here, and patches of exactly equal cost gained at most 3% in the model of
  400 workers. They also did harm: to deal again in mid-frame threw away the units that were open, which was 7 to 17% of a cold
  frame in the load simulator once homes ran further ahead. The costs of tiles in every report, and the count of rays in every
  result, went with them.
- **The scattered order** (deleted in 213a365) made no difference here or in the model.
- **Foresight** (deleted in cd46bf5) was no better than a constant price in the model ([new-views.md](new-views.md)).
- **Assigned replicas**, which older entries call deputies, pay wherever a view needs more than a worker can hold.
- **Fading at a change of view** pays more than was known: without it `market` after other views takes nearly twice as long. It is
  switched off here together with counting the later jobs' rays an eighth.
- **The leader's suggestions of victims** are not shown to pay: among 16 workers, and in the model of 400, random victims did as well.
  They stay for a case that neither covers, a crop of a few tiles on a big farm, where a thief that asks at random would need about a
  hundred tries to find a keeper. That case was not measured.
- **Speculation** was not switched off. It is not there for speed: it is the only rule that recovers a piece which a thief has lost
  (`spec/pieces.pml` does not finish without it).
