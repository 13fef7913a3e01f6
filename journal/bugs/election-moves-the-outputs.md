# An election moved the outputs

**Status:** fixed. **Kind:** lost data. **Reproductions:** `operator/election_moves_the_outputs`.

**How it showed.** The standby had another `--outputs`. After an election, `wait` exited 0 with 27 of 30 files in the other folder. The doctor had found nothing.

**Found by.** The tester of the operator's tools. It was listed as left to do.

**Cause.** Each leader used its own option.

**Fix.** The farm records its outputs, and moves them only when its coordinators agree (`outputs_choice.h`). The doctor names a coordinator that has another place.

**Test.** `system.last_writer.Location`.

**Cost.** Leaving out `--outputs` no longer turns them off.
