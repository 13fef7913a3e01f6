# The pages said nothing when something was amiss

**Status:** fixed. **Kind:** usability. **Reproductions:** cases 9 to 11 of the review of the pages at 289be607.

**How it showed.** The live page was silent for a minute when the farm was down, and for good when its file was emptied. It refused the name that it had suggested for a copy.
Offline, the farm's page said nothing, and a click took effect later. Five taps raised a priority by three. Leaving a job dropped its download. An unknown job was a blank page, and an unknown scene showed another.

**Found by.** An independent review, in Chromium.

**Cause.** The client's retries were told only to the terminal. Each tap started from the job as the page had last seen it. The rest were cases that nobody had thought of.

**Fix.** The session shows the client's trouble, and a file that has been gone for 2 s. A page's changes go one at a time, each from the last answer, and are given up while it is offline.

**Test.** `system.lighter`. It was written with the fixes, and not seen to fail without them.
