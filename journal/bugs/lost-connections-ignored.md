# A connection that USD could not follow was dropped in silence

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** An input had its default if its node was missing, or if that node did not declare the output. A real surface that was missing gave way to the preview, and
RenderMan's old `ri:bxdf` terminal to `displayColor`. The other way about, a material that subsets had left with no faces was refused, and so was noise that was scaled by zero.

**Cause.** `GetValueProducingAttributes` returns nothing for such a connection, just as it does for none. A mesh's materials were read before its faces.

**Fix.** An undeclared output is followed, and a missing node is refused. Only the materials of parts that have faces are read.

**Test.** `system.usd_connections`.
