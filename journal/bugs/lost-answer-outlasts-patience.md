# One lost answer held a command for 40 s, whatever its patience

**Status:** fixed. **Kind:** broken promise. **Reproductions:** the history checker's seed 51018, with `--faults lost-answers`.

**How it showed.** A connection was reset on the leader's side only. `ferry status --patience 3` then said nothing for 40 s before it asked
again. P64 allows the patience and half a minute.

**Found by.** The independent check of the promises, on a real farm.

**Cause.** The client had nothing more to send, so it never met the reset, and its probe kept passing on another connection. Each try had
40 s, and the first tries did not count against the patience. The Python client's last try could also take 40 s.

**Fix.** Every HTTP connection that Ferry opens sends a TCP keepalive after 2 s of silence. That meets the reset, and the request is repeated.
Keepalives that go unanswered end nothing for four minutes, so a slow or lossy path costs only time. In both clients, no try lasts more than
28 s past the call's patience. That covers an answer that a proxy has swallowed.

**Test.** `net.WebClientTest.NoticesThatTheServerHasForgottenItsConnection`, `client.FarmClient.GivesUpOnALeaderThatAnswersOnlyItsProbes`,
and `test_silence_ends_a_call_within_half_a_minute_of_its_patience` in `system.pipeline.Client`. All were seen to fail without their fixes.
`client.FarmClient.WaitsPastItsPatienceForALeaderThatIsOnlyLate` shows that a short patience does not cut a slow answer off. On a real farm,
with one answer reset by a firewall, `ferry status --patience 3` took 2 s, where it had taken 40.

**Cost.** Two small packets every 2 s on an idle connection. With a patience under 12 s, a late answer is waited for less than the 40 s
that it was.

**Attempts to break it.** The history checker's seed 51043, in which a `status` had taken 43 s, keeps the rule with the fix, and so does 51044.
