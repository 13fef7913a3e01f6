# The API's description, the Python client, and completion

**Topic:** Clients and operations. **Question:** How do the API's description and clients stay true? **Answer:** OpenAPI is generated, and completion asks the program. **Key number:** -

**Decision.** The OpenAPI description is generated from the routes, and shell completion asks the program, so neither can go stale.
**Date:** 2027-01-04. **Status:** in use.

These were chosen by argument. Nothing here was measured against its alternative.

**OpenAPI is generated.** A document written by hand could be checked for its routes, but not cheaply for its
fields. `tools/openapi.cpp` links the real table of routes, and reads the comments of the `.proto` files from protoc's
descriptors, which the generated C++ drops. The result is committed so that it can be read without a build, and a test
fails when it is stale. Two things in it are not derived: the pages that are not routes, and which refusals a route can
meet, which is guessed from its fields and errs toward more. So another test asks every route of a secured farm, under
each role, and holds the answers to schemas that allow no unlisted field.

Debian 12 has OpenAPI's schema up to 3.0 only. The document says 3.1, uses nothing that 3.0's schema refuses, and is
checked against that.

**The client runs `ferry wait` for an image.** Developing tiles in Python would be a second copy of code that must be
exact to the bit. Fetching the web page's bands would mean joining EXR files with the standard library alone. The
package that installs the client installs `ferry` too.

**Its timeouts double.** `ferry` tells a frozen leader from a slow one by probing on a second connection, which takes a
thread. Since every request may be repeated, the Python client just gives each coordinator 2 s, then 4, up to 40. The
price is that a slow request may be sent up to five times too many.

**It does not sleep for all of `Retry-After`.** The first version did, and gave up at once if that was past its
deadline. But the figure is an estimate of when jobs will end, and a cancel makes room at any time. It now asks again
within a minute.

**Completion asks the program at each Tab.** The other way is to print the whole tree of commands in each shell's own
language: three generators, and scripts that go stale at an upgrade. Here the logic is one function with unit tests, and
each shell has under twenty lines. An option's choices are read from the type name that `--help` shows. Nothing asks the
farm, so a Tab cannot hang on an election; the names of jobs and scenes are therefore not completed.

## The OpenCue trial

The example ran with OpenCue 1.37's PyOutline and PyCue, and with the frame runner of its host daemon, RQD. A stand-in for Cuebot, made from OpenCue's gRPC stubs, took the job and handed its frames to RQD.
Three frames came out identical to `ferry render`'s, and a frame that was run again made no second job. The tests need no OpenCue: they run the task on a real Ferry farm, with the `CUE_` variables.
