#include "cli/output/delivery.h"

#include <nlohmann/json.hpp>

#include "base/system/file.h"
#include "base/system/notes.h"
#include "base/units.h"
#include "cli/ops/signals.h"
#include "cli/options/options.h"
#include "cli/output/job_json.h"
#include "cli/output/progress_bar.h"
#include "cli/output/sequence_progress.h"
#include "client/finishing/denoiser.h"
#include "client/finishing/farm_denoiser.h"
#include "protocol/api/farm_report.h"
#include "render/image/image_output.h"

namespace ferry {
namespace {

using Clock = FarmClient::Clock;

double seconds_since(Clock::time_point start) {
  return FarmClient::Seconds(Clock::now() - start).count();
}

// The rate and the time left count only from when the job was last seen to start running.
class JobProgress {
 public:
  explicit JobProgress(uint32_t job) : bar_(fmt::format("Job {}", job)) {}

  void show(const pb::JobInfo& job) {
    const bool running = job.state() == pb::JobInfo::RUNNING;
    if (!running || state_ != job.state() || job.has_training()) {
      since_ = Clock::now();
      const double inherited =
          static_cast<double>(job.inherited_paths()) / static_cast<double>(job.paths());
      progress_since_ = max(job.progress(), inherited);
      bar_.restart(progress_since_);
    }
    announce_pause(job);
    state_ = job.state();

    std::string detail = running ? fmt::format("{}/{} spp", job.least_samples(), job.samples())
                                 : state_name(job.state());
    if (running && job.has_training())
      detail = fmt::format("training the light cache, {}%", static_cast<int>(100 * job.training()));
    if (!job.reason().empty()) {
      detail += ": " + job.reason();
    } else if (const double gained = job.progress() - progress_since_; gained > 0) {
      const double rate = gained * static_cast<double>(job.paths()) / seconds_since(since_);
      detail += fmt::format(", {} samples/s", format_count(rate));
    }
    bar_.update(max(job.progress(), progress_since_), detail);
  }

 private:
  // The reason is printed on lines of its own, since the bar has no room for it, and a log would
  // miss it.
  void announce_pause(const pb::JobInfo& job) const {
    const bool paused = job.state() == pb::JobInfo::PAUSED;
    if (paused == (state_ == pb::JobInfo::PAUSED)) return;
    print_note("Job {} {}.\n", job.job(), paused ? "is paused: " + job.reason() : "goes on");
  }

