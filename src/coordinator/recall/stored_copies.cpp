#include "coordinator/recall/stored_copies.h"

namespace ferry {
namespace {

constexpr size_t kFullObjectBytes = 64 * kKilobyte;
constexpr size_t kRemovalsAtOnce = 8;
constexpr size_t kReadingLanes = 8;
constexpr int kReadsOfADamagedObject = 3;

// The key ends with LINEAGE-SERIAL-HASH. Returns nothing for a stranger's file.
std::optional<uint64_t> serial_at(std::string_view key) {
  const std::string_view name = key.substr(key.rfind('/') + 1);
  uint64_t serial = 0;
  if (name.size() < 34 || name[16] != '-' || name[33] != '-' || !BlobId::parse(name.substr(34)) ||
      std::from_chars(&name[17], &name[33], serial, 16).ptr != &name[33])
    return std::nullopt;
  return serial;
}

}  // namespace

struct StoredCopies::Reading {
  Recall::Take take;
  std::vector<ObjectStore::Entry> unread;
  Runtime::Task end_lane;
  bool has_failed = false;
};

StoredCopies::StoredCopies(LeaderContext& context, Recall& recall, RecentCopies& recent)
    : context_(context), recall_(recall), recent_(recent) {
  if (!context.store.exists()) return;
  recall.has_heard_the_store = false;
  lifetime_.every(context.runtime, kUpkeepPeriod, [this] { review(); });
  review();
}

std::string StoredCopies::own_prefix() const {
  return fmt::format("{}{:016x}-", context_.store.keys().records(), context_.lineage());
}

void StoredCopies::review() {
  if (is_busy_ || !context_.farm.store_is_marked() || context_.runtime.now() < next_call_) return;
  if (!recall_.has_heard_the_store) return list();
  if (context_.claim.is_lost()) return;
  remove();
  put();
}

void StoredCopies::list() {
  next_call_ = context_.runtime.now() + kCostlyPeriod;
  is_busy_ = true;
  list_all(context_.store.link(), context_.store.keys().records(),
           lifetime_.guard([this](const ObjectStore::Answer& listing) {
             is_busy_ = false;
             has_tried_ = true;
             if (listing.ok()) take_listing(listing.entries);
           }));
}

void StoredCopies::take_listing(const std::vector<ObjectStore::Entry>& entries) {
  uint64_t newest_lacking = 0;
  for (const ObjectStore::Entry& entry : entries) {
    const std::optional<uint64_t> serial = serial_at(entry.key);
    if (!serial) continue;
    if (!entry.key.starts_with(own_prefix())) {
      needless_.insert(entry.key);
      continue;
    }
    keep(entry.key, entry.bytes);
    if (!context_.history.has(*serial)) newest_lacking = *serial;
  }
  next_call_ = {};
  recall_.has_heard_the_store = true;
  recall_.hear("the store", newest_lacking, std::bind_front(&StoredCopies::read, this));
}

void StoredCopies::put() {
  if (recent_.first_unstored == recent_.end()) return;
  uint64_t next = recent_.first_unstored;
  pb::RecordCopies object = open_;
  object.MergeFrom(recent_.pass_on(next, context_.history));
  if (object.copies_size() == open_.copies_size()) {
    recent_.first_unstored = next;
    return;
  }
  const std::string text = object.SerializeAsString();
  const uint64_t serial = std::ranges::max(object.copies(), {}, &pb::RecordCopy::serial).serial();
  const std::string key =
      fmt::format("{}{:016x}-{}", own_prefix(), serial, BlobId::of(bytes_of(text)).hex());
  const auto hear = [this, key, next, object, bytes = text.size(),
                     has_more = next != recent_.end()](const ObjectStore::Answer& answer) {
    is_busy_ = false;
    if (!answer.ok()) {
      // It may land all the same.
      if (open_keys_.size() < kMostObjects) open_keys_.insert(key);
      next_call_ = context_.runtime.now() + kRepairDelay;
      return;
    }
    recent_.first_unstored = next;
    open_keys_.erase(key);
    for (const std::string& replaced : std::exchange(open_keys_, {})) {
      if (const auto entry = kept_.extract(replaced)) kept_bytes_ -= entry.mapped();
      needless_.insert(replaced);
    }
    keep(key, bytes);
    open_.Clear();
    if (bytes < kFullObjectBytes) {
      open_ = object;
      open_keys_ = {key};
    }
    if (has_more) put();
  };
  needless_.erase(key);
  if (kept_.contains(key)) return hear({});
  is_busy_ = true;
  next_call_ = context_.runtime.now() + kCostlyPeriod;
  context_.store.link().put(key, std::make_shared<const Bytes>(text.begin(), text.end()),
                            lifetime_.guard(hear));
}

void StoredCopies::keep(const std::string& key, uint64_t bytes) {
  if (kept_.emplace(key, bytes).second) kept_bytes_ += bytes;
  while (kept_.size() > kMostObjects || kept_bytes_ > kMostObjects * kFullObjectBytes) {
    const auto oldest = kept_.extract(kept_.begin());
    kept_bytes_ -= oldest.mapped();
    needless_.insert(oldest.key());
  }
}

// Several share one listing of the claims. What cannot be removed is left to the next leader.
void StoredCopies::remove() {
  if (needless_.size() < kRemovalsAtOnce || context_.runtime.now() < next_removal_) return;
  next_removal_ = Instant::max();
  const auto end = [this] {
    next_removal_ = context_.runtime.now() + (needless_.empty() ? kRepairDelay : Duration{});
    remove();
  };
  context_.claim.confirm(lifetime_.guard([this, end](bool is_held) {
    if (!is_held) needless_.clear();
    std::vector<std::string> keys;
    while (!needless_.empty() && keys.size() < kRemovalsAtOnce)
      keys.push_back(needless_.extract(needless_.begin()).value());
    const Runtime::Task count_one = countdown(keys.size() + 1, end);
    const auto hear = [this, count_one](const ObjectStore::Answer& answer) {
      if (!answer.ok()) needless_.clear();
      count_one();
    };
    for (const std::string& key : keys) context_.store.link().remove(key, lifetime_.guard(hear));
    count_one();
  }));
}

// It lists again, since a put of the last leader's may have replaced an object meanwhile.
void StoredCopies::read(const Recall::Take& take, const std::function<void(bool)>& done) {
  const auto begin = [this, take, done](ObjectStore::Answer listing) {
    if (!listing.ok()) return done(false);
    std::erase_if(listing.entries, [](const auto& one) { return !serial_at(one.key); });
    const auto reading = std::make_shared<Reading>(Reading{take, std::move(listing.entries)});
    reading->end_lane =
        countdown(kReadingLanes, [done, &has_failed = reading->has_failed] { done(!has_failed); });
    for (size_t lane = 0; lane < kReadingLanes; ++lane) read_next(reading);
  };
  list_all(context_.store.link(), own_prefix(), lifetime_.guard(begin));
}

void StoredCopies::read_next(const std::shared_ptr<Reading>& reading) {
  if (reading->unread.empty() || reading->has_failed) return reading->end_lane();
  const std::string key = reading->unread.back().key;
  reading->unread.pop_back();
  read_object(reading, key, kReadsOfADamagedObject);
}

// One that stays damaged is left out, as a worker's file is.
void StoredCopies::read_object(const std::shared_ptr<Reading>& reading, const std::string& key,
                               int tries) {
  const auto hear = [this, reading, key, tries](const ObjectStore::Answer& answer) {
    pb::RecordCopies object;
    if (!answer.ok()) {
      reading->has_failed |= answer.status != ObjectStore::Status::kMissing;
    } else if (key.ends_with(BlobId::of(answer.bytes).hex()) &&
               object.ParseFromString(std::string(text_of(answer.bytes)))) {
      std::ranges::for_each(object.copies(), reading->take);
    } else if (tries > 1) {
      return read_object(reading, key, tries - 1);
    } else {
      context_.store.link().note_damage(key);
    }
    read_next(reading);
  };
  context_.store.link().get(key, std::nullopt, lifetime_.guard(hear));
}

}  // namespace ferry
