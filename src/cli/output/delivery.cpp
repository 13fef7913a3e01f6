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
#include "protocol/api/farm_report.h"
#include "render/image/deep_image.h"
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
  if (!output_.empty() && !job.bare_shot().empty()) finishing_.form_for(job);
  if (!output_.empty()) return;
  for (const std::string& option : finishing_.given()) {
    if (!job.has_sequence())
      throw BadInput("{}: is for the image's file, and there is no -o to name one", option);
    if (option == "--denoise" && job.sequence().denoise()) continue;
    throw BadInput(
        "{}: the farm writes the files of sequence {} as it was submitted; submit it again to have "
        "them otherwise",
        option, job.job());
  }
}

void Delivery::check_for_a_new_shot() const {
  for (const std::string& option : finishing_.given()) {
    if (output_.empty() && option.starts_with("--ocio"))
      throw BadInput("{}: needs -o, since a job does not keep it; give it to `ferry wait`", option);
  }
}

Delivery Delivery::of(const Pass& pass) const {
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

// A viewer is shown the job's tiles even if no file is to be written.
void Delivery::start_assembler(FarmClient& farm, const pb::JobInfo& job, bool is_for_workers,
                               Arrival& arrival) const {
  Viewer* viewer = display_.viewer();
  if (output_.empty() && viewer == nullptr) return;
  arrival.streams_exr =
      is_exr_name(output_) && !finishing_.converts() && (is_for_workers || !denoises());
  const bool streams = arrival.streams_exr && !is_for_workers;
  const bool keeps_image = viewer != nullptr || (!streams && !is_for_workers);
  arrival.assembler.emplace(farm, job,
                            ImageAssembler::Outputs{.final_exr = streams ? output_ : "",
                                                    .deep_exr = deep_name_beside(output_),
                                                    .keeps_image = keeps_image,
                                                    .viewer = viewer,
                                                    .form = finishing_.form_for(fetchable(job))});
  if (viewer == nullptr) return;
  viewer->begin(output_.empty() ? fmt::format("job {}", job.job()) : output_,
                arrival.assembler->image());
}

// Shows the job's progress until it is done, and any assembler has all its tiles.
void Delivery::follow(FarmClient& farm, const pb::JobInfo& job, Arrival& arrival) const {
  JobProgress progress(job.job());
  ImageAssembler* assembler = arrival.assembler ? &*arrival.assembler : nullptr;
  arrival.finished = await_job(
      farm, job, assembler, [&](const pb::JobInfo& news) { progress.show(news); },
      assembler == nullptr ? Awaited::kEnd : Awaited::kImage);
}

// Workers fail to denoise if tiles have been lost. The plain image waits for those tiles, so a
// client that cannot take the workers' place then asks them once more.
void Delivery::receive(FarmClient& farm, const pb::JobInfo& job, Arrival& arrival) const {
  std::optional<FarmDenoiser>& workers = arrival.workers;
  if (denoises()) workers.emplace(farm);
  const bool is_for_workers = workers && (workers->has_workers() || !Denoiser::is_installed());
  start_assembler(farm, job, is_for_workers, arrival);
  if (!is_for_workers) return follow(farm, job, arrival);

  DenoisedImage& denoised =
      workers->prepare(*arrival.assembler, finishing_.denoising(), output_, arrival.streams_exr);
  std::optional<std::string> trouble = workers->fetch(job, [&] { follow(farm, job, arrival); });
  const Clock::time_point done = arrival.finished.first_seen_done;
  if (trouble && !Denoiser::is_installed()) {
    ImageAssembler again(farm, job, {.keeps_image = false, .has_manifest = false});
    await_job(farm, look_up_job(farm, job.job()), &again, [](const pb::JobInfo&) {});
    trouble = workers->fetch(look_up_job(farm, job.job()), [] {});
  }
  if (!trouble) {
    arrival.denoised = &denoised;
    return finishing_.warn_unless_guided(denoised.image());
  }
  print_note("note: the workers could not denoise the image: {}.\n", *trouble);
  workers.reset();
  start_assembler(farm, job, false, arrival);
  follow(farm, look_up_job(farm, job.job()), arrival);
  arrival.finished.first_seen_done = done;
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
  if (!submitted) check_suits(job);  // Otherwise that was done before the job was made.
  if (job.has_sequence()) return false;
  check_not_abandoned(job);
  const bool was_warned = submitted && job.copies() == 1;  // By the submit.
  Arrival arrival;
  receive(farm, job, arrival);
  job = std::move(arrival.finished.info);
  std::optional<ImageAssembler>& assembler = arrival.assembler;
  DenoisedImage* const denoised = arrival.denoised;
  if (assembler) assembler->commit_deep_exr();
  if (arrival.streams_exr && denoised != nullptr) {
    denoised->commit_exr();
  } else if (arrival.streams_exr) {
    assembler->commit_exr();
  } else if (!output_.empty()) {
    finishing_.write(denoised != nullptr ? denoised->image() : assembler->image(),
                     assembler->shot(), output_);
  }
  const double fetch_seconds = seconds_since(arrival.finished.first_seen_done);
  const double traced_at = max(job.ended_at(), job.nearly_done_at());  // It may await the store.
  const double wall_seconds =
      submitted ? seconds_since(*submitted) : traced_at - job.submitted_at() + fetch_seconds;

  if (!stats_.empty()) {
    nlohmann::ordered_json stats = {
        {"job", number}, {"wall_s", wall_seconds}, {"last_fetch_s", fetch_seconds}};
    if (denoises())
      stats["blocks_denoised_by_workers"] = denoised != nullptr ? denoised->blocks().count() : 0;
    stats.update(job_figures(with_latest_counters(farm, job), wall_seconds));
    write_file_atomically(stats_, bytes_of(stats.dump(2) + "\n"));
  }
  const std::string speed = fmt::format(
      "{} spp in {}, {} paths/s", job.samples(), format_duration(wall_seconds),
      format_count(static_cast<double>(job.paths() - job.inherited_paths()) / wall_seconds));
  if (!output_.empty()) {
    const PixelRect window = assembler->shot().window();
    print_note("Wrote {}: {}x{} at {}.\n", names_of_files(output_, assembler->shot()),
               window.width(), window.height(), speed);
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
