# The build and the bundle

**Topic:** Clients and operations. **Question:** How does Ferry run with nothing installed? **Answer:** A static launcher starts the bundled loader. **Key number:** -

**Decision.** The bundle is a folder with Ferry's libraries and their loader, which a static launcher starts. It runs on a machine
with nothing installed.
**Date:** 2027-01-04. **Status:** in use.

## Compiling commands

CLI11 is all headers, and every command's file pays for it. CPU seconds of user time to compile
`diff_command.cpp` with gcc 12:

| | Plain | Precompiled header |
|---|---|---|
| -O3 | 11.6 | 11.1 |
| -O1 | 7.2 | 5.9 |

The guess was that parsing is the cost and a precompiled header the cure. Most of it is generating
code. The header itself takes 6 s to make, before any command can start. So `cli` is built at -O1,
without one, and heavy loops belong in lower layers.

## A bundle that needs nothing

A dynamic program names its loader by an absolute path, so `$ORIGIN` finds libraries but cannot find
a loader, and a wrapper script needs a shell. Debian ships TBB and etcd only in dynamic form. So the
bundle's `ferry` and `etcd` are one small static launcher that starts the bundled loader on the real
program. It finds itself by `AT_EXECFN`, which needs no /proc.

Under that loader /proc/self/exe is the loader, so Ferry starts itself through `own_program()`.
`tests/system/ops/test_bundle.py` runs `ferry doctor` in a root that holds only the bundle. There etcd
serves too, given numeric addresses: its default, `localhost`, fails without /etc/hosts.

## Interruptions

A signal handler may not remove a folder, and other threads go on writing into it. So the handler
wakes a thread, which renames each draft out of the writers' way, removes it, and then dies of the
signal. Signals are handled rather than blocked or ignored, as children would inherit those states.
SIGKILL and a crash still leave a hidden `.NAME.PID-N.draft`.

## Lint

clang-tidy runs a list of checks rather than whole families. Two were tried and dropped, because all
that they found was meant: `bugprone-incorrect-roundings` (adding a half to what is never negative)
and `bugprone-suspicious-memory-comparison` (floats compared as bits). The check for libm calls reads
the libraries' symbols, not the source, and its first run found a `powf` inside stb_image.

On 33,000 lines (68c71f4), clang-tidy took 83 s with 16 jobs. All of `.ci/run` took 36 CPU minutes
with a partly warm ccache, in a minimal Debian 12 that held only what `./run` had installed.
