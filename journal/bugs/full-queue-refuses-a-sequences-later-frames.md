# A full queue refused the later frames of a sequence

**Status:** fixed. **Kind:** hang. **Reproductions:** `ferry_simulator --seed 5 --sequences` at 43927790, and the test below.

**How it showed.** A farm with one place in its queue lost six workers, and with them a frame's image. That frame's job paused in the only place. Its client had sent 5 of 18 frames, and was refused for ever after, so it never heard why the sequence had stopped.

**Found by.** The simulator, once other changes had moved its timing.

**Cause.** Only a new sequence was meant to need a place in the queue. But the code that stores a shot, which jobs and sequences share, asked for a place again for every later frame.

**Fix.** A sequence's later frames need no place until they become jobs. The sequences' own limits still bound what they keep.

The seed then still failed, because the farm rightly waits for the lost image, and the simulated lighter only knew how to push a lost scene again. It now also uploads a lost image, but only one that no disk has. The seed, the faults and the limits are unchanged.

**Test.** `FarmWithOnePlace.TakesTheRestOfASequenceWhoseFirstFrameFillsTheQueue`, which fails without the fix.

**Cost.** None.

**Attempts to break it.** A tester who wrote neither change ran these on local farms, once each.

- **The lighter's uploads** loosen no check: they send only an image that no disk has, and every file must still be exact. But they are not what a real submit does.
  With both holders of a sky destroyed, the same command without its key finished the sequence, exactly. With its key it sent nothing, and with one place in the queue, as in seed 5, it was refused.
  So the lighter steps over [a real fault](repeated-sequence-sends-no-lost-image.md), which now has its own test.
- **Room.** With `--queue 4`, one artist sent 50,000 slow frames of a pan. They took 82 KB of etcd, 52 KB of the disks and 15 MB of the leader's memory. That artist held 2 places, four more sequences of theirs were refused, and another artist's job ran at once.
  An animated source stopped at 512 waiting scenes, with 711 KB of etcd, 4 MB of the disks and 13 MB of memory. Another artist's job and sequence then ran at once.
  The limits of 64 MB in etcd and of half the free disk were read in `SequenceBoard::check_room_for`, which every reel still passes, but were not reached.
- **Fit.** The check that was dropped also refused a later frame whose images do not fit in a worker. At 1cbbb82f [such a frame waits for ever](later-frame-that-cannot-fit-waits-for-ever.md).
- **Seeds.** Of 100 seeds of `--sequences` from 7710001, and 40 with `--store` from 7720001, [one failed](../simulator.md#two-seeds-that-fail-by-the-simulated-users-fault).
