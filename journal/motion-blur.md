# Whatever moves has evenly spaced keys

**Decision.** A ray's time is a pure function of its key. Whatever moves has keys at evenly spaced times over the baked shutter, which one
rounded formula blends. A tree of moving things has boxes that move with them.
**Date:** 2027-01-08. **Status:** in use.
