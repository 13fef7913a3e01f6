# The two pages, checked

**Topic:** Testing. **Question:** Do the faults that a review found in the two web pages still show? **Answer:** No, though for three the page only says what it has not done. **Key number:** 24 faults, each with a test in Chromium

**Finding.** None of the 24 faults that a review of d44ac740 found in the two web pages shows any more. For rows 6, 18 and 24 that means that the page says what it has not done.
**Date:** 2027-01-09. **Status:** current.

Each test below was run, and passed. It drives Chromium unless it has a †. "Fixed earlier" means that the fault was gone when this check began. For every other row the tests were
also run on the program from before the fix, and failed there.

| | The fault | Verdict | Bug | Test |
|---|---|---|---|---|
| 1 | Save erases comments | Fixed earlier | [live-writes-all-lights](bugs/live-writes-all-lights.md) | `system.live_edits.Edits.test_changes_to_a_few_of_the_scenes_lights_write_those_alone` |
| 2 | The sky turns when a lamp is changed | Fixed earlier | [live-writes-all-lights](bugs/live-writes-all-lights.md) | `system.live_edits.Edits.test_changes_to_a_few_of_the_scenes_lights_write_those_alone` |
| 3 | Blockers and doors merge as one value | Fixed earlier | [live-merges-blockers-whole](bugs/live-merges-blockers-whole.md) | `system.live_edits.Edits.test_a_change_outlasts_a_later_pattern_and_the_editors_change_beside_it` |
| 4 | A later pattern deadens an emitter's controls | Fixed earlier | [live-emitter-controls](bugs/live-emitter-controls.md) | `system.live_edits.Edits.test_a_change_outlasts_a_later_pattern_and_the_editors_change_beside_it` |
| 5 | Off and on loses a gain | Fixed earlier | [live-emitter-controls](bugs/live-emitter-controls.md) | `system.live_buttons.Buttons.test_off_and_on_keeps_a_gain_and_a_final_is_sent_once_or_seen_to_fail` |
| 6 | A snapshot takes out what was typed | Fixed earlier: it says so, and keeps a copy | [live-snapshot-drops-typing](bugs/live-snapshot-drops-typing.md) | `system.live_edits.Edits.test_a_snapshot_tells_of_what_it_takes_out_and_a_deleted_file_is_written_again` |
| 7 | A failed final goes unseen | Fixed earlier | [live-final-unseen-or-doubled](bugs/live-final-unseen-or-doubled.md) | `system.live_buttons.Buttons.test_off_and_on_keeps_a_gain_and_a_final_is_sent_once_or_seen_to_fail` |
| 8 | A double click queues two finals | Fixed earlier | [live-final-unseen-or-doubled](bugs/live-final-unseen-or-doubled.md) | `system.live_buttons.Buttons.test_off_and_on_keeps_a_gain_and_a_final_is_sent_once_or_seen_to_fail` |
| 9 | A reset writes every light | Fixed earlier | [live-saves-every-light](bugs/live-saves-every-light.md) | `system.live_edits.Edits.test_changes_to_a_few_of_the_scenes_lights_write_those_alone` |
| 10 | A last emitter cannot leave its group | Fixed | [live-cannot-regroup-a-last-emitter](bugs/live-cannot-regroup-a-last-emitter.md) | `system.live_controls.Panel.test_the_last_emitter_of_a_group_with_a_gain_may_leave_it` |
| 11 | A solo is hidden | Fixed | [live-hides-a-solo](bugs/live-hides-a-solo.md) | `system.live_controls.Panel.test_a_solo_stays_in_sight_and_its_darkness_is_no_fault` |
| 12 | A double click does not reset doors and blockers | Fixed | [live-does-not-reset-blockers](bugs/live-does-not-reset-blockers.md) | `system.live_controls.Panel.test_a_double_click_gives_a_door_the_files_value`, `system.live_controls.Panel.test_a_double_click_gives_a_blocker_the_files_value` |
| 13 | A deleted file is not saved | Fixed earlier | [live-refuses-to-save-a-deleted-file](bugs/live-refuses-to-save-a-deleted-file.md) | `system.live_edits.Edits.test_a_snapshot_tells_of_what_it_takes_out_and_a_deleted_file_is_written_again` |
| 14 | Five slips of keys and notices | Fixed; the notice earlier | [live-keys-and-notices-slip](bugs/live-keys-and-notices-slip.md) | `system.live_controls.Panel.test_ctrl_s_saves_from_within_a_text_field`, `system.live_controls.Panel.test_only_a_choice_in_the_add_list_adds_a_light`, `system.live_controls.Panel.test_move_to_pick_needs_a_pick_and_keeps_a_cards_turn`, `system.live_controls.Panel.test_a_notice_goes_with_its_undo_and_a_files_name_keeps_its_spelling` |
| 15 | The layer `motion` kills nodes | Fixed earlier | [motion-layer-kills-nodes](bugs/motion-layer-kills-nodes.md) | `system.page_truth.Values.test_a_value_has_the_digits_that_are_good`, `protocol.Proofs` † |
| 16 | Rows slide under the pointer | Fixed | [queue-rows-slide-under-the-pointer](bugs/queue-rows-slide-under-the-pointer.md) | `system.page_truth.Farm.test_rows_stay_under_a_resting_pointer` |
| 17 | A stored scene is "Lost" | Fixed | [regions-paints-a-stored-scene-lost](bugs/regions-paints-a-stored-scene-lost.md) | `system.page_truth.Farm.test_a_scene_in_the_store_is_not_lost` |
| 18 | Clicks are dropped without a word | Fixed. A change that a dead leader never confirmed is named, and must be clicked again | [page-drops-clicks-as-the-leader-dies](bugs/page-drops-clicks-as-the-leader-dies.md) | `system.page_moves.NewLeader.test_a_pause_that_the_old_one_never_confirmed_is_told_of`, `system.page_moves.NewLeader.test_the_view_of_a_frame_stays_and_its_download_comes`, `system.page_truth.Farm.test_clicks_take_effect_though_their_view_is_left` |
| 19 | It hides why an image cannot come | Fixed | [page-hides-why-an-image-cannot-come](bugs/page-hides-why-an-image-cannot-come.md) | `system.page_truth.Farm.test_it_says_why_an_image_cannot_come`, `system.page_truth.Farm.test_a_refusal_is_shown_and_its_time_to_wait_is_kept` |
| 20 | Cryptomatte keeps an old scene's names | Fixed | [page-keeps-an-old-scenes-names](bugs/page-keeps-an-old-scenes-names.md) | `system.page_truth.Values.test_objects_have_the_names_of_the_new_try` |
| 21 | A new leader loses the view | Fixed | [page-loses-its-view-to-a-new-leader](bugs/page-loses-its-view-to-a-new-leader.md) | `system.page_moves.NewLeader.test_the_view_of_a_frame_stays_and_its_download_comes`, `system.page_moves.NewLeader.test_with_all_of_them_down_it_stays_until_one_is_back_and_keeps_its_search` |
| 22 | Values have too few digits | Fixed | [page-rounds-values-coarsely](bugs/page-rounds-values-coarsely.md) | `system.page_truth.Values.test_a_value_has_the_digits_that_are_good` |
| 23 | A 4K frame with every layer is refused | Fixed | [page-cannot-download-a-full-4k-frame](bugs/page-cannot-download-a-full-4k-frame.md) | `system.page_truth.Downloads.test_there_is_room_to_download_a_4k_frame_with_every_layer` |
| 24 | A download lacks the denoised layer, unsaid | The page says so, and how to get it. It does not denoise | [page-download-lacks-the-denoised-layer](bugs/page-download-lacks-the-denoised-layer.md) | `system.page_truth.Downloads.test_the_page_says_how_to_get_the_denoised_layer_that_a_download_lacks` |

Row 17 was also tried once, outside the tests, with three blobs deleted from the store. Three of the 322 regions were then lost, and the others in the store only.

## What was not tried

- Any browser but Chromium.
- A move to a coordinator whose certificate the browser has not accepted. The tests' browser accepts any.
- The download of a whole 4K frame with every layer, which has 9 GB of floats. The largest was 3840 x 128, with 269 channels.
- The page's words for lost tiles, and a thumbnail's second try. No test shows them.

An independent tester found each changed or replaced test as strict as before. [Those that double-click](bugs/tests-double-click-depends-on-timing.md) could fail by timing.
