// A sequence's files: whose turn it is to write each, and the steps that go to the outputs.

#include "coordinator/sequences/sequence.h"

namespace ferry {
namespace {

std::string body_of(SceneLibrary& library, const std::string& id) {
  const auto scene = library.scenes().find(id);
  if (scene == library.scenes().end() || scene->second.record().body().empty()) return id;
  return scene->second.record().body();
}

}  // namespace

std::string Sequence::path_of(uint32_t place) const {
  return output_path(intended_.order(), frames_[place]);
}

bool Sequence::will_write(int frame, const std::string& path) const {
  const auto found = std::ranges::lower_bound(frames_, frame);
  if (found == frames_.end() || *found != frame) return false;
  const auto place = static_cast<uint32_t>(found - frames_.begin());
  return !has_finished(place) && path_of(place) == path;
}

// Two patterns that differ may agree for some frames, as ### and #### do from 1000 on.
bool Sequence::shares_a_file_with(const Sequence& other) const {
  std::vector<int> both;
  std::ranges::set_intersection(frames_, other.frames_, std::back_inserter(both));
  const auto is_shared = [&](int frame) {
    return output_path(intended_.order(), frame) == output_path(other.intended_.order(), frame);
  };
  return !both.empty() && (is_shared(both.front()) || is_shared(both.back()));
}

// The sequence that was submitted last must be the last to write a file.
std::string Sequence::why_it_may_not_write(uint32_t place,
                                           std::span<const Sequence* const> earlier) const {
  const std::string path = path_of(place);
  for (const Sequence* other : earlier) {
    if (!other->will_write(frames_[place], path)) continue;
    return fmt::format("sequence {0} is to write {1} first; `ferry cancel {0}` ends that one",
                       other->number(), path);
  }
  return "";
}

// It goes by the scene's body, since the scene's other shots change no pixel of this one.
Outputs::Target Sequence::target_of(uint32_t place, const pb::JobRecord& job,
                                    uint64_t kernel) const {
  const pb::SequenceOrder& order = intended_.order();
  const std::string& shot = job.recipe().empty() ? job.shot().id() : job.recipe();
  const std::string recipe =
      fmt::format("{} {} {:016x} {}{}", body_of(context_.library, job.scene()), shot, kernel,
                  order.denoise(), order.denoising().SerializeAsString());
  return {path_of(place), BlobId::of(bytes_of(recipe)), denoising_of(order), job.bare_shot()};
}

void Sequence::look_for(uint32_t place, const Frame& frame) {
  const LeaderContext& leader = context_.leader;
  if (!leader.options.outputs) {
    return try_later(
        in_hand_.at(place),
        fmt::format("the leader, {}, was started without --outputs", leader.options.name));
  }
  leader.options.outputs->look_for(
      target_of(place, frame.order.record, leader.farm.kernel()),
      resuming(place, [this, place](Frame& same, const Outputs::Answer& answer) {
        if (!answer.trouble.empty()) return try_later(same, answer.trouble);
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
        if (!answer.is_there) return try_later(same, answer.trouble);
        ++traced_;
        last_traced_ = context_.leader.runtime.now();
        finish(place);
      }));
}

}  // namespace ferry
