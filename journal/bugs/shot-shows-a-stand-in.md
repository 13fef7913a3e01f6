# A stand-in for an unseen shape reaches the picture

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** A card with a toon shader and `arnold:visibility = 0` was drawn grey when a shot set it `visible`. The command exited 0, and its warning said that no ray saw the card.
The same happened with no shot, when one instance of a point instancer overruled the mask of a hidden group. No release has either fault.

**Found by.** An independent tester of [the fix for unseen shapes](unseen-shapes-are-refused.md).

**Cause.** That fix made such a shape's refusals into warnings, and the scene kept no trace of them. An instancer's prototypes were judged by the mask from above, before each instance's own was known.

**Fix.** The scene's own shot records the kinds that were waived, and laying a shot that shows a hidden object is refused with those kinds. Reading the stage with `--allow` records them as allowed instead.
An instancer's prototypes count as seen if any instance is.

**Test.** `system.usd_stand_ins`. Three of its tests were seen to fail without the fix.

**Cost.** The scene does not record which hidden shapes are stand-ins, so showing a sound one of the same stage needs `--allow` too. A hidden shape that was left out, such as a NURBS patch, is no object, so a wildcard does not find it.

**Attempts to break it.** An independent tester hid the stand-in with Arnold's, Karma's and RenderMan's attributes, in an instance, and by time samples, and showed it by `?`, an escape, keys and `replaces`. Each was refused, as was a material that a hidden and a seen shape share. `visible_to_camera` alone left it hidden.
