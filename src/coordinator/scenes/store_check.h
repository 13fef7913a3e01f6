#pragma once

#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// Finds which of a scene's blobs the store lacks, and asks for those that a worker has. It goes
// over them a few at a time, and after that only over those that were lacking, until the store
// loses any.
class StoreCheck {
 public:
  // Returns how many blobs it looked at.
  size_t advance(std::span<const BlobId> ids, LeaderContext& context,
                 const BlobDirectory& directory);

  // For a scene whose index has not been read, so that only the index itself can be looked for.
  void judge_by_index(bool is_stored, bool is_on_a_worker) {
    lacking_ = is_stored ? std::nullopt : std::optional<size_t>(1);
    lost_ = is_stored || is_on_a_worker ? 0 : 1;
  }

  // Whether the store has them all, for all that its catalog knows now.
  bool has_passed(const StoreCatalog& store) const { return passed_at_ == store.losses(); }
  // As of the last pass: how many the store lacked, and how many of those no worker had either.
  std::optional<size_t> lacking() const { return lacking_; }
  size_t lost() const { return lost_; }
  // Those that it lacked, sorted, or none if they are many.
  const std::vector<BlobId>& few_lacking() const { return few_lacking_; }

 private:
  std::vector<uint32_t> unchecked_;  // What is left of this pass.
  std::vector<uint32_t> found_lacking_;
  size_t found_lost_ = 0;
  std::optional<uint64_t> began_at_;  // The catalog's losses when it last began on all the blobs.
  std::optional<uint64_t> passed_at_;
  std::optional<size_t> lacking_;
  size_t lost_ = 0;
  std::vector<BlobId> few_lacking_;
  Instant next_pass_;
};

}  // namespace ferry
