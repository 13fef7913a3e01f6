# The page hides why an image cannot come

**Status:** open. **Kind:** wrong answer. **Reproductions:** the steps below.

**How it showed.** With the store down and no worker, a finished job says "No samples to show yet", and its download stays at "Fetching 0%". So it is with lost tiles. The page drew 1,400 refusals in a minute.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `film.js` and `download.js` swallow `REFUSED_FOR_NOW`, and ignore `retry_after_seconds`.

**Fix.** None has been tried.

**Test.** `system.page_truth.Farm.test_it_says_why_an_image_cannot_come`, which is marked as expected to fail.
