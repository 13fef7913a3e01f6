# `refine` of a sequence ignored the options for its files

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/refine_of_a_sequence_drops_its_options`, `department/refine_of_a_sequence_ignores_its_file_options`.

**How it showed.** `ferry refine SEQUENCE --ocio-space ACES2065-1` exited 0, and the farm wrote Rec. 709. `--exr-parts`, `--exr-compression` and `--denoise-layers` were dropped too.

**Found by.** An independent tester of the operator's tools, and a lighting department's trial.

**Cause.** `Delivery::check_suits` named the one option to refuse, `--denoise`. The others came later.

**Fix.** It goes through the whole group of finishing options as the parser has it, so a new one is refused unless somebody allows it. `wait` and `refine` refuse them all when they write no file, but for `--denoise` of a sequence that is denoised.
That covers `refine JOB --detach` too. `submit` without `-o` refuses the `--ocio` options, which a job does not keep. `preview` always writes a file.

**Test.** `system.options_for_the_file.Finishing`, which takes its options from `--help`, and was seen to fail without the fix.

**Cost.** A script that gave these options to no effect must leave them out. A sequence still cannot be refined into another form.

**Attempts to break it.** An independent tester gave five options to `refine` and `wait` of a sequence, and four to commands on jobs that write no file. All 14 were refused, and `refine -o` and `submit --detach --exr-parts` were not.
