# The pages knew lights and jobs by their place in a list

**Status:** fixed. **Kind:** lost data. **Reproductions:** the first six cases of the review of the pages at 289be607.

**How it showed.** With 1,234 lights, going back to a snapshot after a light had been added above the others froze `ferry live` for 132 s,
lost a later edit, and moved comments to other lights. The chosen light became another. A save in the editor emptied Undo, and overruled the page
in silence. A double click gave the value of an earlier file. A file in a folder that did not exist could never be saved. In the queue,
a button acted on another job if the rows moved during the click.

**Found by.** An independent review, in Chromium.

**Cause.** `set_json_values` paired items by index, so one insertion made every later light differ, and it scanned the whole text for each
value. The page kept an index, and `dom.js` reused elements by position.

**Fix.** `match_items` follows a whole list through an edit once, in nearly linear time: equal items by hash, and changed ones by the values
that few others share. The text is rewritten in one pass, and an item takes its comments along. A session numbers its lights, and the page names
them so. Undo steps are carried over the editor's saves when they are asked for; doing so at each save would cost a hundred readings of the shot.
Elements can have a key. Keys alone would make a click on a row that has moved do nothing, so the queue also stands still while a button is down.

**Test.** `system.page_identity` and `live.ItemMatching`.

**Cost.** 50,000 lights that have all moved and changed are matched in 0.4 s.
