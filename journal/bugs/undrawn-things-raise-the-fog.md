# What was not drawn raised the fog's top

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `break-pictures/undrawn_things_raise_the_fog`.

**How it showed.** With fog of no `height`, a frame went dark for a light or a hidden prim in a moving instance, a prop that is parked far off, or a loose `extent`.

**Found by.** An independent tester of the importers' fixes.

**Cause.** The roster took USD's bounds, without visibility, at the stage's first frame.

**Fix.** `shot/first_boxes.py` bounds only shapes that show, by their own points and sizes, at the first time at which they are visible.

**Test.** `system.usd_bystanders.Fog`.

**Cost.** Each animated mesh's points are read at that time too. A volume still goes by its `extent`, and the parts of an instance are posed without regard to when the instance shows.

**Attempts to break it.** An independent tester reports: A guide, a camera, an inactive mesh, masked instances and empty points 500 units up changed nothing; an empty volume with an `extent` still blackens the frame, as its Cost says.
