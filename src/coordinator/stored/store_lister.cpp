#include "coordinator/stored/store_lister.h"

namespace ferry {

void StoreLister::review() {
  StoreCatalog& store = context_.store;
  Duration rest = store.wants_a_listing ? pause_ : kListingPeriod;
  if (store.is_unseen_since_an_outage()) rest = kCostlyPeriod;
  if (is_busy() || (store.is_listed() && context_.runtime.now() - store.last_page < rest)) return;
  pause_ = store.wants_a_listing ? std::min(2 * pause_, kListingPeriod) : kRepairDelay;
  store.wants_a_listing = false;
  look_ = store.begin_listing();
  for (const char digit : std::string_view("0123456789abcdef")) {
    ++ranges_left_;
    list_blobs(store.keys().blobs() + digit, "", std::nullopt);
  }
  lists_images_ = true;
  list_images("");
}

void StoreLister::list_page(const std::string& prefix, const std::string& after,
                            const ObjectStore::Done& take) {
  const auto hear = [=, this](ObjectStore::Answer page) {
    if (!page.ok()) {
      return context_.runtime.after(kCostlyPeriod,
                                    lifetime_.guard([=, this] { list_page(prefix, after, take); }));
    }
    context_.store.last_page = context_.runtime.now();
    take(std::move(page));
  };
  context_.store.link().list(prefix, after, lifetime_.guard(hear));
}

void StoreLister::list_blobs(const std::string& prefix, const std::string& after,
                             std::optional<Tally> tally) {
  list_page(prefix, after, [=, this](const ObjectStore::Answer& page) mutable {
    for (const ObjectStore::Entry& entry : page.entries) {
      const std::optional<StoreKeys::Part> part = StoreKeys::part_at(entry.key);
      if (!part) continue;
      if (tally && tally->blob != part->blob) conclude(*std::exchange(tally, std::nullopt));
      if (!tally) tally = Tally{part->blob};
      if (entry.bytes == part->blob.bytes_of_part(part->number)) ++tally->sound_parts;
    }
    if (page.has_more)
      return list_blobs(prefix, page.entries.empty() ? after : page.entries.back().key, tally);
    if (tally) conclude(*tally);
    if (--ranges_left_ == 0) context_.store.end_listing_of_blobs(look_);
  });
}

void StoreLister::conclude(const Tally& tally) {
  const StoredBlob& blob = tally.blob;
  const auto arriving = context_.store.arriving.find(blob.id);
  if (collector_.is_condemned(blob) ||
      (arriving != context_.store.arriving.end() && arriving->second == blob.generation))
    return;
  if (tally.sound_parts < blob.parts()) {
    if (context_.holds.is_needed(blob.id)) context_.store.look_again();
    return collector_.add_fragment(blob);
  }
  if (const std::optional<StoredBlob> older = context_.store.add(blob, look_))
    collector_.add_duplicate(*older);
}

void StoreLister::list_images(const std::string& after) {
  list_page(context_.store.keys().images(), after, [=, this](const ObjectStore::Answer& page) {
    for (const ObjectStore::Entry& entry : page.entries) {
      const std::optional<Pack> pack = StoreKeys::pack_at(entry.key);
      if (!pack) continue;
      if (image_ != pack->job) conclude_image();
      image_ = pack->job;
      if (pack->bytes() != entry.bytes || context_.store.doubts().contains(entry.key)) continue;
      for (const Pack::Tile& tile : pack->tiles) {
        if (tile.tile >= kMaxTiles) continue;
        if (tile.tile >= has_tile_.size()) has_tile_.resize(tile.tile + 1);
        has_tile_[tile.tile] = true;
      }
    }
    if (page.has_more) return list_images(page.entries.empty() ? after : page.entries.back().key);
    conclude_image();
    lists_images_ = false;
    context_.store.end_listing_of_images(look_);
  });
}

void StoreLister::conclude_image() {
  const auto tiles = std::find(has_tile_.begin(), has_tile_.end(), false) - has_tile_.begin();
  if (image_) context_.store.set_image(*image_, static_cast<uint32_t>(tiles), look_);
  image_.reset();
  has_tile_.clear();
}

}  // namespace ferry
