#include "coordinator/film/stored_image.h"

namespace ferry {

StoredImage::StoredImage(LeaderContext& context, JobId job, uint32_t tiles, bool was_whole,
                         std::function<void()> on_change)
    : context_(context),
      job_(job),
      on_change_(std::move(on_change)),
      is_presumed_whole_(was_whole),
      packs_by_tile_(tiles) {
  list("");
}

void StoredImage::list(const std::string& after) {
  const auto take = [this, after](const ObjectStore::Answer& page) {
    if (!page.ok())
      return context_.runtime.after(kCostlyPeriod, lifetime_.guard([this, after] { list(after); }));
    for (const ObjectStore::Entry& entry : page.entries) {
      if (StoreKeys::pack_at(entry.key).value_or(Pack{}).bytes() == entry.bytes) add(entry.key);
    }
    if (page.has_more) return list(page.entries.empty() ? after : page.entries.back().key);
    is_presumed_whole_ = false;
    on_change_();
  };
  context_.store.link().list(context_.store.keys().image(job_), after, lifetime_.guard(take));
}

void StoredImage::add(const std::string& key) {
  if (packs_.contains(key)) return;
  const std::optional<Pack> pack = StoreKeys::pack_at(key);
  if (!pack || !key.starts_with(context_.store.keys().image(job_))) return;
  const std::string& kept = *packs_.insert(key).first;
  for (const Pack::Tile& tile : pack->tiles) {
    if (tile.tile >= packs_by_tile_.size()) continue;
    if (packs_by_tile_[tile.tile] == nullptr) ++tiles_stored_;
    packs_by_tile_[tile.tile] = &kept;
  }
  context_.store.add_image(job_);
  on_change_();
}

// Another pack may have some of the same tiles.
void StoredImage::doubt(const std::string& key) {
  if (packs_.erase(key) == 0) return;
  std::ranges::fill(packs_by_tile_, nullptr);
  tiles_stored_ = 0;
  for (const std::string& other : std::exchange(packs_, {})) add(other);
  on_change_();
}

Address StoredImage::address_of(uint32_t tile) const {
  return packs_by_tile_[tile] == nullptr ? Address() : address_in_store(*packs_by_tile_[tile]);
}

}  // namespace ferry
