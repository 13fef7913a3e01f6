#include "worker/reuse/cast_table.h"

#include "protocol/wire/ray_record.h"

namespace ferry {
namespace {

// The low bits of a place say what is there.
enum Subject : uint8_t { kPath = 1, kShadow = 2, kInstance = 3 };

constexpr uint32_t kFirstRecord = 256;
constexpr size_t kLeastSlots = 128;
// A log's memory is taken for this many records at a time, with some more for its blocks' headers.
constexpr size_t kRecordsAtOnce = 64;
constexpr size_t kLogOverhead = 128;

uint32_t place_of(Subject subject, uint64_t hash) {
  return static_cast<uint32_t>(hash >> 34) << 2 | subject;
}
Subject subject_of(uint32_t place) { return static_cast<Subject>(place & 3); }

uint64_t number_of(RayKey key) {
  return uint64_t{key.pixel.x} << 32 | uint64_t{key.pixel.y} << 16 | key.sample;
}

// Slots are in the order of their places, so a shard that grows is copied from end to end.
size_t first_choice(uint32_t place, size_t slots) { return place * slots >> 32; }

bool is_plain_miss(const Hit& hit) {
  using Bits = std::array<uint32_t, sizeof(Hit) / 4>;
  return hit.kind == Hit::Kind::kNothing && std::bit_cast<Bits>(hit) == std::bit_cast<Bits>(Hit{});
}

}  // namespace

CastName CastName::of(const PathRay& path) {
  return {path.key, place_of(kPath, hash_of(number_of(path.key) << 16 | path.bounce, path.role)),
          RayRecord::fingerprint(path)};
}

// Its origin stands for the vertex that cast it, whichever light it is aimed at.
CastName CastName::of(const ShadowRay& shadow) {
  const auto [x, y, z] = std::bit_cast<std::array<uint32_t, 3>>(shadow.ray.origin);
  const uint64_t origin = (uint64_t{x} << 32 | y) + (uint64_t{z} << 16);
  return {shadow.key,
          place_of(kShadow, hash_of(number_of(shadow.key) << 16 | shadow.step.lift, origin)),
          RayRecord::fingerprint(shadow)};
}

// Returns the place's slot, or the free one that it would take, or null if there are no slots.
CastTable::Slot* CastTable::Shard::find(uint32_t place) {
  if (slots.empty()) return nullptr;
  size_t index = first_choice(place, slots.size());
  while (slots[index].place != place && slots[index].place != 0) {
    if (++index == slots.size()) index = 0;
  }
  return &slots[index];
}

CastTable::Shard& CastTable::Access::enter(RayKey key) {
  Shard& shard = table_.shards_[shard_of(key)];
  if (lock_.mutex() != &shard.mutex) {
    lock_ = {};
    lock_ = std::unique_lock(shard.mutex);
  }
  return shard;
}

bool CastTable::Access::recall(const CastName& name, Hit& hit, CarriedInstances& carried) {
  Shard& shard = enter(name.key);
  const Slot* slot = shard.find(name.place);
  if (slot == nullptr || slot->place == 0 || slot->fingerprint != name.fingerprint) return false;
  if (slot->answer < kFirstRecord) {
    hit.kind = static_cast<Hit::Kind>(slot->answer);
    return true;
  }
  hit = shard.hits[slot->answer - kFirstRecord];
  if (hit.is_primitive() && hit.placement == Hit::Placement::kCarried)
    hit.instance = carried.add(shard.instances[hit.instance]);
  return true;
}

void CastTable::Access::keep(const CastName& name, Hit hit, const CarriedInstance* instance) {
  Shard& shard = enter(name.key);
  if (hit.is_primitive() && hit.placement == Hit::Placement::kCarried) {
    const auto number = instance != nullptr ? table_.keep_instance(shard, *instance) : std::nullopt;
    if (!number) return;
    hit.instance = *number;
  }
  Slot* slot = table_.claim(shard, name.place);
  if (slot == nullptr) return;
  const bool is_new = slot->place == 0;
  auto answer = static_cast<uint32_t>(hit.kind);
  if (subject_of(name.place) == kShadow) {
    // A vertex casts two at most. But those in fog start elsewhere under other lights, and pile up.
    if (is_new && shard.shadows >= kLeastSlots + shard.used_slots / 3 * 2) return;
    if (is_new) ++shard.shadows;
  } else if (slot->answer >= kFirstRecord) {
    answer = slot->answer;
    shard.hits[answer - kFirstRecord] = hit;
  } else if (!is_plain_miss(hit)) {
    answer = static_cast<uint32_t>(kFirstRecord + shard.hits.size());
    if (!table_.append_to(shard, shard.hits, hit)) return;
  }
  if (is_new) ++shard.used_slots;
  *slot = {name.fingerprint, name.place, answer};
  shard.end_sample = max<uint32_t>(shard.end_sample, name.key.sample + 1);
}

void CastTable::prefetch(const CastName& name) const {
  const Shard& shard = shards_[shard_of(name.key)];
  const size_t slots = shard.slot_count.load(std::memory_order_relaxed);
  if (const Slot* first = shard.first_slot.load(std::memory_order_relaxed)) {
    const Slot* chosen = first + first_choice(name.place, slots);
    __builtin_prefetch(chosen);
    __builtin_prefetch(chosen + 3);
  }
}

CastTable::Slot* CastTable::claim(Shard& shard, uint32_t place) {
  Slot* slot = shard.find(place);
  if (shard.used_slots < shard.slots.size() / 4 * 3 || (slot != nullptr && slot->place != 0))
    return slot;
  return grow(shard) ? shard.find(place) : nullptr;
}

bool CastTable::grow(Shard& shard) {
  const size_t count = max(kLeastSlots, 2 * shard.slots.size());
  if (count > INT32_MAX || !take_memory(shard, count * sizeof(Slot))) return false;
  const std::vector<Slot> old = std::exchange(shard.slots, std::vector<Slot>(count));
  for (const Slot& slot : old) {
    if (slot.place != 0) *shard.find(slot.place) = slot;
  }
  shard.first_slot = shard.slots.data();
  shard.slot_count = static_cast<uint32_t>(count);
  shard.bytes -= allocated_bytes(old);
  bytes_ -= allocated_bytes(old);
  return true;
}

// Hits in one instance share its record.
std::optional<uint32_t> CastTable::keep_instance(Shard& shard, const CarriedInstance& instance) {
  const uint64_t fingerprint = hash_bytes(bytes_of(std::span(&instance, 1)));
  const uint32_t place = place_of(kInstance, scramble(instance.id));
  Slot* slot = claim(shard, place);
  if (slot == nullptr) return std::nullopt;
  if (slot->place == 0 || slot->fingerprint != fingerprint) {
    if (!append_to(shard, shard.instances, instance)) return std::nullopt;
    if (slot->place == 0) ++shard.used_slots;
    *slot = {fingerprint, place, static_cast<uint32_t>(kFirstRecord + shard.instances.size() - 1)};
  }
  return slot->answer - kFirstRecord;
}

template <typename Record>
bool CastTable::append_to(Shard& shard, Log<Record>& log, const Record& record) {
  if (log.size() % kRecordsAtOnce == 0 &&
      !take_memory(shard, kRecordsAtOnce * sizeof(Record) + kLogOverhead))
    return false;
  log.push_back(record);
  return true;
}

bool CastTable::take_memory(Shard& shard, uint64_t bytes) {
  uint64_t before = bytes_;
  do {
    if (before + bytes > limit_) {
      shard.horizon.store(shard.end_sample, std::memory_order_relaxed);
      return false;
    }
  } while (!bytes_.compare_exchange_weak(before, before + bytes));
  shard.bytes += bytes;
  return true;
}

void CastTable::set_limit(uint64_t bytes) {
  const bool has_risen = bytes > limit_.exchange(bytes);
  for (Shard& shard : shards_) {
    if (bytes_ > bytes) clear(shard);
    if (has_risen) shard.horizon = kNoHorizon;
  }
}

void CastTable::clear() {
  for (Shard& shard : shards_) clear(shard);
}

void CastTable::clear(Shard& shard) {
  const std::lock_guard lock(shard.mutex);
  shard.first_slot = nullptr;
  shard.horizon = kNoHorizon;
  shard.slots = std::vector<Slot>();
  Log<Hit>().swap(shard.hits);
  Log<CarriedInstance>().swap(shard.instances);
  shard.used_slots = shard.shadows = shard.end_sample = 0;
  bytes_ -= std::exchange(shard.bytes, 0);
}

}  // namespace ferry
