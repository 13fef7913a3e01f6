#include "worker/storage/blob_lister.h"

#include "protocol/wire/blob_transfer.h"

namespace ferry {

pb::Response BlobLister::serve(const pb::ListBlobs& request) {
  BlobStore& blobs = context_.blobs;
  if (request.withdraw_offer()) blobs.withdraw_offer();
  pb::Response response;
  pb::BlobChanges& page = *response.mutable_blob_changes();
  const uint64_t cursor = request.cursor();
  if (cursor == 0 || (cursor != next_cursor_ && cursor != last_cursor_)) {
    page.set_is_first(true);
    blobs.report_all_again();
  } else if (cursor == last_cursor_) {
    blobs.report_again(last_page_);
  }
  // A first page that was lost must be marked as the first again.
  last_cursor_ = page.is_first() ? 0 : cursor;
  next_cursor_ = context_.runtime.random() | 1;

  const BlobStore::Changes changes = blobs.take_changes(kMaxIdsPerCall);
  last_page_ = changes.sound;
  last_page_.insert(last_page_.end(), changes.in_doubt.begin(), changes.in_doubt.end());
  last_page_.insert(last_page_.end(), changes.gone.begin(), changes.gone.end());
  page.set_cursor(next_cursor_);
  page.set_sound(pack_ids(changes.sound));
  page.set_in_doubt(pack_ids(changes.in_doubt));
  page.set_gone(pack_ids(changes.gone));
  page.set_is_last(changes.are_all);
  page.set_changes(changes.count);
  return response;
}

}  // namespace ferry
