#include "coordinator/film/stored_image.h"

namespace ferry {

StoredImage::StoredImage(LeaderContext& context, JobId job, uint32_t tiles, bool was_whole,
                         std::function<void()> on_change)
    : context_(context),
      job_(job),
      on_change_(std::move(on_change)),
      is_presumed_whole_(was_whole),
      packs_by_tile_(tiles) {
  list_again();
}

void StoredImage::review(bool should_be_whole) {
  if (listing_) return;
  StoreCatalog& store = context_.store;
  const auto is_lifted = [&](const std::string& key) { return !store.doubts().contains(key); };
  const bool is_due = is_whole()
                          ? store.has_image(job_, static_cast<uint32_t>(tiles_stored_)) == false
                          : should_be_whole && context_.runtime.now() - listed_at_ >= kRepairDelay;
  if (std::erase_if(doubted_, is_lifted) > 0 || is_due) list_again();
}

void StoredImage::list_again() {
  if (listing_) return;
  listing_ = context_.store.begin_look();
  unlisted_ = packs_;
  list("");
}

bool StoredImage::confirm() {
  if (listed_since_ < last_added_) list_again();
  return listed_since_ >= last_added_;
}

void StoredImage::list(const std::string& after) {
  const auto hear = [this, after](const ObjectStore::Answer& page) {
    if (!page.ok())
      return context_.runtime.after(kCostlyPeriod, lifetime_.guard([this, after] { list(after); }));
    bool has_news = false;
    for (const ObjectStore::Entry& entry : page.entries) {
      if (StoreKeys::pack_at(entry.key).value_or(Pack{}).bytes() != entry.bytes) continue;
      unlisted_.erase(entry.key);
      has_news |= take(entry.key);
    }
    if (!page.has_more) return end_listing();
    if (has_news) note_change();
    list(page.entries.empty() ? after : page.entries.back().key);
  };
  context_.store.link().list(context_.store.keys().image(job_), after, lifetime_.guard(hear));
}

void StoredImage::end_listing() {
  context_.store.has_missed_a_put |= listed_since_ < last_added_ && !unlisted_.empty();
  listed_since_ = std::exchange(listing_, std::nullopt).value();
  is_presumed_whole_ = false;
  listed_at_ = context_.runtime.now();
  if (!unlisted_.empty()) drop(std::exchange(unlisted_, {}));
  note_change();
}

// A pack that is in doubt may have been put again, or the report may be older than the doubt.
void StoredImage::add(const std::string& key) {
  if (take(key)) {
    last_added_ = context_.store.begin_look();
    note_change();
  }
  const auto doubt = context_.store.doubts().find(key);
  if (doubt != context_.store.doubts().end() && doubt->second.next_reading != Instant::max())
    doubt->second.next_reading = {};
}

bool StoredImage::take(const std::string& key) {
  if (packs_.contains(key)) return false;
  const std::optional<Pack> pack = StoreKeys::pack_at(key);
  if (!pack || !key.starts_with(context_.store.keys().image(job_))) return false;
  if (context_.store.doubts().contains(key)) {
    doubted_.insert(key);
    return false;
  }
  const std::string& kept = *packs_.insert(key).first;
  for (const Pack::Tile& tile : pack->tiles) {
    if (tile.tile >= packs_by_tile_.size()) continue;
    if (packs_by_tile_[tile.tile] == nullptr) ++tiles_stored_;
    packs_by_tile_[tile.tile] = &kept;
  }
  return true;
}

void StoredImage::doubt(const std::string& key) {
  if (!packs_.contains(key)) return;
  context_.store.doubt(key);
  doubted_.insert(key);
  drop({key});
  note_change();
}

// Another pack may have some of the same tiles.
void StoredImage::drop(const std::set<std::string>& keys) {
  std::ranges::fill(packs_by_tile_, nullptr);
  tiles_stored_ = 0;
  for (const std::string& other : std::exchange(packs_, {})) {
    if (!keys.contains(other)) take(other);
  }
}

void StoredImage::note_change() {
  StoreCatalog& store = context_.store;
  if (!is_presumed_whole_ && (is_listed() || is_whole()) &&
      (!packs_.empty() || store.entries().contains(image_id(job_))))
    store.set_image(job_, is_whole() ? static_cast<uint32_t>(tiles_stored_) : 0,
                    store.begin_look());
  on_change_();
}

Address StoredImage::address_of(uint32_t tile) const {
  return packs_by_tile_[tile] == nullptr ? Address() : address_in_store(*packs_by_tile_[tile]);
}

}  // namespace ferry
