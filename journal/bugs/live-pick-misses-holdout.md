# A click on a holdout in `ferry live` found "the sky"

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** A click on an object with `"holdout": true` named the sky, and Aim, Highlight and a double click did nothing there.

**Found by.** Clicking on objects with each key of visibility.

**Cause.** A click is a job of one ray with the shot's `objects`, and a holdout leaves nothing in any layer.

**Fix.** That job has no holdouts.

**Test.** `system.page_details.Live`.
