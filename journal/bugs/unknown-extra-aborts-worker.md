# A ray with an extra that no ray has aborted its worker

**Status:** fixed. **Kind:** crash. **Reproductions:** `./run fuzz 600`, in the fuzzers of records and of the wire.

**How it showed.** A ray says which of its extras it carries. One that named an extra beyond the last ended the worker with
`std::out_of_range`. It takes a message with a sound checksum, so a node with a bug or with bad memory.

**Found by.** The fuzzers.

**Cause.** The record's size was checked, but not the set of its extras.

**Fix.** The check of the size refuses such a set, so the ray is dropped with its message.

**Test.** `protocol.RayRecord.RefusesAnExtraThatNoRayHas`. The fuzzers' two inputs were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review read the record's other counts and sets, and found each checked before its use. It ran no fuzzer.
