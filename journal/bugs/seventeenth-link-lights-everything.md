# Links after the sixteenth were dropped, and a link to a part was widened to its instance

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** Twenty props in a USD stage each had a light of their own. Four of those lights fell on everything, with a warning and exit 0.

**Cause.** A path carried one bit for each list, and had room for 16.

**Fix.** It carries the number of its object's class ([linking](../linking.md#thousands-of-lists)). A link past the limits, or one that
divides an instance or a mesh, is refused as `visibility`. One that names every part of an instance is exact, and is no error.

**Test.** `system.linking.ThousandsOfLists`, and `system.usd_visibility.Links`.
