# A command could crash as it exited, after it had succeeded

**Status:** fixed. **Kind:** crash. **Reproductions:** none; it was seen once in over 3,000 commands on a loaded machine.

**How it showed.** `ferry push` printed its last line, and died of SIGSEGV.

**Found by.** An independent tester of the clients and connectors, on the real programs.

**Cause.** The kernel's log gave an instruction of `pthread_detach`, which reads a thread's descriptor just after it has let that thread free it. At that stage only oneTBB's
destructor calls it. The crash could not be repeated, so this cause was inferred and not shown.

**Fix.** A command flushes its output and leaves without running the libraries' destructors, as the nodes do.

**Test.** `test_no_destructor_of_a_library_runs_as_a_command_ends` of `system.program`, which was seen to fail without the fix. It shows that the path is gone, and not the crash.

**Cost.** None.

**Attempts to break it.** An independent tester ran 16 commands that succeed or fail, with USD, the denoiser and a farm, and found no draft, scratch file or process left.
A full or closed standard output still gives exit 1, and no static object of Ferry's has work to do at exit. The crash itself was not sought.
