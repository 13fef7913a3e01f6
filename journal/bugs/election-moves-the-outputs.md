# An election moved the outputs

**Status:** fixed. **Kind:** lost data. **Reproductions:** `operator/election_moves_the_outputs`.

**How it showed.** The standby had another `--outputs`. After an election, `wait` exited 0 with 27 of 30 files in the other folder. The doctor had found nothing.

**Found by.** The tester of the operator's tools. It was listed as left to do.

**Cause.** Each leader used its own option.

**Fix.** The farm records its outputs, and moves them only when its coordinators agree (`outputs_choice.h`). The doctor names a coordinator that has another place.

**Test.** `system.last_writer.Location`.

**Cost.** Leaving out `--outputs` no longer turns them off.

**Attempts to break it.** A tester found two cases, in `fixes2/gone_coordinators_vote_on_the_outputs`.

- A wrong standby that came back under a new name was seconded by its former self. A second coordinator now counts only once its announcement has been seen to change. `Location.test_only_a_coordinator_that_runs_can_second_a_move` shows it.
- One coordinator under a new name, in place of all the old ones, does not move the outputs. That stays, and the manual now says so. The farm cannot tell that coordinator from a wrong standby whose peers are down, which is this very bug.
  The leader's log and the doctor say so, `status` shows the place in use, and starting a second coordinator moves it.
