# Five slips in the keys and notices of `ferry live`

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** Ctrl+S does nothing while the cursor is in Find. With the Add list focused, each press of Down adds a light. Move to pick resets a card's turn, and with no pick moves it all the same. "Undo brings them back" stays after an Undo. Messages capitalise file names ("R.json").

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `listenForKeys` passes over every key in a text field. The Add list acts on each `change` event. `placedOver` always gives a `rotation`, and falls back on the camera's target. `sentence` capitalises any first letter.

**Fix.** Ctrl+S works in a text field, after what was typed there has taken effect. An arrow opens the Add list, and a letter does not choose from it while it is closed. Move to pick needs a pick, and sets only the centre. A message that begins with a name keeps its spelling. The notice stayed because `Session::undo` did not clear it, which d8b119ce had mended.

**Test.** `system.live_controls.Panel.test_ctrl_s_saves_from_within_a_text_field`, `system.live_controls.Panel.test_only_a_choice_in_the_add_list_adds_a_light`, `system.live_controls.Panel.test_move_to_pick_needs_a_pick_and_keeps_a_cards_turn`, `system.live_controls.Panel.test_a_notice_goes_with_its_undo_and_a_files_name_keeps_its_spelling`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: In Chromium, Ctrl+S in the Group field saved what was typed, and letters in the Add list added nothing, but after a bad group name the page says only that it has saved.
