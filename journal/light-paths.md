# Light path expressions

**Topic:** Clients and operations. **Question:** How does a ray that stands for several lobes follow a light path expression? **Answer:** Two states for each channel, and chance after the first division. **Key number:** Every partition adds up to an unchanged beauty

**Decision.** One automaton for all a shot's expressions. A ray carries two states for each colour channel, and the share of its light that is in the first. The three passes are expressions too.
**Date:** 2027-01-08. **Status:** in use.

**Problem.** A compositor grades direct, indirect and transmitted light for each light group, and USD's render variables ask for them as expressions. Ferry knew five, by pattern, and refused the rest.
Other renderers choose one lobe at each bounce, so a ray has one state. In Ferry all the rough lobes weigh a ray together, and asking for a layer must change no bit of the beauty ([passes](passes.md)).

**Options.** Only the last was built.

| | |
|---|---|
| Choose one lobe for the ray | The beauty changes, and has more noise. |
| A weight for every state | Exact, but up to 128 colours in a ray. |
| Keep the ray, and draw its label by chance | One byte. But `diffuse` and `specular`, which had no noise of their own, would get some. One label for three channels is wrong under a coloured base. |
| Divide at the first surface that has both kinds of lobe, and draw by chance after that | Twelve bytes in memory, against six for the passes, and usually eight on the wire. Each channel compares one random number with its own share, so colours are right and every partition is exact. |

**The automaton.** Each expression is its Glushkov automaton, in one 64-bit word. A state is the set of places at which the path is expected next, which merges enough that no minimising is needed.
The product is built an expression at a time, so the one that passes the limit can be named. Labels are numbered from the expressions and not from the lights, because a [trail](trails.md) keeps rays from one lighting to the next.

**Panes.** A shadow ray sees through a pane, and so does the ray that competes with it. To count the pane for one and not the other would put the two halves of one light in two layers. Neither counts it.

**What the passes kept.** Their sums have the same order and bits, so stored images need no migration. One thing changed: what the camera sees through a light that is not opaque was all `specular`, and is now divided as it is without the light.
