# The pages were behind nine-digit numbers, allowed kinds and area lights' cones

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** In the queue, a thumbnail covered the last digits of its job's number, which are those that tell jobs apart. A job's page did not say what
its scene was allowed to go without. In `ferry live`, Aim turned a disk or a rectangle but left a beam with an `axis` where it was, and refused a sphere with a cone.

**Found by.** Trying each new feature in Chromium.

**Cause.** The column was sized for four digits, and the scripts knew neither `allowed` nor `axis`.

**Fix.** The column is wider. So that titles keep their room, a window under 1,200 pixels leaves out the samples and the bar. Aim sets a sphere's `axis`, and
puts a flat light's back to where it faces.

**Test.** `system.page_details`. It also holds the markers of lights to the camera's rays, under `shift`, `pixel_aspect` and `motion`; those were right.
