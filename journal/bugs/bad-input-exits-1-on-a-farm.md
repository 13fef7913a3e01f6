# Bad input that only a worker found gave exit 1

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** A surface that glowed at 1e18 made `ferry render` exit with 2, and `ferry submit` with 1. A queue that retries failures would try it again.

**Found by.** An independent reviewer, in an attempt to break [another fix](film-cuts-baked-emitters.md).

**Cause.** A job's failure had a reason, but did not say whose fault it was.

**Fix.** A worker marks a failure as `bad_input` if the shot cannot be built, or if tracing refuses it. The job's record keeps that. The commands that wait for the job
then exit with 2, and Python raises `BadInput`.

**Test.** `test_light_limits.TooMuchLightOnAFarm`, which was seen to fail without the fix. It asks again under a new leader.

**Cost.** A new field in a worker's report, a job's record and `JobInfo`. A job that failed under an older version still gives exit 1.

**Attempts to break it.** An independent review gave a farm a lamp and a sky that are too bright, alone and as one frame of three. `submit`, a retry by its key, `wait`, `preview`,
`verify` and Python all gave what `ferry render` does, also after the whole farm was restarted. With all of one worker's blobs deleted, cut or garbled, a sound job was never blamed,
and had the right bits. A texture that was malformed when it was pushed still gave exit 1. It gives 2 now (`findings.Findings.AJobFailsIfItsTexturesPagesWereWrongWhenPushed`,
which was seen to fail without that). `ferry wait --help` still said that every failure exits 1, and is corrected.
