#include "coordinator/recall/stamps.h"

#include "coordinator/jobs/job.h"
#include "coordinator/scenes/name_table.h"
#include "coordinator/scenes/scene_changes.h"
#include "coordinator/sequences/recorded_sequence.h"

namespace ferry {
namespace {

const std::string kPrefix = "stamps/";

}  // namespace

Stamps::Stamps(LeaderContext& context, const Election::Entries& entries) : context_(context) {
  for (auto next = entries.lower_bound(kPrefix);
       next != entries.end() && next->first.starts_with(kPrefix); ++next)
    keys_.insert(next->first.substr(kPrefix.size()));
  context.history.on_write = [this](uint64_t serial, Election::Writes& writes) {
    if (are_kept() || context_.may_lack_records) stamp(serial, writes);
  };
}

uint64_t Stamps::serial_of(const std::string& key, const Election::Entries& entries) {
  const auto found = entries.find(kPrefix + key);
  return found == entries.end() ? 0 : number_in<uint64_t>(found->second);
}

void Stamps::add(const std::string& key, uint64_t serial, Election::Writes& writes) {
  writes[kPrefix + key] = std::to_string(serial);
}

// A stamp of no key tells the next leader to go on, though nothing has changed.
void Stamps::begin() {
  if (are_kept()) return;
  Election::Writes writes;
  add(*keys_.emplace().first, 0, writes);
  context_.history.write(std::move(writes));
}

void Stamps::erase_all() {
  for (const std::string& key : std::exchange(keys_, {}))
    context_.history.write({{kPrefix + key, std::nullopt}});
}

// A flood of new jobs would otherwise leave stamps without end.
bool Stamps::may_have_a_forgotten_copy(const std::string& key) const {
  if (key.starts_with(Job::kPrefix))
    return !context_.numbers.was_drawn_in_this_term(Job::number_in_key(key));
  return key.starts_with(NameTable::kPrefix) || key.starts_with(HeldScene::kPrefix) ||
         key.starts_with(HeldScene::kStandingPrefix) || key.starts_with(Membership::kPrefix) ||
         key.starts_with(RecordedSequence::kPrefix) || key.starts_with(FrameDigests::kPrefix) ||
         key.starts_with(RecordedSequence::kReelPrefix) || key == SceneChanges::kKey;
}

void Stamps::stamp(uint64_t serial, Election::Writes& writes) {
  Election::Writes stamps;
  for (const auto& entry : writes) {
    if (!keys_.contains(entry.first) && !may_have_a_forgotten_copy(entry.first)) continue;
    keys_.insert(entry.first);
    add(entry.first, serial, stamps);
  }
  writes.merge(stamps);
}

}  // namespace ferry
