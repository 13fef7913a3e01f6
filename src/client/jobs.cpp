#include "client/jobs.h"

#include <thread>

#include "base/error.h"
#include "base/system/notes.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using Seconds = FarmClient::Seconds;

// The pause before asking again for a finished job's tiles that could not be fetched.
constexpr Seconds kRetryPause = 50ms;

}  // namespace

pb::JobInfo await_news(FarmClient& farm, const pb::JobInfo& job) {
  if (job.state() == pb::JobInfo::DONE) {
    std::this_thread::sleep_for(kRetryPause);
    return look_up_job(farm, job.job());
  }
  pb::ApiRequest request;
  request.mutable_watch()->set_job(job.job());
  request.mutable_watch()->set_etag(job.etag());
  return farm.call(request).job();
}

pb::FarmInfo look_up_farm(FarmClient& farm) {
  pb::ApiRequest request;
  request.mutable_farm();
  return farm.call(request).farm();
}

pb::JobInfo look_up_job(FarmClient& farm, uint32_t job) {
  pb::ApiRequest request;
  request.mutable_job()->set_job(job);
  return farm.call(request).job();
}

pb::JobInfo look_up_latest(FarmClient& farm, uint32_t job) {
  pb::JobInfo info = look_up_job(farm, job);
  while (info.restarted_as() != 0) info = look_up_job(farm, info.restarted_as());
  return info;
}

pb::JobInfo change_job(FarmClient& farm, pb::JobChange change) {
  change.set_version(look_up_latest(farm, change.job()).version());
  pb::ApiRequest request;
  *request.mutable_change() = std::move(change);
  return farm.call(request).job();
}

uint32_t previous_try(const pb::FarmInfo& farm, const pb::SubmitRequest& request) {
  const std::string& artist = farm.caller().empty() ? request.artist() : farm.caller();
  uint32_t latest = 0;
  for (const pb::JobInfo& job : farm.jobs()) {
    const bool by_source = job.source() != 0 && request.source() != 0;
    const bool by_name = !job.submitted_as().empty() && !request.scene_name().empty();
    const bool same_id = job.scene() == request.scene();
    const bool same_name = by_name ? job.submitted_as() == request.scene_name() : same_id;
    // One file may have two paths.
    const bool same_scene =
        by_source ? job.source() == request.source() || (same_name && same_id) : same_name;
    const bool same_shot = job.shot_source() == request.shot_source() &&
                           (job.shot_source() != 0 || job.shot_name() == request.shot_name());
    if (job.artist() == artist && same_scene && same_shot && !job.has_sequence())
      latest = job.job();
  }
  return latest;
}

std::string fate_of_previous_try(FarmClient& farm, const pb::JobInfo& job) {
  const uint32_t number = job.previous_try();
  if (number == 0) return "Cancelled nothing: you have no earlier try of this scene and shot.";
  // The new job is accepted already, so a farm that is silent just now must not fail the command.
  pb::ApiRequest request;
  request.mutable_job()->set_job(number);
  const pb::ApiResponse response = farm.ask_once(request);
  if (!response.has_job())
    return fmt::format("Job {}, your previous try, is cancelled unless it had ended.", number);
  const pb::JobInfo& old = response.job();
  if (old.superseded_by() == 0) {
    return fmt::format("Cancelled nothing: job {}, your previous try, had {}.", number,
                       old.state() >= pb::JobInfo::DONE ? "ended" : "all its samples");
  }
  return fmt::format("Cancelled job {}, your previous try of {}, at {}% of {} spp.", number,
                     old.shot_name(), static_cast<int>(100 * old.progress()), old.samples());
}

void check_not_abandoned(const pb::JobInfo& job) {
  if (job.restarted_as() != 0) throw JobRestarted("job {} was {}", job.job(), job.reason());
  const std::string reason = job.reason().empty() ? "" : ": " + job.reason();
  if (job.superseded_by() != 0 && job.progress() > 0) {
    throw Failure("job {0} was cancelled{1}; `ferry preview {0}` fetches the samples that it has",
                  job.job(), reason);
  }
  if (job.state() == pb::JobInfo::CANCELLED) {
    throw Failure("job {} was cancelled{}", job.job(), reason);
  }
  if (job.bad_input()) throw BadInput("job {} failed{}", job.job(), reason);
  if (job.state() == pb::JobInfo::FAILED) throw Failure("job {} failed{}", job.job(), reason);
}

void check_is_the_same_job(const pb::JobInfo& job, const pb::JobInfo& later) {
  if (later.submitted_at() != job.submitted_at() || later.bare_shot() != job.bare_shot())
    throw Failure("job {} is now another job: the farm has been replaced", job.job());
}

void check_has_an_image(const pb::JobInfo& job) {
  if (!job.has_sequence()) return;
  throw BadInput(
      "{0} is a sequence, whose files the farm writes as {1}; `ferry status {0}` lists the jobs of "
      "the frames that are being traced",
      job.job(), job.sequence().write());
}

const pb::JobInfo& fetchable(const pb::JobInfo& job) {
  if (job.unfetchable().empty()) return job;
  throw Failure("job {}'s image cannot be fetched: {}", job.job(), job.unfetchable());
}

FinishedJob await_job(FarmClient& farm, pb::JobInfo job, ImageAssembler* assembler,
                      const std::function<void(const pb::JobInfo&)>& on_news, Awaited awaited) {
  std::optional<FarmClient::Clock::time_point> done_at;
  for (;; job = await_news(farm, job)) {
    check_not_abandoned(job);
    if (job.state() == pb::JobInfo::DONE && !done_at) done_at = FarmClient::Clock::now();
    bool whole = true;
    if (assembler != nullptr) {
      const uint32_t samples = assembler->shot().samples;
      const std::optional<std::string> trouble = assembler->fetch(job, samples);
      if (trouble && job.reason().empty()) job.set_reason(*trouble);
      assembler->refresh_viewer(job);
      whole = assembler->least_samples() == samples;
    }
    if (assembler == nullptr && job.state() == pb::JobInfo::DONE) fetchable(job);
    if (job.state() == pb::JobInfo::DONE && whole) return {std::move(job), *done_at};
    if (job.awaits_store() && awaited == Awaited::kImage && whole) {
      print_note("ferry: the image is complete, but job {} is not done: {}\n", job.job(),
                 job.reason());
      return {std::move(job), FarmClient::Clock::now()};
    }
    on_news(job);
  }
}

}  // namespace ferry
