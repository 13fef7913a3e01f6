#include "coordinator/recall/stamps.h"

#include <charconv>

#include "coordinator/jobs/job.h"
#include "coordinator/scenes/name_table.h"
#include "coordinator/scenes/scene_changes.h"

namespace ferry {
namespace {

const std::string kPrefix = "stamps/";

}  // namespace

Stamps::Stamps(LeaderContext& context, const Election::Entries& entries)
    : context_(context), first_new_job_(Job::record_key(context.farm.next_job())) {
  for (auto next = entries.lower_bound(kPrefix);
       next != entries.end() && next->first.starts_with(kPrefix); ++next)
    keys_.insert(next->first.substr(kPrefix.size()));
  context.history.on_write = [this](uint64_t serial, Election::Writes& writes) {
    if (are_kept() || context_.may_lack_records) stamp(serial, writes);
  };
}

uint64_t Stamps::serial_of(const std::string& key, const Election::Entries& entries) {
  uint64_t serial = 0;
  if (const auto found = entries.find(kPrefix + key); found != entries.end()) {
    const std::string_view digits = found->second;
    std::from_chars(digits.begin(), digits.end(), serial);
  }
  return serial;
}

void Stamps::add(const std::string& key, uint64_t serial, Election::Writes& writes) {
  writes[kPrefix + key] = std::to_string(serial);
}

// A stamp of no key tells the next leader to go on, though nothing has changed.
void Stamps::begin() {
  if (are_kept()) return;
  Election::Writes writes;
  add(*keys_.emplace().first, 0, writes);
  context_.election.write(std::move(writes), [] {});
}

void Stamps::erase_all() {
  for (const std::string& key : std::exchange(keys_, {}))
    context_.election.write({{kPrefix + key, std::nullopt}}, [] {});
}

// A flood of new jobs would otherwise leave stamps without end.
bool Stamps::may_have_a_forgotten_copy(const std::string& key) const {
  if (key.starts_with(Job::kPrefix)) return key < first_new_job_;
  return key.starts_with(NameTable::kPrefix) || key.starts_with(HeldScene::kPrefix) ||
         key.starts_with(HeldScene::kStandingPrefix) || key.starts_with(Membership::kPrefix) ||
         key == SceneChanges::kKey;
}

void Stamps::stamp(uint64_t serial, Election::Writes& writes) {
  Election::Writes stamps;
  for (const auto& entry : writes) {
    if (!may_have_a_forgotten_copy(entry.first)) continue;
    keys_.insert(entry.first);
    add(entry.first, serial, stamps);
  }
  writes.merge(stamps);
}

}  // namespace ferry
