#include "coordinator/sequences/sequence.h"

#include "base/utf8.h"
#include "coordinator/sequences/frame_sizes.h"

namespace ferry {
namespace {

// So this many images at most wait on the workers for outputs that are full.
constexpr size_t kMostInHand = 6;
// So many failures have a common cause, and the other frames would fail too.
constexpr int kMostFailedFrames = 20;
constexpr Duration kFirstRetry = 250ms;

}  // namespace

Sequence::Sequence(SequenceContext& context, const pb::SequenceRecord& record, bool is_recorded)
    : RecordedSequence(context, record, is_recorded),
      frames_(check_sequence_order(record.order())),
      total_(static_cast<uint32_t>(frames_.size())),
      begun_(record.begun()),
      last_heard_(context.leader.runtime.now()) {
  const auto is_begun = [&](uint32_t place) { return place < begun_; };
  if (record.sent() > total_ || begun_ > record.sent() ||
      !std::ranges::all_of(record.open(), is_begun) ||
      !std::ranges::all_of(record.failed(), is_begun))
    throw BadInput("its record is malformed");
  if (is_recorded && (!has_ended() || kept_for() > Duration{})) {
    inherited_.assign(record.open().begin(), record.open().end());
    for (uint32_t place = begun_; place < min<size_t>(begun_ + kMostInHand, record.sent()); ++place)
      inherited_.push_back(place);
  }
  if (has_ended()) {
    frames_ = std::vector<int>();
    return;
  }
  for (const uint32_t place : record.open()) in_hand_.try_emplace(place);
}

bool Sequence::has_finished(uint32_t place) const {
  return place < begun_ && !in_hand_.contains(place);
}

bool Sequence::adopt(const pb::JobRecord& job) {
  const uint32_t place = job.frame();
  if (is_ending() || place >= intended_.sent() || has_finished(place)) return false;
  for (; begun_ <= place; ++begun_) in_hand_.try_emplace(begun_);
  Frame& frame = in_hand_.at(place);
  if (frame.job != 0) return false;
  frame.job = job.number();
  widen(*intended_.mutable_sizes()->mutable_largest(), size_of(job));
  keep_room();
  return true;
}

bool Sequence::has_job(uint32_t job) const {
  return std::ranges::any_of(in_hand_, [&](const auto& entry) { return entry.second.job == job; });
}

// Null while the job is being recorded.
const Job* Sequence::job_of(const Frame& frame) const {
  const auto job = context_.board.jobs().find(frame.job);
  return job == context_.board.jobs().end() ? nullptr : &job->second;
}

void Sequence::count_writes(Allowance& allowance) const {
  for (const auto& [place, frame] : in_hand_) {
    if (frame.step == Step::kWrite && frame.busy_since && allowance.writes > 0) --allowance.writes;
  }
}

void Sequence::review(Allowance& allowance, std::span<const Sequence* const> earlier) {
  if (record().number() == 0) return;
  if (has_ended()) {
    for (const auto& [place, frame] : std::exchange(in_hand_, {})) {
      if (frame.job != 0) context_.discard(frame.job);
    }
    frames_ = std::vector<int>();
  }
  drop_reels();
  if (is_ending()) return;
  // Two histories that were merged may each have finished the frames that the other had not.
  if (begun_ == total_ && in_hand_.empty()) {
    return end(intended_.failed().empty() ? pb::JobRecord::DONE : pb::JobRecord::FAILED,
               std::string(intended_.failure()));
  }
  const LeaderContext& leader = context_.leader;
  if (has_frames_to_finish()) hear_its_client();  // That may be waiting for room.
  if (!is_acknowledged() && leader.runtime.now() - last_heard_ >= leader.options.keep_unused)
    return end(pb::JobRecord::FAILED, "its client stopped before it had sent every frame");
  if (record().paused()) paced_since_.reset();

  bool is_under_way = false;
  for (auto& [place, frame] : in_hand_) {
    follow_job(frame, allowance);
    is_under_way = is_under_way || is_traced(frame);
  }
  // One more is made ready than can be traced, so that it starts as soon as another ends.
  const bool is_next = is_under_way || outranks_the_last(allowance);
  if (!record().paused()) take_frames(allowance.jobs + (is_next ? 1 : 0), earlier);
  for (auto& [place, frame] : in_hand_) {
    if (is_ending()) return;
    const bool is_coming = frame.job == 0 && frame.step < Step::kEnter && frame.trouble.empty();
    const bool has_room =
        frame.step == Step::kEnter && context_.board.rooms().jobs_of(number()).empty();
    if (!frame.busy_since && (has_room || leader.runtime.now() >= frame.next_try))
      take_step(place, frame, allowance);
    if (is_coming && !record().paused() && allowance.jobs > 0) --allowance.jobs;
  }
}

void Sequence::take_frames(uint32_t wanted, std::span<const Sequence* const> earlier) {
  holdup_.clear();
  auto ready = std::ranges::count_if(in_hand_, [](const auto& entry) {
    return entry.second.job == 0 && entry.second.step != Step::kRecord;
  });
  for (; ready < wanted && in_hand_.size() < kMostInHand && begun_ < total_; ++ready) {
    if (begun_ == record().sent()) {
      holdup_ = fmt::format("it waits for its client to send frame {}", frames_[begun_]);
      return;
    }
    holdup_ = why_it_may_not_write(begun_, earlier);
    if (!holdup_.empty()) return;
    in_hand_.try_emplace(begun_++);
  }
}

// An upgrade may start the job again under another number, and `ferry remove` may forget it. A job
// that was paused stays so until one of its artist's places is free.
void Sequence::follow_job(Frame& frame, Allowance& allowance) {
  if (frame.job == 0 || frame.step == Step::kRecord) return;
  JobBoard& board = context_.board;
  const pb::JobRecord* job = board.record_of(frame.job);
  if (job == nullptr) {
    if (!frame.busy_since) start_again(frame);
    return;
  }
  if (const uint32_t successor = job->restarted_as(); successor != 0) {
    context_.discard(std::exchange(frame.job, successor));
    return;
  }
  const auto found = board.jobs().find(frame.job);
  if (found == board.jobs().end() || found->second.is_ending()) return;
  const pb::JobRecord& now = found->second.intended();
  const bool pauses = intended_.paused() || (now.paused() && !take_a_place(allowance));
  if (now.paused() == pauses && now.priority() == intended_.priority()) return;
  pb::JobChange change;
  change.set_paused(pauses);
  change.set_priority(intended_.priority());
  found->second.change(change);
}

void Sequence::take_step(uint32_t place, Frame& frame, Allowance& allowance) {
  switch (frame.step) {
    case Step::kRead: return read(place);
    case Step::kLookFor: return look_for(place, frame);
    case Step::kEnter: return try_to_enter(place, frame, allowance);
    case Step::kAwait:
    case Step::kWrite:
      await(place, frame);
      if (frame.step != Step::kWrite || allowance.writes == 0) return;
      --allowance.writes;
      return write(place, frame);
    case Step::kRecord: return;
  }
}

void Sequence::go_on(Frame& frame, Step step) {
  frame.step = step;
  frame.trouble.clear();
  frame.failures = 0;
  context_.on_news();
}

void Sequence::try_later(Frame& frame, const std::string& trouble) {
  const std::string text = fmt::format("{:.1000}", as_plain_text(trouble));
  if (frame.trouble.empty())
    context_.leader.runtime.warn("sequence {} waits: {}", LogField("job", number()), text);
  frame.trouble = text;
  frame.next_try = context_.leader.runtime.now() + backed_off(kFirstRetry, frame.failures++);
}

// That is no trouble, since the frame has room once the sequence's other jobs have gone.
void Sequence::await_room(Frame& frame) {
  frame.next_try = context_.leader.runtime.now() + backed_off(kFirstRetry, frame.failures++);
}

void Sequence::start_again(Frame& frame) {
  context_.discard(std::exchange(frame.job, 0));
  go_on(frame, Step::kRead);
}

void Sequence::read(uint32_t place) {
  const pb::ReelRecord* reel = reel_with(place);
  if (reel == nullptr) return fail(place, "the farm has lost its record, or its scene's", false);
  const auto take = [this, place](Frame& frame, Result<JobWithShot> made) {
    if (!made.value) return fail(place, made.error, true);
    frame.order = std::move(*made.value);
    // Release 0.3.0 recorded no sizes, so its sequences get their room here.
    widen(*intended_.mutable_sizes()->mutable_largest(), size_of(frame.order.record));
    go_on(frame, Step::kLookFor);
  };
  const auto make = [this, place, take](Frame& frame, Result<Bytes> first_shot) {
    const pb::ReelRecord& found = *reel_with(place);
    if (!first_shot.value) {
      const BlobLoss loss = context_.board.shots().loss_of(found.needs());
      if (loss.is_final) return fail(place, loss.why, false);
      return try_later(frame, "its shot cannot be read: " + first_shot.error);
    }
    pb::SceneRecord scene = context_.library.scenes().at(found.needs().scene()).record();
    context_.leader.runtime.offload(
        Runtime::Pool::kCompute,
        [sequence = intended_, found, place, text = std::move(*first_shot.value),
         scene = std::move(scene)] { return job_of_frame(sequence, found, place, text, scene); },
        resuming(place, take));
  };
  context_.board.shots().read(reel->needs().shot(), resuming(place, make));
}

// etcd has the job's shot, so it matters little if no worker takes that now. The job then waits for
// workers as any does, and counts in the backlog that starts them.
void Sequence::enter(uint32_t place, const Frame& frame) {
  const BlobHold hold = context_.leader.holds.hold_shot(job_blobs(frame.order.record), true);
  const auto add = resuming(place, [this, hold](Frame& same, const std::string& /*error*/) {
    pb::JobRecord record = same.order.record;
    record.set_priority(intended_.priority());
    record.set_paused(intended_.paused());
    try {
      same.job = context_.board.add_frame(std::move(record), same.order.shot, same.order.packed);
    } catch (const Error&) {
      return await_room(same);
    }
    same.order = {};
    if (!paced_since_) {
      paced_since_ = context_.leader.runtime.now();
      traced_ = 0;
    }
    go_on(same, Step::kAwait);
  });
  context_.directory.store_common(frame.order.shot, frame.order.record.shot(), add);
}

// A job that is done must be kept open, or tiles that it loses would not be traced again.
void Sequence::await(uint32_t place, Frame& frame) try {
  frame.step = Step::kAwait;
  if (job_of(frame) == nullptr || !job_of(frame)->has_ended()) return;
  const Job& job = context_.board.find(frame.job);
  const pb::JobRecord& record = job.record();
  if (record.restarted_as() != 0) return;
  if (record.ending() == pb::JobRecord::FAILED) {
    if (record.bad_input() || frame.has_failed_once)
      return fail(place, record.failure(), record.bad_input());
    frame.has_failed_once = true;
  }
  if (!job.is_done() || !job.why_unfetchable().empty() ||
      (job.needs_tracing() && !job.is_of_this_version()))
    return start_again(frame);
  if (!job.needs_tracing()) frame.step = Step::kWrite;
} catch (const NotYetKnown&) {
  frame.next_try = context_.leader.runtime.now() + kUpkeepPeriod;
}

void Sequence::fail(uint32_t place, const std::string& why, bool is_bad_input) {
  if (intended_.failed().empty()) {
    intended_.set_failure(fmt::format("frame {} failed: {:.1000}", frames_[place], as_utf8(why)));
    intended_.set_bad_input(is_bad_input);
  }
  intended_.add_failed(place);
  finish(place);
}

void Sequence::finish(uint32_t place) {
  go_on(in_hand_.at(place), Step::kRecord);
  intended_.set_begun(begun_);
  intended_.clear_open();
  for (const auto& [other, frame] : in_hand_) {
    if (frame.step != Step::kRecord) intended_.add_open(other);
  }
  if ((begun_ == total_ && intended_.open().empty()) ||
      intended_.failed_size() >= kMostFailedFrames)
    intend_ending(intended_.failed().empty() ? pb::JobRecord::DONE : pb::JobRecord::FAILED);
  save({}, [this, place] {
    if (const uint32_t job = in_hand_.extract(place).mapped().job; job != 0) context_.discard(job);
  });
}

}  // namespace ferry
