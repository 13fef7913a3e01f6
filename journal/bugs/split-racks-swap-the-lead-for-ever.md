# Two racks that cannot reach each other swap the lead for as long as that lasts

**Status:** open. **Kind:** other broken promise. **Reproductions:** `promises/split_racks_swap_the_lead_for_ever`.

**How it showed.** Each has a coordinator and three workers, and both reach etcd. There were 11 elections in 70 s, and a frame of 2 s took 7 to 10 s. No loss was shown. Stopping one coordinator ends it.

**Found by.** An independent tester of the core under clocks, cuts and hung disks.

**Cause.** From reading the code: `Election::has_many_orphans` claims once the orphans are over half of the workers that the leader still hears, so each side always outbids the other.

**Fix.** None has been tried.

**Test.** `system.partial_cuts.Elections.test_one_of_two_racks_that_are_parted_keeps_the_lead`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.
