# The page went on saying that the store was away after it was back

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** The view was zoomed in while the store was away, and then out again. The store came back and the download worked, but the words stayed over the frame.

**Found by.** An independent tester of the fixes to the two pages.

**Cause.** A tile's reason went only when the tile was fetched. Zoomed out, the page had all that it needed, so it fetched none.

**Fix.** Only tiles that the view still lacks give a reason.

**Test.** `system.page_truth.Farm.test_it_gives_no_reason_once_the_view_lacks_nothing`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: With no workers, the store's folder was moved away during a change of layer and a zoom, and the reason went when it came back.
