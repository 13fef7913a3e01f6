#include "coordinator/stored/store_collector.h"

#include <fmt/format.h>

#include <sstream>

namespace ferry {
namespace {

// The leader's other calls to the store wait behind a batch's.
constexpr size_t kBatch = 256;

}  // namespace

StoreCollector::StoreCollector(LeaderContext& context, const Election::Entries& entries)
    : context_(context) {
  if (!entries.contains(kKey)) return;
  std::istringstream keys(entries.at(kKey));
  for (std::string key; keys >> key;) {
    const StoreKeys& own = context.store.keys();
    if ((key.starts_with(own.blobs()) && StoreKeys::part_at(key)) ||
        (key.starts_with(own.images()) && key.size() == own.image(0).size()))
      condemned_.insert(key);
  }
}

void StoreCollector::review() {
  if (is_busy_ || context_.may_lack_records || context_.runtime.now() < next_batch_) return;
  if (!condemned_.empty()) return delete_if_ours();
  scan();
  if (scanned_to_ && candidates_.size() < kBatch) return;
  if (candidates_.empty() && fragments_.empty() && duplicates_.empty() && !has_met_a_pin_) return;
  is_busy_ = true;
  has_met_a_pin_ = false;
  context_.election.confirm([this] {
    pins_.read([this](bool are_known) {
      if (are_known && !context_.may_lack_records) return condemn();
      end_batch(false);
    });
  });
}

void StoreCollector::scan() {
  const Instant now = context_.runtime.now();
  if (!scanned_to_) {
    const Instant ripening = context_.holds.last_ripening();
    if (now - last_scan_ < (ripening > last_scan_ ? kReportingTime : kMostSilence)) return;
    last_scan_ = now;
    scanned_to_.emplace();
    fragments_.merge(spared_fragments_);
  }
  const auto& entries = context_.store.entries();
  for (size_t left = 4 * kBatch; left > 0 && candidates_.size() < kBatch;
       --left, ++context_.blob_steps) {
    const auto next = entries.upper_bound(*scanned_to_);
    if (next == entries.end()) return scanned_to_.reset();
    const BlobId id = *(scanned_to_ = next->first);
    if (context_.store.erase_if_unlisted(id) || !context_.holds.is_garbage(id)) continue;
    if (pins_.has(id)) {
      has_met_a_pin_ = true;
    } else {
      candidates_.push_back(id);
    }
  }
}

void StoreCollector::condemn() {
  StoreCatalog& store = context_.store;
  for (const BlobId& id : std::exchange(candidates_, {})) {
    if (!store.entries().contains(id) || !context_.holds.is_garbage(id) || pins_.has(id)) continue;
    const std::optional<StoredBlob> blob = store.find(id);
    condemned_.insert(blob ? store.keys().of(*blob) : store.keys().image(id.high));
    store.erase(id);
  }
  for (std::set<StoredBlob>* leftovers : {&fragments_, &duplicates_}) {
    while (!leftovers->empty() && condemned_.size() < kBatch) {
      const StoredBlob blob = leftovers->extract(leftovers->begin()).value();
      if (store.find(blob.id) == blob) continue;
      const bool is_a_fragment = leftovers == &fragments_;
      if (store.has(blob.id) ||
          (is_a_fragment && context_.holds.is_garbage(blob.id) && !pins_.has(blob.id))) {
        condemned_.insert(store.keys().of(blob));
      } else if (is_a_fragment) {
        spared_fragments_.insert(blob);
      }
    }
  }
  if (condemned_.empty()) return end_batch(true);
  context_.runtime.info("collecting {} unused blobs and images from the store", condemned_.size());
  context_.history.write({{kKey, fmt::format("{}", fmt::join(condemned_, " "))}},
                         [this] { delete_if_ours(); });
}

void StoreCollector::delete_if_ours() {
  is_busy_ = true;
  context_.claim.confirm([this](bool is_held) {
    if (!is_held) return end_batch(false);
    delete_condemned();
  });
}

void StoreCollector::delete_condemned() {
  std::vector<StoredBlob> blobs;
  for (const std::string& key : condemned_) {
    if (const std::optional<StoreKeys::Part> part = StoreKeys::part_at(key))
      blobs.push_back(part->blob);
  }
  const Runtime::Task count_one = countdown(blobs.size() + 1, [this] {
    if (!condemned_.empty()) return end_batch(false);
    context_.history.write({{kKey, std::nullopt}}, [this] { end_batch(true); });
  });
  for (const StoredBlob& blob : blobs) {
    std::vector<std::string> parts;
    while (parts.size() < blob.parts())
      parts.push_back(context_.store.keys().of(blob, parts.size()));
    delete_objects(parts, [this, key = parts[0], count_one](bool are_gone) {
      if (are_gone) condemned_.erase(key);
      count_one();
    });
  }
  delete_images(count_one);
}

// An image has many packs, so images go one after another. Their keys sort after those of blobs.
// Each key is tried once, and a stranger's object that cannot be deleted holds up nothing.
void StoreCollector::delete_images(const Runtime::Task& done, const std::string& after) {
  const auto next = condemned_.upper_bound(context_.store.keys().images());
  if (next == condemned_.end()) return done();
  const auto take = [this, prefix = *next, done](const ObjectStore::Answer& page) {
    if (!page.ok() || context_.claim.is_lost()) return done();
    if (page.entries.empty()) {
      condemned_.erase(prefix);
      return delete_images(done);
    }
    const bool are_packs = StoreKeys::pack_at(page.entries[0].key).has_value();
    std::vector<std::string> keys;
    for (const ObjectStore::Entry& entry : page.entries) {
      if (keys.size() == kBatch || StoreKeys::pack_at(entry.key).has_value() != are_packs) break;
      keys.push_back(entry.key);
    }
    delete_objects(keys, [this, done, are_packs, last = keys.back()](bool are_gone) {
      if (!are_gone && are_packs) return done();
      delete_images(done, last);
    });
  };
  context_.store.link().list(*next, after, lifetime_.guard(take));
}

void StoreCollector::delete_objects(const std::vector<std::string>& keys,
                                    std::function<void(bool)> done) {
  const auto are_gone = std::make_shared<bool>(true);
  const Runtime::Task count_one =
      countdown(keys.size(), [are_gone, done = std::move(done)] { done(*are_gone); });
  const auto hear = [are_gone, count_one](const ObjectStore::Answer& answer) {
    *are_gone &= answer.ok();
    count_one();
  };
  for (const std::string& key : keys) context_.store.link().remove(key, lifetime_.guard(hear));
}

void StoreCollector::end_batch(bool has_succeeded) {
  if (!has_succeeded) next_batch_ = context_.runtime.now() + kLeastSilence;
  is_busy_ = false;
}

}  // namespace ferry
