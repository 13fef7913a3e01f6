# Five slips in the keys and notices of `ferry live`

**Status:** open. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** Ctrl+S does nothing while the cursor is in Find. With the Add list focused, each press of Down adds a light. Move to pick resets a card's turn, and with no pick moves it all the same. "Undo brings them back" stays after an Undo. Messages capitalise file names ("R.json").

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `listenForKeys` passes over every key in a text field. The Add list acts on each `change` event. `placedOver` always gives a `rotation`, and falls back on the camera's target. `sentence` capitalises any first letter. The notice that stays was not traced.

**Fix.** None has been tried.

**Test.** `system.live_controls.Panel.test_ctrl_s_saves_from_within_find`, which is marked as expected to fail. It shows the first slip.
