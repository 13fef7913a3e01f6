# A deep stack of panes took a worker over its memory cap

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** Under 1,500 panes in fog, a worker with a cap of 48 MB reached 64 MB.

**Found by.** An independent reviewer, in an attempt to break [another fix](clamp-dims-view-through-panes.md).

**Cause.** A turn's outbox kept 12 bytes for every landing, even for one that handed all its credit on. Since
[panes use no bounces](clamp-dims-view-through-panes.md), a path may have thousands of those in one turn.

**Fix.** A credit of zero takes no entry. The same frame now peaks at 40 MB.

**Test.** `worker.TraceOutbox.DoesNotGrowWithLandingsThatSendNothingHome`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review rendered 1,500 panes that were textured, glowing or in fog, with a clamp, on two workers of 48 MB. They peaked at 33 MB,
and the bits were those of `ferry render`.
