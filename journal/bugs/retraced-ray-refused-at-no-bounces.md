# With no bounces, a farm refused shadow rays that went through panes

**Status:** fixed. **Kind:** failed job. **Reproductions:** its test.

**How it showed.** A job with `"bounces": 0`, hair or a volume, and thin glass failed: "a ray has bounced too often". One process rendered it.

**Found by.** The random scenes, on a farm.

**Cause.** A retraced shadow ray counts as having bounced once. A worker checked that against `bounces`, which no longer bounds who casts shadow rays.

**Fix.** A retraced ray never scatters, so its depth is not checked.

**Test.** `system.usd_volumes.OnAFarm`, which was seen to fail without the fix.
