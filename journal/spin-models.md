# How the protocol is modelled

**Topic:** Testing. **Question:** Is every order of events safe? **Answer:** Small Spin models are searched exhaustively. **Key number:** 3.0 M states in the largest

**Decision.** The steps on which the promises rest have small Spin models, which are searched exhaustively.
**Date:** 2027-01-04. **Status:** in use.

**Problem.** The simulator tries some orders of events. For the few steps on which the promises rest we
want all of them, in CI, within a minute and 4 GB.

**Shape.** Three models, each taking as given what another shows, and not one: the film alone has three
million states. A single model was not tried.

**What made them small enough.** First versions were stopped unfinished after 10 to 12 s.

| Model | First version | Change | Now |
|---|---|---|---|
| attempts | Over 1.4 M states with 2 faults; over 0.95 M with one path a unit | Tickets counted upward, so histories that differed only in their numbers were different states. Now a ticket is used again once no trace of it is left, and there are three. | 0.23 M, with 3 faults |
| leadership | Over 5.7 M with 2 faults | A transaction and the answer to its client became one step. That only makes the properties harder to keep. | 0.34 M |
| film | Over 2.9 M | Plans lost the fields that change nothing a worker does. | 3.0 M |

"Ends up finished for good" (`<> []`) doubled each search. "Is finished at some time after the last
fault" says what we promise, and does not.

**What they found.** Nothing in the code. One cycle in `film` was the model's own: it let a state be sent
to the second keeper again and again. Reading the code beside them did find two stalls that they leave out,
since both need a fault that never ends: a leader cut off from etcd kept its workers, and one cut off from
the workers kept its term.
