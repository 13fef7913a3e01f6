# Any artist could replace another's finals, or hold up their sequence

**Status:** fixed. **Kind:** security. **Reproductions:** `operator/artist_replaces_anothers_finals` and `operator/anothers_paused_sequence_blocks_an_artist`.

**How it showed.** On a farm with tokens, Bob's draft replaced Ann's final. And Ann's sequence waited behind Bob's paused one, and told her to cancel it, which she may not.

**Found by.** The tester of the operator's tools. The first was a caveat of the manual.

**Cause.** A file had no owner.

**Fix.** The hallmark names the artist ([the decision](../one-last-writer.md)). An artist's submit or refinement exits 2 if a path has another's file, or is one that another's sequence has yet to write. Each write checks again.
The second script expects that submit to be accepted, so it no longer sets up.

**Test.** `system.output_access.Owners`. An older test had an artist send frames to the path of an operator's file, and now gives her a path of her own.

**Cost.** Files from before this release have no owner, so only an operator may replace them.

**Attempts to break it.** Another artist was refused at nine odd paths in SeaweedFS. But a tester had Bob name the deep files of Ann's unfinished sequence, whose frames then failed (`fixes2/anothers_deep_file_is_not_reserved`). The deep names of both sequences now count, whether or not a shot asks for them.
