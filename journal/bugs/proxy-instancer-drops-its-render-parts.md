# A point instancer that is a proxy dropped the parts that are for rendering

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Parts of its prototypes whose own purpose is `render` were missing, with no word. Under an Xform or a native instance that is a proxy, they are drawn.

**Found by.** An independent tester of the clients and the importers, as a lead.

**Cause.** The walk passed by an instancer that was not drawn itself, and does not go under one.

**Fix.** It is read if a prim of its prototypes has a purpose of its own that is drawn. Any other may still lack its prototypes. No other renderer was compared.

**Test.** `system.usd_loose_ends.LooseEnds.test_a_point_instancer_that_is_a_proxy_draws_the_parts_that_are_for_rendering`.

**Cost.** The payloads of such an instancer's prototypes are loaded, as those under any other proxy are.

**Attempts to break it.** None yet by anyone but its author.
