# Names, folders and wheels were trusted too far

**Status:** fixed. **Kind:** security. **Reproductions:** the notes under "Hardening" in `security/findings.md`.

**How it showed.** A job's shot name could hold escapes, which `ferry status` sent to an operator's terminal. `install_wheels.sh`
ran a `venv.py` from the working folder, and installed wheels unchecked. A secure local farm's workers had folders that any user
could read. `examples/dailies.py` joined a scene's shot names to its output folder.

**Found by.** The independent reviewers of 50a9a74.

**Cause.** None of these was checked.

**Fix.** The leader refuses a control character in the name of a shot, an artist or a scene, and tables replace any that is left.
Python runs isolated, and pip requires the hashes in `wheels.txt`. A worker makes its folder for its owner alone, and `farm up
--secure` mends an older one. The example refuses a name that is not a file's.

**Test.** `system.hardening.Names`, `Folders` and `Scripts`. The first two were seen to fail without the fix.

**Cost.** A new pin needs its hashes. They are listed for x86-64 Linux and Python 3.11 to 3.14, and for 3.11 alone in the group
`cycles`.

**Attempts to break it.** An independent review installed the group `usd` into an empty folder, and its hashes were
accepted. The group `cycles` was not tried.
