#pragma once

#include <algorithm>

#include "base/error.h"
#include "protocol/records.pb.h"
#include "protocol/versions.h"

namespace ferry {

// The farm's identity and its counters, which etcd keeps in one record. No counter can fall. Code
// that relies on a new value must write `serialized()` in the same transaction as its own change.
class FarmState {
 public:
  static constexpr const char* kKey = "farm";

  FarmState() = default;
  explicit FarmState(pb::FarmRecord record)
      : record_(std::move(record)), last_ending_(record_.kept_long_enough()) {
    record_.set_format(kFarmFormat);
  }

  uint64_t id() const { return record_.id(); }
  uint64_t kernel() const { return record_.kernel(); }
  void adopt_kernel(uint64_t kernel) {
    record_.set_kernel(kernel);
    record_.set_protocol(kProtocolVersion);
  }
  std::string serialized() const { return record_.SerializeAsString(); }

  // The location of its store, or an empty string.
  const std::string& store() const { return record_.store(); }
  void set_store(const std::string& location) {
    if (location == store()) return;
    auto& former = *record_.mutable_former_stores();
    if (store_is_marked()) *former.Add() = store();
    if (former.size() > kFormerStores) former.erase(former.begin());
    // A location that has had the marker and lacks it is not mounted, so it is not marked again.
    record_.set_store_is_marked(std::ranges::count(former, location) > 0);
    record_.set_store_number(record_.store_number() + 1);
    record_.set_store(location);
  }
  // Whether a scene's or a job's record says that this very store had all of it, when a leader last
  // looked. That stands until the store has been listed.
  bool vouches_for(const auto& record) const {
    return record.is_stored() && record.store_number() == record_.store_number();
  }
  // Returns true if that changes the record.
  bool set_vouched_for(auto& record, bool is_stored) const {
    if (vouches_for(record) == is_stored) return false;
    record.set_is_stored(true);
    record.set_store_number(is_stored ? record_.store_number() : kNoStore);
    return true;
  }
  bool store_is_marked() const { return record_.store_is_marked(); }
  void note_store_marked() { record_.set_store_is_marked(true); }

  // The location of its outputs, or an empty string.
  const std::string& outputs() const { return record_.outputs(); }
  void set_outputs(const std::string& location) { record_.set_outputs(location); }
  uint64_t last_rank() const { return record_.last_rank(); }
  void raise_last_rank(uint64_t rank) { record_.set_last_rank(std::max(last_rank(), rank)); }

  // The next job's place in the order of submission.
  uint32_t next_job() const { return record_.next_job(); }
  void raise_next_job(uint32_t place) { record_.set_next_job(std::max(next_job(), place)); }

  uint64_t scenes_version() const { return record_.scenes_version(); }
  void raise_scenes_version() { record_.set_scenes_version(scenes_version() + 1); }
  bool has_forgotten_scenes() const { return record_.has_forgotten_scenes(); }
  void set_has_forgotten_scenes(bool has) { record_.set_has_forgotten_scenes(has); }
  uint64_t last_sign() const { return record_.last_sign(); }
  void set_last_sign(uint64_t reading) { record_.set_last_sign(reading); }
  bool keeps_foreign_images() const { return record_.keeps_foreign_images(); }
  void set_keeps_foreign_images(bool keeps) { record_.set_keeps_foreign_images(keeps); }
  bool has_gone_back() const { return record_.has_gone_back(); }
  void set_has_gone_back(bool has) { record_.set_has_gone_back(has); }
  bool lacks_keepers() const { return record_.lacks_keepers(); }
  void set_lacks_keepers(bool lacks) { record_.set_lacks_keepers(lacks); }

  // Jobs are numbered a second time as they end, which is the order in which they expire.
  uint64_t next_ending() { return ++last_ending_; }
  void note_ending(uint64_t order) { last_ending_ = std::max(last_ending_, order); }
  // The jobs up to this place in that order have been kept for as long as was promised.
  uint64_t kept_long_enough() const { return record_.kept_long_enough(); }
  void raise_kept_long_enough(uint64_t order) {
    record_.set_kept_long_enough(std::max(kept_long_enough(), order));
  }

 private:
  static constexpr int kFormerStores = 16;
  static constexpr uint32_t kNoStore = UINT32_MAX;

  pb::FarmRecord record_;
  uint64_t last_ending_ = 0;
};

// Throws Failure if a later release has stored these records in a format that this one may misread.
// `farm_name` says whose records they are.
inline void refuse_a_later_farm(const auto& entries, std::string_view farm_name) {
  pb::FarmRecord farm;
  if (entries.contains(FarmState::kKey)) farm.ParseFromString(entries.at(FarmState::kKey));
  if (farm.format() <= kFarmFormat) return;
  throw Failure(
      "a later version of Ferry has led {}: its format is {}, and this version reads up to {}. "
      "Nothing has been changed. Use the later version",
      farm_name, farm.format(), kFarmFormat);
}

// Whether the last leader of the farm that has these records was of an earlier or a later release.
inline bool was_led_by_another_version(const auto& entries) {
  pb::FarmRecord farm;
  return entries.contains(FarmState::kKey) && (!farm.ParseFromString(entries.at(FarmState::kKey)) ||
                                               farm.protocol() != kProtocolVersion);
}

}  // namespace ferry