  ProgressBar bar_;
  std::optional<pb::JobInfo::State> state_;
  Clock::time_point since_;
  double progress_since_ = 0;
};

// The workers' counters lag behind the image, so they are read again. A failure to read them does
// not hold up the image.
pb::JobInfo with_latest_counters(FarmClient& farm, const pb::JobInfo& job) {
  pb::ApiRequest request;
  request.mutable_job()->set_job(job.job());
  const pb::ApiResponse response = farm.ask_once(request);
  return response.has_job() ? response.job() : job;
}

}  // namespace

void Delivery::add_to(CLI::App& command) {
  add_image_option(command, output_);
  command.add_option("--stats", stats_, "Write counts and times here, as JSON")->type_name("FILE");
  display_.add_to(command);
  finishing_.add_to(command);
}

void Delivery::check_outputs(const std::vector<OutputFrame>& frames) const {
  if (!output_.empty()) check_image_name(output_);
  ferry::check_outputs(output_, stats_, frames);
  if (!output_.empty()) finishing_.check_colors(output_);
}

void Delivery::check_denoiser(FarmClient& farm) const {
  if (denoises() && (Denoiser::is_installed() || !FarmDenoiser(farm).has_workers()))
    Denoiser::installed();
}

void Delivery::check_suits(const pb::JobInfo& job) const {
  if (!output_.empty() || !stats_.empty() || display_.viewer() != nullptr) check_has_an_image(job);
  if (job.has_sequence() && finishing_.denoises() && !job.sequence().denoise())
    throw BadInput("--denoise: sequence {} was submitted without it", job.job());
}

Delivery Delivery::of(const Pass& pass, const Passes& all) const {
  all.require_apart(output_);
  all.require_apart(stats_);
  Delivery own = *this;
  own.output_ = pass.in(output_);
  own.stats_ = pass.in(stats_);
  return own;
}

Delivery Delivery::of(OutputFrame frame) const {
  Delivery own = *this;
  own.output_ = numbered(output_, frame);
  own.stats_ = numbered(stats_, frame);
  return own;
}

void Delivery::await(FarmClient& farm, const FarmOption& option, uint32_t number,
                     std::optional<Clock::time_point> submitted) const {
  for (;;) {
    try {
      if (!deliver(farm, option, number, submitted)) await_sequence(farm, option, number);
      return;
    } catch (const JobRestarted& news) {
      print_note("note: {}.\n", news.what());
      number = look_up_job(farm, number).restarted_as();
    }
  }
}

// Shows the job's progress until it is done. A viewer is shown its tiles in any case.
void Delivery::follow(FarmClient& farm, const pb::JobInfo& job, bool wants_tiles,
                      Arrival& arrival) const {
  Viewer* viewer = display_.viewer();
  const bool streams =
      wants_tiles && is_exr_name(output_) && !finishing_.denoises() && !finishing_.converts();
  arrival.streams_exr = streams;
  std::optional<ImageAssembler>& assembler = arrival.assembler;
  if (wants_tiles || viewer != nullptr) {
    assembler.emplace(farm, job,
                      ImageAssembler::Outputs{.final_exr = streams ? output_ : "",
                                              .keeps_image = !streams || viewer != nullptr,
                                              .viewer = viewer});
  }
  if (viewer != nullptr)
    viewer->begin(output_.empty() ? fmt::format("job {}", job.job()) : output_, assembler->image());
  JobProgress progress(job.job());
  arrival.finished = await_job(
      farm, job, assembler ? &*assembler : nullptr,
      [&](const pb::JobInfo& news) { progress.show(news); },
      output_.empty() && viewer == nullptr ? Awaited::kEnd : Awaited::kImage);
}

// Workers fail to denoise if tiles have been lost. So before it gives up on them, a client that
// cannot take their place fetches the plain image, which waits for those tiles, and asks them once
// more.
void Delivery::receive(FarmClient& farm, const pb::JobInfo& job, Arrival& arrival) const {
  std::optional<FarmDenoiser> workers;
  if (denoises()) workers.emplace(farm);
  if (!workers || (!workers->has_workers() && Denoiser::is_installed()))
    return follow(farm, job, !output_.empty(), arrival);

  follow(farm, job, false, arrival);
  const Clock::time_point done = arrival.finished.first_seen_done;
  for (int tries = Denoiser::is_installed() ? 1 : 2; tries > 0; --tries) {
    arrival.streams_exr = is_exr_name(output_) && !finishing_.converts();
    arrival.assembler.emplace(
        farm, job,
        ImageAssembler::Outputs{.final_exr = arrival.streams_exr ? output_ : "",
                                .keeps_image = !arrival.streams_exr,
                                .is_denoised = true});
    const std::optional<std::string> trouble = workers->fetch(job, *arrival.assembler);
    if (!trouble) {
      arrival.denoised_blocks = workers->blocks_denoised();
      return finishing_.warn_unless_guided(arrival.assembler->image());
    }
    print_note("note: the workers could not denoise the image: {}.\n", *trouble);
    follow(farm, look_up_job(farm, job.job()), true, arrival);
    arrival.assembler->check_is_its_job(job);
    arrival.finished.first_seen_done = done;
  }
}

// Returns false, having done nothing, if the job is a sequence.
bool Delivery::deliver(FarmClient& farm, const FarmOption& option, uint32_t number,
                       std::optional<Clock::time_point> submitted) const {
  const std::string to_fetch =
      option.suggest(fmt::format("wait {} -o {}", number, output_.empty() ? "FILE.exr" : output_));
  const OnInterruption note =
      say_if_interrupted(fmt::format("Job {} goes on. {} waits for it, and {} ends it.", number,
                                     to_fetch, option.suggest(fmt::format("cancel {}", number))));
  if (!output_.empty()) farm.expect_bulk_data();
  pb::JobInfo job = look_up_job(farm, number);
  check_suits(job);
  if (job.has_sequence()) return false;
  check_not_abandoned(job);
  const bool was_warned = submitted && job.copies() == 1;  // By the submit.
  Arrival arrival;
  receive(farm, job, arrival);
  job = std::move(arrival.finished.info);
  std::optional<ImageAssembler>& assembler = arrival.assembler;
  if (arrival.streams_exr) {
    assembler->commit_exr();
  } else if (!output_.empty()) {
    finishing_.write(assembler->image(), output_);
  }
  const double fetch_seconds = seconds_since(arrival.finished.first_seen_done);
  const double traced_at = max(job.ended_at(), job.nearly_done_at());  // It may await the store.
  const double wall_seconds =
      submitted ? seconds_since(*submitted) : traced_at - job.submitted_at() + fetch_seconds;

  if (!stats_.empty()) {
    nlohmann::ordered_json stats = {
        {"job", number}, {"wall_s", wall_seconds}, {"last_fetch_s", fetch_seconds}};
    if (denoises()) stats["blocks_denoised_by_workers"] = arrival.denoised_blocks;
    stats.update(job_figures(with_latest_counters(farm, job), wall_seconds));
    write_file_atomically(stats_, bytes_of(stats.dump(2) + "\n"));
  }
  const std::string speed = fmt::format(
      "{} spp in {}, {} paths/s", job.samples(), format_duration(wall_seconds),
      format_count(static_cast<double>(job.paths() - job.inherited_paths()) / wall_seconds));
  if (!output_.empty()) {
    const PixelRect window = assembler->shot().window();
    print_note("Wrote {}: {}x{} at {}.\n", output_, window.width(), window.height(), speed);
    if (const std::string warning = assembler->darkness().warning(); !warning.empty())
      print_note("warning: {}\n", warning);
  } else {
    print_note("Job {} is done: {}. {} fetches the image.\n", number, speed, to_fetch);
  }
  if (job.short_of_copies() && !was_warned)
    print_note("warning: on the farm, {}; `ferry doctor farm` says more\n", describe_copies(job));
  return true;
}

}  // namespace ferry
