#pragma once

#include <span>

#include "coordinator/common/history.h"
#include "protocol/api.pb.h"

namespace ferry {

// A hash of the scene and the shot that were sent for each frame of a sequence. They are kept for
// as long as the sequence's request key is, so a repeated request is compared with every frame,
// even those whose scenes and shots have been freed.
class FrameDigests {
 public:
  static constexpr const char* kPrefix = "digests/";

  // Returns those of the request's frames, whose places end before `end`.
  static std::vector<uint64_t> of(const pb::SubmitRequest& request, uint32_t end);

  // Returns nothing for a frame that release 0.3.0 took, or whose record was lost.
  std::optional<uint64_t> at(uint32_t place) const;
  size_t size() const { return digests_.size(); }

  // Takes those that etcd has, of the frames from the place `first` on.
  void load(uint32_t first, std::span<const uint64_t> digests);
  // The same for new ones, whose records it adds to `writes`.
  void record(uint32_t sequence, uint32_t first, std::span<const uint64_t> digests,
              Election::Writes& writes);
  // Adds to `writes` the records that have those frames' digests.
  void restate(uint32_t sequence, uint32_t first, size_t count, Election::Writes& writes) const;
  void erase_records(uint32_t sequence, History& history) const;

 private:
  std::vector<uint64_t> digests_;  // By place.
};

}  // namespace ferry
