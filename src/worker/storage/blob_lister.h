#pragma once

#include "worker/common/context.h"

namespace ferry {

// Tells the leader which blobs this worker has, as pages of changes (coordinator/blobs/
// blob_listings.h). Each page ends with a cursor that the leader shows to get the next. If it shows
// the one before, the last page was lost, and its blobs are told again. Any other cursor is from a
// leader that knows nothing, which is told everything.
class BlobLister {
 public:
  explicit BlobLister(const WorkerContext& context) : context_(context) {}

  pb::Response serve(const pb::ListBlobs& request);

 private:
  const WorkerContext& context_;
  uint64_t last_cursor_ = 0;
  uint64_t next_cursor_ = 0;
  std::vector<BlobId> last_page_;
};

}  // namespace ferry
