#pragma once

#include "coordinator/common/context.h"

namespace ferry {

// Which of an open job's tiles have their final states in the store, and in which packs. That is
// learnt from one listing, and from the keepers that put more.
class StoredImage {
 public:
  // If it `was_whole`, every tile counts as stored until the listing says otherwise.
  StoredImage(LeaderContext& context, JobId job, uint32_t tiles, bool was_whole,
              std::function<void()> on_change);

  void add(const std::string& key);
  // Gives up a pack that a reader has found missing or damaged.
  void doubt(const std::string& key);

  bool has(uint32_t tile) const { return is_presumed_whole_ || packs_by_tile_[tile] != nullptr; }
  bool is_whole() const { return is_presumed_whole_ || tiles_stored_ == packs_by_tile_.size(); }
  bool can_be_read() const { return context_.store.trouble.empty(); }
  // Returns an empty address if the tile's pack is not known.
  Address address_of(uint32_t tile) const;

 private:
  void list(const std::string& after);

  LeaderContext& context_;
  const JobId job_;
  const std::function<void()> on_change_;
  bool is_presumed_whole_;
  std::set<std::string> packs_;
  std::vector<const std::string*> packs_by_tile_;
  size_t tiles_stored_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry
