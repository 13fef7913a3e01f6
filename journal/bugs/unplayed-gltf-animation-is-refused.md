# A glTF animation that was left out was refused as `motion`

**Status:** fixed. **Kind:** false refusal. **Reproductions:** its test.

**How it showed.** A file's second action had a `STEP` key within the shutter, and the frame was refused, though only the first action played.

**Found by.** An independent tester of scenes.

**Cause.** An animation was left out only after its channels had been read and reported.

**Fix.** That is decided first.

**Test.** `GltfUnread.AnAnimationThatIsLeftOutIsNoReasonToRefuse`.

**Cost.** The targets of each later animation are parsed twice.

**Attempts to break it.** An independent tester reports: A STEP that clashes by a pointer was left out with no refusal, and was refused once --animation chose it.
