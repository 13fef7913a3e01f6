// A sequence's room on the farm, and its frames' places among their artist's three.

#include "coordinator/sequences/frame_sizes.h"
#include "coordinator/sequences/sequence.h"

namespace ferry {
namespace {

// A frame with less progress gives its place to one of a higher priority, and starts again later.
constexpr double kLittleProgress = 0.1;

}  // namespace

void Sequence::add_sizes(const pb::FrameSizes& sizes) {
  const bool grows = needs_more_room(sizes.largest(), intended_.sizes().largest());
  ferry::add_sizes(sizes, *intended_.mutable_sizes());
  keep_room();
  if (grows) context_.board.claim_room();
}

void Sequence::keep_room() {
  SequenceRooms::Room& room = context_.board.rooms()[number()];
  room.artist = intended_.artist();
  room.scene = intended_.scene();
  room.has_ended = has_ended();
  room.largest = with_size({}, intended_.sizes().largest());
  room.paths = 0;
  if (is_ending() || record().paused() || !has_frames_to_finish()) return;
  const auto has_no_job = [](const auto& entry) {
    return entry.second.job == 0 && entry.second.step != Step::kRecord;
  };
  const uint64_t frames = intended_.sent() - begun_ + std::ranges::count_if(in_hand_, has_no_job);
  const uint64_t mean = intended_.sizes().paths() / intended_.sent();
  room.paths = frames * (mean > 0 ? mean : intended_.pixels() * intended_.samples());
}

uint32_t Sequence::count_queued() const {
  return static_cast<uint32_t>(std::ranges::count_if(in_hand_, [&](const auto& entry) {
    const Frame& frame = entry.second;
    if (frame.job == 0) return frame.step == Step::kEnter && frame.busy_since.has_value();
    const Job* job = job_of(frame);
    return job != nullptr ? !job->is_ending() : context_.board.record_of(frame.job) != nullptr;
  }));
}

// Whether it takes one of its artist's places. A job that cannot be traced takes none, but one that
// is being resumed does.
bool Sequence::is_traced(const Frame& frame) const {
  if (frame.job == 0) return frame.step == Step::kEnter && frame.busy_since;
  const Job* job = job_of(frame);
  if (job == nullptr) return true;
  return !job->is_ending() && !job->intended().paused() && !job->room().is_too_large &&
         (job->record().paused() || job->obstacle().empty());
}

bool Sequence::has_hardly_begun(const Frame& frame) const {
  const Job* job = job_of(frame);
  return job != nullptr && frame.step == Step::kAwait && is_traced(frame) &&
         job->record().progress() < kLittleProgress;
}

// Frames that could not be traced for a while may find that others have taken their places.
void Sequence::count_jobs(Allowance& allowance) {
  const uint32_t queued = count_queued();
  allowance.extras -= min(allowance.extras, queued - min(queued, 1U));
  for (const auto& [place, frame] : in_hand_) {
    if (!is_traced(frame)) continue;
    if (allowance.jobs > 0) {
      --allowance.jobs;
    } else if (job_of(frame) != nullptr) {
      pb::JobChange pause;
      pause.set_paused(true);
      context_.board.jobs().at(frame.job).change(pause);
    }
    if (!is_ending() && has_hardly_begun(frame) && !outranks_the_last(allowance))
      allowance.last = this;
  }
}

bool Sequence::outranks_the_last(const Allowance& allowance) const {
  return allowance.last != nullptr && allowance.last->intended().priority() < intended_.priority();
}

// A place that another gives up is free at the next review, once that frame's job is ending.
bool Sequence::take_a_place(Allowance& allowance) {
  if (allowance.jobs > 0) {
    --allowance.jobs;
    return true;
  }
  if (outranks_the_last(allowance)) std::exchange(allowance.last, nullptr)->give_up_a_place();
  return false;
}

void Sequence::give_up_a_place() {
  for (auto entry = in_hand_.rbegin(); entry != in_hand_.rend(); ++entry) {
    if (has_hardly_begun(entry->second)) return start_again(entry->second);
  }
}

// The board is asked beforehand, so that a frame which it would refuse takes nobody's place.
void Sequence::try_to_enter(uint32_t place, Frame& frame, Allowance& allowance) {
  const bool is_extra = count_queued() > 0;
  if (intended_.paused() || (is_extra && allowance.extras == 0) ||
      (allowance.jobs == 0 && !outranks_the_last(allowance)))
    return;
  try {
    if (!context_.board.rooms().jobs_of(number()).empty())
      context_.board.check_room(frame.order.record);
  } catch (const Error&) {
    return await_room(frame);
  }
  if (!take_a_place(allowance)) return;
  if (is_extra) --allowance.extras;
  enter(place, frame);
}

}  // namespace ferry
