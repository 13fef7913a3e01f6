# After `--supersede` with another scene, the page's Cryptomatte keeps the old scene's names

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** the steps below.

**How it showed.** The page follows the new try, and goes on naming objects by the old one's list.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `job.js` makes `#objects` once, with `??=`, and keeps it when the job changes.

**Fix.** The names are those of the scene of the try that is shown, be it the previous one.

**Test.** `system.page_truth.Values.test_objects_have_the_names_of_the_new_try`.

**Cost.** One request for each flip between two scenes' Cryptomattes.

**Attempts to break it.** An independent tester reports: Through four tries of four scenes, with flips, a change of layer and a removal of the scene, each name was that of the try that was shown.
