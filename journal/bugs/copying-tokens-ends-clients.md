# Copying `tokens` to a coordinator ended other artists' commands

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** While ten clients waited for a job, the file was copied over with `cp`, unchanged. Within 50 copies one of them exited 2, with "the token is missing, unknown or revoked".

**Found by.** An independent tester of the operator's tools, on the real programs.

**Cause.** `cp` empties a file and then writes it. A request that came between the two found no tokens, and a client takes that refusal as final.

**Fix.** For two seconds after a token has vanished without being revoked, it is answered with 503, so that its client asks again. It gives no access meanwhile.

**Test.** `coordinator.TokenCache.DoesNotTakeAFileThatIsBeingCopiedForARefusal`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester reran the original script, which passed, and copied the file 1,478 times during pushes, submits, drains and a
revocation. No such command failed. `ferry doctor` asks only once, so at the instant of a copy it can say that a coordinator does not answer.
