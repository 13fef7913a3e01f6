# Ferry reversed the rotations that Blender exports correctly

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A texture under Vector Rotate, or under a Mapping of the type Texture or Vector, was turned the wrong way.

**Found by.** An independent tester of the importers and the renderer, on the real program.

**Cause.** Every `rotate3d` in Blender's file was reversed. Only those of a tangent, and of a Mapping of the type Point or Normal, are wrong.

**Fix.** Ferry tells them apart by the networks that Blender writes. The rule was drawn from 28 exports from Blender 4.5, and some from 5.0.

**Test.** `system.usd_blender.Rotations`, which was seen to fail without the fix.

**Cost.** It depends on the shapes of those networks and on the names of their nodes, which a later Blender may change.

**Attempts to break it.** An independent tester only read the change and its test, without Blender, and found no fault.
