// A sequence's files: whose turn it is to write each, and the steps that go to the outputs.

#include "base/frame_list.h"
#include "coordinator/sequences/sequence_board.h"
#include "render/image/deep_image.h"

namespace ferry {
namespace {

std::string body_of(SceneLibrary& library, const std::string& id) {
  const auto scene = library.scenes().find(id);
  if (scene == library.scenes().end() || scene->second.record().body().empty()) return id;
  return scene->second.record().body();
}

}  // namespace

void SequenceBoard::give_rank(pb::SequenceRecord& record) {
  constexpr double kLatestMicrosecond = 0x1p62;
  FarmState& farm = context_.leader.farm;
  const double time_of_day = std::clamp(record.submitted_at() * 1e6, 0.0, kLatestMicrosecond);
  record.set_rank(std::max<uint64_t>(
      {farm.last_rank() + 1, record.place(), static_cast<uint64_t>(time_of_day)}));
  record.set_restores(StoreKeys::count_claims_up_to(context_.leader.claim.key()));
  farm.raise_last_rank(record.rank());
}

// Such a sequence would wait for the other, which its artist may not cancel, and then fail.
void SequenceBoard::check_files_are_free(const pb::SubmitRequest& request,
                                         const pb::SequenceOrder& order) const {
  if (!request.replaces_only_own_files()) return;
  const std::vector<int> frames = parse_frame_list(order.frames());
  for (const Sequence* other : restless_) {
    const std::string& artist = other->intended().artist();
    if (other->is_ending() || artist == request.artist()) continue;
    if (const std::string path = other->file_shared_with(order.write(), frames); !path.empty()) {
      throw BadInput("{}: it is a file of sequence {}, which is {}'s; write to another path", path,
                     other->number(), artist);
    }
  }
}

std::string Sequence::path_of(uint32_t place) const { return paths_.at(frames_[place]); }

// A sequence of release 0.3.0 has no rank, and comes before all that have one.
WriterRank Sequence::rank() const {
  return {context_.leader.farm.id(), intended_.restores(),
          intended_.rank() != 0 ? intended_.rank() : intended_.place()};
}

std::optional<uint32_t> Sequence::place_of(const std::string& path) const {
  if (!paths_.may_have(path)) return std::nullopt;
  if (!has_ended()) return paths_.place_of(path, frames_);
  return paths_.place_of(path, parse_frame_list(record().order().frames()));
}

bool Sequence::has_yet_to_write(const std::string& path) const {
  if (record().ending() == pb::JobRecord::DONE) return false;
  const std::optional<uint32_t> place = place_of(path);
  if (!place || !has_ended()) return place && !has_finished(*place);
  return *place >= record().begun() || std::ranges::count(record().open(), *place) > 0 ||
         std::ranges::count(record().failed(), *place) > 0;
}

bool Sequence::was_in_hand_at_the_election(const std::string& path) const {
  const std::optional<uint32_t> place = inherited_.empty() ? std::nullopt : place_of(path);
  return place && std::ranges::count(inherited_, *place) > 0;
}

// Any frame's shot may ask for a deep file, so those names count whether or not one does.
std::string Sequence::file_shared_with(const std::string& pattern,
                                       std::span<const int> frames) const {
  const std::string& own = intended_.order().write();
  for (const auto& [one, other] :
       {std::pair(own, pattern), std::pair(deep_name_beside(own), pattern),
        std::pair(own, deep_name_beside(pattern))}) {
    if (one.empty() || other.empty()) continue;
    std::string path = OutputPaths(one).shared_with(frames_, OutputPaths(other), frames);
    if (!path.empty()) return path;
  }
  return "";
}

bool Sequence::shares_a_file_with(const Sequence& other) const {
  return !paths_.shared_with(frames_, other.paths_, other.frames_).empty();
}

// Each file's rank would keep the order by itself. But with this wait both sequences' files appear,
// and a later one can trust a file that it finds unchanged.
std::string Sequence::why_it_may_not_write(uint32_t place,
                                           std::span<const Sequence* const> earlier) const {
  const std::string path = without_case(path_of(place));
  for (const Sequence* other : earlier) {
    if (!other->has_yet_to_write(path)) continue;
    return fmt::format("sequence {0} is to write {1} first; `ferry cancel {0}` ends that one",
                       other->number(), path_of(place));
  }
  return "";
}

void Sequence::note_earlier_writers(Outputs::Target& target) const {
  const std::string path = without_case(target.path);
  for (const auto& entry : context_.sequences) {
    const Sequence& other = entry.second;
    const uint64_t its = other.rank().number;
    if (its >= rank().number) continue;
    if (its > target.abandoned && other.has_yet_to_write(path)) target.abandoned = its;
    const Duration left = other.made_at_ + kLifeOfARequest - context_.leader.runtime.now();
    if (left > target.doubted_for && other.was_in_hand_at_the_election(path))
      target.doubted_for = left;
  }
}

// It goes by the scene's body, since the scene's other shots change no pixel of this one.
Outputs::Target Sequence::target_of(uint32_t place, const pb::JobRecord& job,
                                    uint64_t kernel) const {
  const pb::SequenceOrder& order = intended_.order();
  const std::string& shot = job.recipe().empty() ? job.shot().id() : job.recipe();
  const std::string recipe =
      fmt::format("{} {} {:016x} {}{}", body_of(context_.library, job.scene()), shot, kernel,
                  order.denoise(), order.denoising().SerializeAsString());
  Outputs::Target target{.writer = {context_.leader.farm.outputs(), intended_.artist(),
                                    intended_.replaces_only_own_files(), rank()},
                         .path = path_of(place),
                         .recipe = BlobId::of(bytes_of(recipe)),
                         .denoising = denoising_of(order),
                         .bare_shot = job.bare_shot()};
  note_earlier_writers(target);
  return target;
}

// A farm that was replaced while it was down learns so only from its store. So in each term, no
// file is touched until the store has answered once.
bool Sequence::may_use_the_outputs(Frame& frame) {
  LeaderContext& leader = context_.leader;
  if (leader.farm.outputs().empty()) {
    try_later(frame,
              fmt::format("the leader, {}, was started without --outputs", leader.options.name));
    return false;
  }
  if (leader.claim.was_held_after(Instant::min())) return true;
  if (leader.runtime.now() - made_at_ >= kRepairDelay)
    try_later(frame, "the leader has yet to reach the store, which says if this farm was replaced");
  return false;
}

void Sequence::hear_trouble(uint32_t place, Frame& frame, const Outputs::Answer& answer) {
  if (answer.is_refused) return fail(place, answer.trouble, true);
  try_later(frame, answer.trouble);
}

void Sequence::look_for(uint32_t place, const Frame& frame) {
  if (!may_use_the_outputs(in_hand_.at(place))) return;
  const LeaderContext& leader = context_.leader;
  leader.options.outputs->look_for(
      target_of(place, frame.order.record, leader.farm.kernel()),
      resuming(place, [this, place](Frame& same, const Outputs::Answer& answer) {
        if (!answer.trouble.empty()) return hear_trouble(place, same, answer);
        if (same.job != 0) same.order = {};
        if (!answer.is_there) return go_on(same, same.job != 0 ? Step::kAwait : Step::kEnter);
        if (same.job == 0) intended_.set_unchanged(intended_.unchanged() + 1);
        finish(place);
      }));
}

void Sequence::write(uint32_t place, const Frame& frame) {
  const pb::JobRecord& job = job_of(frame)->record();
  context_.leader.options.outputs->write(
      frame.job, target_of(place, job, job.kernel()),
      resuming(place, [this, place](Frame& same, const Outputs::Answer& answer) {
        if (!answer.is_there) return hear_trouble(place, same, answer);
        ++traced_;
        last_traced_ = context_.leader.runtime.now();
        finish(place);
      }));
}

}  // namespace ferry
