#pragma once

#include "worker/common/context.h"

namespace ferry {

// Tells the leader's BlobListings which blobs this worker has, as pages of changes. Each page ends
// with a cursor, which the leader sends back to get the next page. If it sends the previous cursor,
// the last page was lost, and is repeated. Any other cursor starts a full listing.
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
