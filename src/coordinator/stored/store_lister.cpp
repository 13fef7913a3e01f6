#include "coordinator/stored/store_lister.h"

namespace ferry {

void StoreLister::review() {
  StoreCatalog& store = context_.store;
  const Duration rest = store.wants_a_listing ? pause_ : kListingPeriod;
  if (is_busy() || (store.is_listed() && context_.runtime.now() - last_page_ < rest)) return;
  pause_ = store.wants_a_listing ? std::min(2 * pause_, kListingPeriod) : kRepairDelay;
  store.wants_a_listing = false;
  store.begin_listing();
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
    last_page_ = context_.runtime.now();
    if (page.ok()) return take(std::move(page));
    context_.runtime.after(kCostlyPeriod,
                           lifetime_.guard([=, this] { list_page(prefix, after, take); }));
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
    if (--ranges_left_ == 0) context_.store.end_listing_of_blobs();
  });
}

void StoreLister::conclude(const Tally& tally) {
  const StoredBlob& blob = tally.blob;
  const auto arriving = context_.store.arriving.find(blob.id);
  if (collector_.is_condemned(blob) ||
      (arriving != context_.store.arriving.end() && arriving->second == blob.generation))
    return;
  if (tally.sound_parts < blob.parts()) return collector_.add_fragment(blob);
  if (const std::optional<StoredBlob> older = context_.store.add(blob))
    collector_.add_duplicate(*older);
}

// One pack shows that an image is there, so each page skips the rest of its last image.
void StoreLister::list_images(const std::string& after) {
  list_page(context_.store.keys().images(), after, [=, this](const ObjectStore::Answer& page) {
    std::string next = after;
    for (const ObjectStore::Entry& entry : page.entries) {
      if (entry.key < next) continue;
      const std::optional<Pack> pack = StoreKeys::pack_at(entry.key);
      if (pack) context_.store.add_image(pack->job);
      next = pack ? context_.store.keys().image(pack->job) + "z" : entry.key;
    }
    if (page.has_more) return list_images(next);
    lists_images_ = false;
    context_.store.end_listing_of_images();
  });
}

}  // namespace ferry
