#include "coordinator/recall/renewal.h"

namespace ferry {
namespace {

// More would push too many jobs' copies out.
constexpr uint64_t kMostSceneBytes = 8 * kMegabyte;
constexpr uint64_t kMostReelBytes = 16 * kMegabyte;

}  // namespace

// A record that is written again would outweigh a change to it that etcd has forgotten.
void Renewal::review() {
  const uint32_t period = context_.farm.next_job() / kPeriodInJobs;
  if (period == period_ || context_.may_lack_records) return;
  period_ = period;
  renew_scenes();
  renew_jobs();
  renew_sequences();
  revocations_.restate();
}

// Those that were used last come first.
void Renewal::renew_scenes() {
  std::multimap<double, const pb::SceneRecord*, std::greater<>> by_use;
  for (const auto& [id, scene] : library_.scenes()) {
    const bool is_wanted = scene.is_pinned() || !library_.names_of(id).empty();
    if (is_wanted && scene.record().was_held() && scene.is_readable())
      by_use.emplace(scene.record().used_at(), &scene.record());
  }
  uint64_t bytes = 0;
  for (const auto& [used_at, record] : by_use) {
    bytes += max<uint64_t>(record->ByteSizeLong(), 4 * kKilobyte);
    if (bytes > kMostSceneBytes) return;
    context_.election.write_at_leisure([this, id = record->index().id()] { renew_scene(id); });
  }
}

void Renewal::renew_scene(const std::string& id) {
  const auto scene = library_.scenes().find(id);
  if (scene == library_.scenes().end() || context_.may_lack_records) return;
  Election::Writes writes = scene->second.record_to_save();
  scene->second.restate_standing(writes);
  context_.history.write(std::move(writes));
  for (const std::string& name : library_.names_of(id)) {
    context_.history.write(
        {{NameTable::kPrefix + name, library_.names().find(name)->SerializeAsString()}});
  }
}

void Renewal::renew_jobs() {
  for (const auto& [number, job] : board_.open_jobs()) {
    if (job->has_ended()) continue;
    context_.election.write_at_leisure([this, number = number] {
      const auto found = board_.jobs().find(number);
      if (found != board_.jobs().end() && !context_.may_lack_records) found->second.restate();
    });
  }
}

// Each sequence has an equal share, so that a long one crowds out no other. Its next frames come
// first.
void Renewal::renew_sequences() {
  const auto renew = [this](uint32_t number, const std::function<void(Sequence&)>& write) {
    context_.election.write_at_leisure([this, number, write] {
      Sequence* sequence = sequences_.find(number);
      if (sequence != nullptr && !context_.may_lack_records) write(*sequence);
    });
  };
  std::multimap<uint64_t, const Sequence*> by_size;
  for (const auto& [number, sequence] : sequences_.all()) {
    if (sequence.is_ending()) continue;
    uint64_t bytes = 0;
    for (const auto& entry : sequence.reels()) bytes += entry.second.ByteSizeLong();
    by_size.emplace(bytes, &sequence);
  }
  uint64_t room = kMostReelBytes;
  for (size_t left = by_size.size(); const auto& [size, sequence] : by_size) {
    const uint64_t end_of_share = room - room / left--;
    for (const auto& [first, reel] : sequence->reels()) {
      if (sequence->is_done_with(reel) && sequence->record().is_spent()) continue;
      if (room - end_of_share < reel.ByteSizeLong()) break;
      room -= reel.ByteSizeLong();
      renew(sequence->number(), [first = first](Sequence& one) { one.restate_reel(first); });
    }
    renew(sequence->number(), [](Sequence& one) { one.save(); });
  }
}

}  // namespace ferry
