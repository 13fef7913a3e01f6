#pragma once

#include "client/farm_blob_source.h"
#include "render/reference.h"

namespace ferry {

// What `ferry verify` has found of a job's light cache.
struct LightCacheCheck {
  std::shared_ptr<const Bytes> table;    // With which the frame's crops are to be rendered.
  std::vector<std::string> differences;  // Each is a sentence.
  std::string scope;  // A sentence: what was checked, and what was taken as given.
};

// `shot` is the job's whole shot, and uses a light cache. Of the training's tiles, `tiles` are
// traced again and compared with those that the farm folded. If there are none, or the farm no
// longer has the cache, the whole cache is made here.
LightCacheCheck check_light_cache(FarmClient& farm, const pb::JobInfo& job, const Shot& shot,
                                  std::span<const uint32_t> tiles, const FarmBlobSource& blobs,
                                  Reference& reference);

}  // namespace ferry
