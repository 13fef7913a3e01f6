# `ferry live` gave a deleted light's changes to a new one

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** Change the exposure of an unnamed point light in the page. In the editor, delete it from the top of the list, add an unrelated
point light at the end, and save. The new light got the exposure, with no notice.

**Found by.** Trying edits of the list of lights while the page held changes.

**Cause.** `match_items` knew a changed light by any value that few of the *unmatched* lights had. With one light left on each side, even its type was such a value.

**Fix.** A value that an already matched light has too says nothing, and a value counts only under its own key. The deleted light's changes go to the
`.unsaved.json` file, with a notice. For one that takes the very place of another, see [live-knows-lights-by-place.md](live-knows-lights-by-place.md).

**Test.** `live.ItemMatching.DoesNotTakeANewLightForOneThatWasDeletedElsewhere`.
