#pragma once

#include "coordinator/common/context.h"

namespace ferry {

// Which of an open job's tiles have their final states in the store, and in which packs. That is
// learnt from a listing, and from the keepers that put more. It tells the catalog whether the image
// is whole.
class StoredImage {
 public:
  // If it `was_whole`, every tile counts as stored until the listing says otherwise.
  StoredImage(LeaderContext& context, JobId job, uint32_t tiles, bool was_whole,
              std::function<void()> on_change);

  // A keeper has put this pack.
  void add(const std::string& key);
  // Does without a pack that a reader has found missing or damaged, until it proves sound.
  void doubt(const std::string& key);
  // Lists the packs again if what it knows may be out of date.
  void review(bool should_be_whole);
  // Does nothing while a listing is under way.
  void list_again();

  // Whether a listing has shown every pack that a keeper has reported. If not, it sees to one.
  bool confirm();

  bool has(uint32_t tile) const { return is_presumed_whole_ || packs_by_tile_[tile] != nullptr; }
  bool is_whole() const { return is_presumed_whole_ || tiles_stored_ == packs_by_tile_.size(); }
  size_t count_lacking() const { return packs_by_tile_.size() - tiles_stored_; }
  bool is_listed() const { return listed_at_ != Instant{}; }
  // Whether the tiles that it has, if any, were found by a listing that began after that look.
  bool is_found_since(StoreCatalog::Look look) const {
    return listed_since_ >= look || (!is_presumed_whole_ && tiles_stored_ == 0);
  }
  bool is_out_of_reach() const { return context_.store.is_out_of_reach; }
  bool can_be_read() const { return context_.store.trouble.empty(); }
  // Returns an empty address if the tile's pack is not known.
  Address address_of(uint32_t tile) const;

 private:
  void list(const std::string& after);
  void end_listing();
  // Returns true if the pack is new, and is in no doubt.
  bool take(const std::string& key);
  void drop(const std::set<std::string>& keys);
  void note_change();

  LeaderContext& context_;
  const JobId job_;
  const std::function<void()> on_change_;
  bool is_presumed_whole_;
  std::optional<StoreCatalog::Look> listing_;  // The one that is under way.
  StoreCatalog::Look listed_since_ = 0;        // The last that has ended.
  StoreCatalog::Look last_added_ = 0;
  Instant listed_at_;
  std::set<std::string> packs_;
  std::set<std::string> unlisted_;  // Those that the listing under way has yet to show.
  std::set<std::string> doubted_;
  std::vector<const std::string*> packs_by_tile_;
  size_t tiles_stored_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry
