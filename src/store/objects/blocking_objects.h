#pragma once

#include <atomic>

#include "store/objects/object_store.h"

namespace ferry {

// What a call in progress and its caller tell each other.
struct CallProgress {
  std::atomic<uint64_t> steps = 0;  // The call raises it whenever it gets somewhere.
  std::atomic<bool> is_abandoned = false;
};

// The calls of an ObjectStore, which block, and which many threads may make at once. An Error that
// one throws means kUnavailable.
class BlockingObjects {
 public:
  using Answer = ObjectStore::Answer;
  using Range = ObjectStore::Range;
  using Status = ObjectStore::Status;

  static constexpr size_t kPageEntries = 1000;

  virtual ~BlockingObjects() = default;

  virtual Answer put(const std::string& key, ByteView bytes, CallProgress& progress) = 0;
  virtual Answer get(const std::string& key, std::optional<Range> range,
                     CallProgress& progress) = 0;
  virtual Answer list(const std::string& prefix, const std::string& after,
                      CallProgress& progress) = 0;
  virtual Answer remove(const std::string& key, CallProgress& progress) = 0;
};

}  // namespace ferry
