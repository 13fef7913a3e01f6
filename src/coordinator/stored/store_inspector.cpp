#include "coordinator/stored/store_inspector.h"

#include <sstream>

#include "store/byte_stream.h"
#include "store/tile_state.h"

namespace ferry {
namespace {

constexpr int kMostReadings = 4;
constexpr int kDoubtsPerTick = 256;
constexpr size_t kMostRecordedBytes = 128 * kKilobyte;  // About a thousand keys.

}  // namespace

StoreInspector::StoreInspector(LeaderContext& context, const Election::Entries& entries)
    : context_(context) {
  if (!entries.contains(kKey)) return;
  recorded_ = entries.at(kKey);
  const Instant now = context.runtime.now();
  std::istringstream keys(recorded_);
  for (std::string key; keys >> key;) context.store.doubts()[key] = {now, now, now};
}

void StoreInspector::review() {
  const Instant now = context_.runtime.now();
  if (has_news_ && now >= next_record_) record();
  auto& doubts = context_.store.doubts();
  for (int left = kDoubtsPerTick; left > 0 && readings_ < kMostReadings; --left) {
    const auto next = doubts.upper_bound(reviewed_to_);
    if (next == doubts.end()) return reviewed_to_.clear();
    const std::string& key = reviewed_to_ = next->first;
    if (now < next->second.next_reading) continue;
    next->second.next_reading = Instant::max();
    ++readings_;
    if (!is_of_use(key)) {
      conclude(key, Finding::kSound);
    } else if (const std::optional<Pack> pack = StoreKeys::pack_at(key)) {
      read_pack(key, *pack);
    } else {
      read_blob(StoreKeys::part_at(key).value().blob, 0, std::make_shared<BlobHasher>());
    }
  }
}

// A blob may have been stored again, and a job may have expired.
bool StoreInspector::is_of_use(const std::string& key) const {
  if (const std::optional<StoreKeys::Part> part = StoreKeys::part_at(key))
    return !context_.store.is_listed() || context_.store.find(part->blob.id) == part->blob;
  const std::optional<Pack> pack = StoreKeys::pack_at(key);
  return pack && context_.holds.is_held(image_id(pack->job));
}

void StoreInspector::read_pack(const std::string& key, const Pack& pack) {
  const auto is_sound = [pack](ByteView bytes) {
    ByteReader reader(bytes);
    return std::ranges::all_of(pack.tiles, [&](const Pack::Tile& tile) {
      const std::optional<TileStateName> name = check_tile_state(reader.take(tile.bytes));
      return name && name->job == pack.job && name->tile == tile.tile;
    });
  };
  read(key, pack.bytes(), is_sound, std::bind_front(&StoreInspector::conclude, this, key));
}

void StoreInspector::read_blob(const StoredBlob& blob, uint64_t part,
                               const std::shared_ptr<BlobHasher>& hasher) {
  const bool is_last = part + 1 == blob.parts();
  const auto may_be_sound = [=](ByteView bytes) {
    hasher->add(bytes);
    return !is_last || hasher->id() == blob.id;
  };
  const auto go_on = [=, this](Finding finding) {
    if (finding == Finding::kSound && !is_last) return read_blob(blob, part + 1, hasher);
    conclude(context_.store.keys().of(blob), finding);
  };
  read(context_.store.keys().of(blob, part), blob.bytes_of_part(part), may_be_sound, go_on);
}

void StoreInspector::read(const std::string& key, uint64_t bytes,
                          const std::function<bool(ByteView)>& is_sound,
                          const std::function<void(Finding)>& done) {
  const auto judge = [=, this](ObjectStore::Answer answer) {
    if (answer.status == ObjectStore::Status::kMissing) return done(Finding::kUnsound);
    if (!answer.ok()) return done(Finding::kUnknown);
    if (answer.bytes.size() != bytes) return done(Finding::kUnsound);
    context_.runtime.offload(
        Runtime::Pool::kCompute,
        [is_sound, found = std::move(answer.bytes)] { return is_sound(found); },
        lifetime_.guard([done](const Result<bool>& result) {
          done(result.value == true ? Finding::kSound : Finding::kUnsound);
        }));
  };
  context_.store.link().get(key, std::nullopt, lifetime_.guard(judge));
}

void StoreInspector::conclude(const std::string& key, Finding finding) {
  --readings_;
  has_news_ = true;
  if (finding == Finding::kSound) return context_.store.lift_doubt(key);
  const auto found = context_.store.doubts().find(key);
  if (found == context_.store.doubts().end()) return;
  StoreCatalog::Doubt& doubt = found->second;
  const Instant now = context_.runtime.now();
  if (finding == Finding::kUnsound) doubt.last_confirmed = now;
  doubt.next_reading = now + std::clamp<Duration>((doubt.last_confirmed - doubt.since) / 4,
                                                  kCostlyPeriod, kBootingTime);
}

void StoreInspector::record() {
  has_news_ = false;
  next_record_ = context_.runtime.now() + kCostlyPeriod;
  std::string keys;
  for (const auto& [key, doubt] : context_.store.doubts()) {
    if (keys.size() >= kMostRecordedBytes) break;
    if (doubt.last_confirmed != Instant{}) keys += key + " ";
  }
  if (keys == recorded_) return;
  recorded_ = keys;
  context_.history.write({{kKey, keys.empty() ? std::nullopt : std::optional(keys)}});
}

}  // namespace ferry
