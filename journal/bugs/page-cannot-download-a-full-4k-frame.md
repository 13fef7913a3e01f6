# The page cannot download a 4K frame with all the layers of its light groups

**Status:** open. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** docs/web.md says that there is room for "a 4K frame with every layer", but one with light groups and their direct, indirect and transmitted layers is refused.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `image_api.cpp` allows 42 MB for a row of tiles, which is too little for these layers.

**Fix.** None has been tried.

**Test.** `system.page_truth.Downloads.test_there_is_room_to_download_a_4k_frame_with_every_layer`, which is marked as expected to fail.
