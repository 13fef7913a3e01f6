# A still with no time did not blur its shot's keys

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With an open shutter, a keyed camera or light was sharp while the scene blurred. So the still was not frame 1 of its sequence.

**Found by.** An independent tester of the clients and the importers, as a lead.

**Cause.** It was taken at a frame long before every key, where nothing moves.

**Fix.** It is taken at the shot's first key. The values are the same there, and they have their motion.

**Test.** `system.usd_shots_in_motion.WithinTheShutter.test_a_still_with_no_time_is_the_frame_of_its_first_keys`.

**Cost.** Such stills change, as do the views of `ferry live`.

**Attempts to break it.** An independent tester reports: Five shots, with keyed shutters, seeds and negative frames, gave stills equal to the frame of their first key.
