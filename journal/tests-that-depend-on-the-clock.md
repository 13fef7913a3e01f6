# The tests that depend on the clock

**Topic:** Testing. **Question:** Which tests can stop a landing by bad luck? **Answer:** Two did, and both are mended. Eleven others that were suspected did not fail. **Key number:** 384 of 384 runs passed, at loads of up to 129 on 32 cores

**Decision.** No limit, seed or workload was changed. **Date:** 2027-01-10. **Status:** in use.

## The two that failed

| Test | Cause | Now |
|---|---|---|
| `system.partial_cuts.Ports`, for which CI refused 26f60ecd | [A real bug](bugs/push-sometimes-waits-for-a-cut-off-worker.md) | Fixed. It failed in 4 of 32 runs, and now passed in 32 of 32 |
| `net.SocketBuffers.StalledPeers...` | The test never reached the bound that it was to check | 26f60ecd had [replaced it](weakened-checks.md) already. With `SendQueues::room` made to allow everything, the new test fails at 12.6 MB against its limit of 8.3 |

## The suspects

A review of 0452dc73 listed the tests that allow a fixed time for something, or sleep in place of an event. Each ran 32 times at 59048e82, ten at a time, beside several builds.

| Module | Tests |
|---|---|
| `test_partial_cuts` | The push above, the two parted racks, and the drain beside a leader that restarts |
| `test_work_without_the_store` | A frame is denoised |
| `test_skewed_clocks`, `test_s3_refusals`, `test_leftovers` | An image comes from S3, and an odd object is deleted |
| `test_doctor_foresight` | All five |
| `test_pilot` | A small frame gives its preview |
| `test_operators_slips` | The two that sleep for 3 s |
| `test_light_filters` | An edit reuses the hits with one of 30 seeds |

None failed. All 2,905 tests of 26f60ecd, with the first fix of the pings, also passed once at a load of 100 to 240.
