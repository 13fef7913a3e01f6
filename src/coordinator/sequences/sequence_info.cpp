// What is said of a sequence: its state, why it waits, and its strip of frames.

#include "base/frame_list.h"
#include "coordinator/sequences/sequence.h"

namespace ferry {
namespace {

constexpr const char* kNoPlace = "it waits for one of its artist's three places";

void add_to_strip(const pb::FrameRun& frame, pb::SequenceInfo& info) {
  if (!info.strip().empty()) {
    pb::FrameRun& run = *info.mutable_strip()->rbegin();
    const auto step = static_cast<uint32_t>(frame.first() - run.last());
    if (run.state() == frame.state() && run.job() == 0 && frame.job() == 0 &&
        (run.first() == run.last() || run.step() == step)) {
      run.set_last(frame.last());
      run.set_step(step);
      return;
    }
  }
  *info.add_strip() = frame;
}

}  // namespace

uint32_t Sequence::count_finished() const { return record().begun() - record().open_size(); }

uint32_t Sequence::etag() const {
  pb::JobInfo info;
  describe_state(info);
  return static_cast<uint32_t>(hash_of(count_finished(), info.state(), record().sent()));
}

// What needs a person comes first, and then what the first frame that is under way says.
void Sequence::describe_state(pb::JobInfo& info) const {
  const auto say = [&](pb::JobInfo::State state, const std::string& reason) {
    info.set_state(state);
    info.set_reason(reason);
  };
  switch (record().ending()) {
    case pb::JobRecord::DONE: return say(pb::JobInfo::DONE, "");
    case pb::JobRecord::CANCELLED: return say(pb::JobInfo::CANCELLED, record().failure());
    case pb::JobRecord::FAILED: return say(pb::JobInfo::FAILED, record().failure());
    default: break;
  }
  if (record().paused()) {
    return say(pb::JobInfo::PAUSED,
               fmt::format("it was paused by request; `ferry resume {}` lets it go on", number()));
  }
  bool is_running = false;
  std::string wait;
  for (const auto& [place, frame] : in_hand_) {
    const auto of_it = [number = frames_[place]](const std::string& why) {
      return fmt::format("frame {}: {}", number, why);
    };
    const bool is_at_the_outputs = frame.step == Step::kLookFor || frame.step == Step::kWrite;
    const Instant now = context_.leader.runtime.now();
    if (is_at_the_outputs && !frame.trouble.empty())
      return say(pb::JobInfo::PAUSED, of_it("it waits for the outputs: " + frame.trouble));
    if (const Duration busy = now - frame.busy_since.value_or(now);
        is_at_the_outputs && busy >= kRepairDelay) {
      return say(pb::JobInfo::RUNNING,
                 of_it(fmt::format("it has waited {} for the outputs to {} {}",
                                   format_duration(seconds(busy)),
                                   frame.step == Step::kWrite ? "take" : "show", path_of(place))));
    }
    const pb::JobInfo job = job_of(frame) != nullptr ? job_of(frame)->info(false) : pb::JobInfo();
    if (job.stalled() || (job.state() == pb::JobInfo::PAUSED && !job.paused_by_request())) {
      info.set_stalled(job.stalled());
      return say(job.state(), of_it(job.reason()));
    }
    // A job that is done stays so, even if it has lost tiles that it cannot trace again.
    if (const Job* done = job_of(frame); job.state() == pb::JobInfo::DONE &&
                                         done->needs_tracing() && done->host().is_missing_blobs())
      return say(pb::JobInfo::PAUSED, of_it(done->obstacle()));
    is_running = is_running || job.state() == pb::JobInfo::RUNNING || frame.step >= Step::kWrite;
    std::string why = frame.trouble.empty() ? job.reason() : frame.trouble;
    if (job.paused_by_request()) why = kNoPlace;
    if (wait.empty() && !why.empty()) wait = of_it(why);
  }
  if (is_running) return say(pb::JobInfo::RUNNING, record().failure());
  if (wait.empty()) wait = holdup_;
  const auto is_ready = [](const auto& entry) {
    return entry.second.step == Step::kEnter && !entry.second.busy_since;
  };
  if (wait.empty() && std::ranges::all_of(in_hand_, is_ready)) wait = kNoPlace;
  const bool is_between_frames = !in_hand_.empty() || begun_ == record().sent();
  if (count_finished() > 0 && is_between_frames) return say(pb::JobInfo::RUNNING, wait);
  say(pb::JobInfo::QUEUED, wait.empty() ? "its first frames are being made ready" : wait);
}

void Sequence::draw_strip(pb::SequenceInfo& info) const {
  const std::vector<int> frames = parse_frame_list(record().order().frames());
  const std::set<uint32_t> open(record().open().begin(), record().open().end());
  const std::set<uint32_t> failed(record().failed().begin(), record().failed().end());
  for (uint32_t place = 0; place < total_; ++place) {
    pb::FrameRun one;
    one.set_first(frames[place]);
    one.set_last(frames[place]);
    one.set_step(1);
    const auto frame = in_hand_.find(place);
    const Job* job = frame != in_hand_.end() && !has_ended() ? job_of(frame->second) : nullptr;
    if (failed.contains(place)) {
      one.set_state(pb::FrameRun::FAILED);
    } else if (place < record().begun() && !open.contains(place)) {
      one.set_state(pb::FrameRun::WRITTEN);
    } else if (job != nullptr) {
      one.set_state(job->is_done() ? pb::FrameRun::WRITING : pb::FrameRun::TRACING);
      one.set_job(job->record().number());
      one.set_progress(job->record().progress());
    }
    add_to_strip(one, info);
  }
}

pb::JobInfo Sequence::info(bool in_detail) const {
  const pb::SequenceRecord& shown = record();
  pb::JobInfo info;
  info.set_job(number());
  describe_state(info);
  info.set_bad_input(has_ended() && shown.bad_input());
  info.set_artist(shown.artist());
  info.set_priority(shown.priority());
  info.set_scene(shown.scene());
  info.set_scene_name(shown.scene_name());
  info.set_shot_name(shown.shot_name());
  info.set_samples(shown.samples());
  if (info.state() == pb::JobInfo::DONE) info.set_least_samples(shown.samples());
  info.set_paths(shown.pixels() * shown.samples() * total_);
  info.set_submitted_at(shown.submitted_at());
  info.set_ended_at(shown.ended_at());
  info.set_version(shown.version());
  info.set_paused_by_request(shown.paused() && !has_ended());
  if (has_ended()) info.set_kept_seconds(seconds(kept_for()));
  info.set_etag(etag());

  pb::SequenceInfo& sequence = *info.mutable_sequence();
  sequence.set_frames(shown.order().frames());
  sequence.set_write(shown.order().write());
  sequence.set_denoise(shown.order().denoise());
  sequence.set_total(total_);
  sequence.set_sent(shown.sent());
  sequence.set_written(count_finished() - shown.failed_size());
  sequence.set_unchanged(shown.unchanged());
  sequence.set_failed(shown.failed_size());
  if (in_detail) draw_strip(sequence);

  // Only what etcd has counts, so the progress never falls.
  info.set_progress(static_cast<double>(sequence.written()) / total_);
  if (paced_since_ && traced_ > 0 && info.state() == pb::JobInfo::RUNNING)
    info.set_ends_in_s(seconds(last_traced_ - *paced_since_) / traced_ *
                       (total_ - count_finished()));
  return info;
}

}  // namespace ferry
