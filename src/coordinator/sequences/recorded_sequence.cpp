#include "coordinator/sequences/recorded_sequence.h"

namespace ferry {
namespace {

constexpr size_t kMostReelsDroppedAtOnce = 8;

std::string reel_key(const pb::ReelRecord& reel) {
  return fmt::format("{}{:010}/{:06}", RecordedSequence::kReelPrefix, reel.needs().number(),
                     first_of(reel));
}

}  // namespace

RecordedSequence::RecordedSequence(SequenceContext& context, const pb::SequenceRecord& record,
                                   bool is_recorded)
    : context_(context), intended_(record) {
  if (is_recorded) record_ = record;
  if (has_ended()) ended_since_ = context.leader.clock.time_of(record.ended_by());
}

Duration RecordedSequence::kept_for() const {
  const LeaderContext& leader = context_.leader;
  return std::max(Duration{},
                  ended_since_ + leader.options.limits.keep_images - leader.runtime.now());
}

void RecordedSequence::load(pb::ReelRecord reel) {
  job_blobs(reel.needs());  // Throws BadInput if an id is malformed.
  if (reel.needs().place() == 0 || reels_.contains(first_of(reel)) ||
      uint64_t{first_of(reel)} + reel.count() > intended_.sent())
    throw BadInput("its frames are not the sequence's");
  if (!context_.library.scenes().contains(reel.needs().scene()))
    throw BadInput("its scene has no record that can be read");
  context_.board.hold_for_later(reel.needs());
  reels_[first_of(reel)] = std::move(reel);
}

void RecordedSequence::add(pb::ReelRecord reel) {
  FERRY_ASSERT(first_of(reel) == intended_.sent());
  reel.mutable_needs()->set_number(number());
  context_.board.hold_for_later(reel.needs());
  context_.leader.history.write({{reel_key(reel), reel.SerializeAsString()}});
  intended_.set_sent(end_of(reel));
  if (reel.needs().scene() != intended_.scene()) {
    intended_.set_has_many_scenes(true);
    if (!intended_.order().keep_scenes()) intended_.set_is_spent(true);
  }
  reels_[first_of(reel)] = std::move(reel);
}

void RecordedSequence::change(const pb::JobChange& change) {
  if (is_ending() || !apply_change(change, intended_)) return;
  intended_.set_changed_in(context_.leader.history.next_serial());
  save();
}

void RecordedSequence::intend_ending(pb::JobRecord::Ending ending) {
  intended_.set_ending(ending);
  intended_.set_ended_by(context_.leader.clock.read());
  intended_.set_ended_at(context_.leader.runtime.unix_seconds());
  if (ending != pb::JobRecord::DONE) intended_.set_is_spent(true);
}

void RecordedSequence::end(pb::JobRecord::Ending ending, const std::string& failure) {
  if (is_ending()) return;
  intend_ending(ending);
  intended_.set_failure(failure);
  save();
}

void RecordedSequence::spend() {
  if (intended_.is_spent()) return;
  intended_.set_is_spent(true);
  save();
}

void RecordedSequence::give_up_scene(const std::string& id) {
  FERRY_ASSERT(has_ended());
  spend();
  std::erase_if(reels_, [&](const auto& entry) {
    const bool has_it = entry.second.needs().scene() == id;
    if (has_it) drop(entry.second);
    return has_it;
  });
}

void RecordedSequence::save(Election::Writes writes, Runtime::Task on_commit) {
  writes[record_key(number())] = intended_.SerializeAsString();
  context_.leader.history.write(
      std::move(writes),
      lifetime_.guard([this, record = intended_, on_commit = std::move(on_commit)] {
        if (!has_ended()) ended_since_ = context_.leader.runtime.now();
        record_ = record;
        on_commit();
        context_.on_news();
      }));
}

void RecordedSequence::restate_reel(uint32_t first) {
  const auto reel = reels_.find(first);
  if (reel == reels_.end()) return;
  Election::Writes writes = {{reel_key(reel->second), reel->second.SerializeAsString()}};
  digests_.restate(number(), first, reel->second.count(), writes);
  context_.leader.history.write(std::move(writes));
}

const pb::ReelRecord* RecordedSequence::reel_with(uint32_t place) const {
  const auto after = reels_.upper_bound(place);
  if (after == reels_.begin() || end_of(std::prev(after)->second) <= place) return nullptr;
  return &std::prev(after)->second;
}

bool RecordedSequence::is_done_with(const pb::ReelRecord& reel) const {
  const auto is_in_it = [&](uint32_t place) {
    return first_of(reel) <= place && place < end_of(reel);
  };
  return has_ended() ||
         (end_of(reel) <= record_.begun() && std::ranges::none_of(record_.open(), is_in_it));
}

bool RecordedSequence::was_pushed_for_it(const pb::ReelRecord& reel) const {
  return record_.has_many_scenes() && reel.needs().source() != 0;
}

// The scene that was pushed last has the source's name until the next one comes, and can be freed
// only then.
void RecordedSequence::drop_reels() {
  if (has_ended() && kept_for() == Duration{}) spend();
  if (!record_.is_spent()) return;
  size_t dropped = 0;
  for (auto next = reels_.begin(); next != reels_.end() && dropped < kMostReelsDroppedAtOnce;) {
    const pb::ReelRecord& reel = next->second;
    if (!has_ended() && first_of(reel) >= record_.begun()) return;
    const bool awaits_the_next = !has_ended() && was_pushed_for_it(reel) &&
                                 context_.library.names().is_named(reel.needs().scene());
    if (!is_done_with(reel) || awaits_the_next) {
      ++next;
      continue;
    }
    drop(reel);
    next = reels_.erase(next);
    ++dropped;
  }
}

void RecordedSequence::drop(const pb::ReelRecord& reel) {
  context_.board.release(reel.needs());
  HeldScene& scene = context_.library.scenes().at(reel.needs().scene());
  const auto is_its_own = [&](uint32_t pin) {
    const pb::JobRecord* job = context_.board.record_of(pin);
    return job != nullptr && job->sequence() == number();
  };
  if (was_pushed_for_it(reel) && std::ranges::all_of(scene.pins(), is_its_own))
    context_.spent_scenes.free(scene, intended_.artist());
  context_.leader.history.write({{reel_key(reel), std::nullopt}});
}

}  // namespace ferry
