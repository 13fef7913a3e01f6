#include "client/outputs/frame_writer.h"

#include <future>

#include "base/system/detached_thread.h"
#include "client/finishing/denoiser.h"
#include "client/finishing/farm_denoiser.h"
#include "client/jobs.h"
#include "client/outputs/hallmark.h"
#include "render/image/deep_image.h"
#include "render/image/exr.h"
#include "render/image/image_output.h"
#include "render/image/png.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr size_t kMostWriterThreads = 128;
constexpr Duration kWriterPatience = 10s;
constexpr const char* kTooManyCalls = "they have yet to answer for many other frames";
constexpr int kFetchTries = 3;

void fetch_all_tiles(FarmClient& farm, pb::JobInfo job, ImageAssembler& assembler) {
  for (int tries = 1;; ++tries, job = look_up_job(farm, job.job())) {
    const std::optional<std::string> trouble = assembler.fetch(job, job.samples());
    if (assembler.least_samples() == job.samples()) return;
    if (tries == kFetchTries)
      throw Failure("its image cannot be fetched: {}", trouble.value_or("it lacks samples"));
  }
}

// Returns the deep file that goes beside the target's, if there is one.
std::optional<Outputs::Target> deep_target_beside(const Outputs::Target& target) {
  const std::string path = deep_name_beside(target.path);
  if (path.empty() || !parse_recorded_shot(target.bare_shot, "its shot").aovs.deep)
    return std::nullopt;
  return Outputs::Target{path, BlobId::of(bytes_of("deep " + target.recipe.hex()))};
}

// The workers denoise the image if they can. `one_whole_image` bounds the process's memory.
void make_image_file(FarmClient& farm, const pb::JobInfo& job, const Outputs::Target& target,
                     const std::filesystem::path& draft, const std::filesystem::path& deep_draft,
                     std::mutex& one_whole_image) {
  const bool is_exr = is_exr_name(target.path);
  const Shot shot = parse_recorded_shot(job.bare_shot(), "its shot");
  std::optional<FarmDenoiser> workers;
  if (target.denoising) workers.emplace(farm);
  if (workers && !workers->has_workers()) workers.reset();
  const bool denoises_here = target.denoising && !workers;
  if (denoises_here && bytes_to_finish(shot, target.denoising) > kMostBytesToFinish)
    throw Failure("no worker that is up can denoise it, and it is too large for the leader");
  const bool streams = is_exr && !denoises_here;
  std::unique_lock lock(one_whole_image, std::defer_lock);
  if (!streams) lock.lock();

  ImageAssembler::Outputs outputs{.final_exr = streams && !workers ? draft.string() : "",
                                  .deep_exr = deep_draft,
                                  .keeps_image = !streams && !workers};
  outputs.attributes[kHallmarkAttribute] = blank_hallmark(target.recipe);
  ImageAssembler assembler(farm, job, outputs);
  const auto fetch_plain = [&] {
    fetch_all_tiles(farm, job, assembler);
    if (deep_draft.empty()) return;
    // A band of a deep image is as large as a small image.
    const std::unique_lock band = streams ? std::unique_lock(one_whole_image) : decltype(lock)();
    assembler.commit_deep_exr();
  };
  Image* image = &assembler.image();
  if (workers) {
    DenoisedImage& denoised = workers->prepare(assembler, *target.denoising, draft, streams);
    if (const std::optional<std::string> trouble = workers->fetch(job, fetch_plain))
      throw Failure("the workers could not denoise it: {}", *trouble);
    if (streams) return denoised.commit_exr();
    image = &denoised.image();
  } else {
    fetch_plain();
    if (streams) return assembler.commit_exr();
  }
  if (denoises_here) {
    Denoiser::installed().denoise(*image, kMostBytesToFinish,
                                  DenoisePlan::of(shot, *target.denoising));
  }
  if (is_exr) return write_exr(*image, draft);
  write_file_atomically(draft, encode_png(*image, tone_mapped(*image)));
}

}  // namespace

FrameWriter::FrameWriter(AsioRuntime& runtime, std::string location)
    : runtime_(runtime),
      location_(std::move(location)),
      can_denoise_(Denoiser::is_installed()),
      place_(location_.starts_with('/') ? open_output_folder(location_)
                                        : open_output_bucket(location_)) {}

pb::ApiResponse FrameWriter::ask(const pb::ApiRequest& request) const {
  const auto answer = std::make_shared<std::promise<pb::ApiResponse>>();
  std::future<pb::ApiResponse> coming = answer->get_future();
  handler_(request, [answer](pb::ApiResponse response) { answer->set_value(std::move(response)); });
  return coming.get();
}

void FrameWriter::start(std::function<Answer()> work, Done done, Answer if_busy) {
  if (calls_.size() >= kMostWriterThreads)
    return runtime_.after({}, std::bind_front(std::move(done), std::move(if_busy)));
  calls_[++last_call_] = std::move(done);
  start_detached_thread([this, call = last_call_, work = std::move(work)] {
    Answer answer;
    try {
      answer = work();
    } catch (const std::exception& caught) {
      answer.trouble = explain_caught(caught);
    }
    runtime_.post([this, call, answer] { calls_.extract(call).mapped()(answer); });
  });
}

void FrameWriter::inspect(pb::SequenceOrder order, Done done) {
  const auto work = [this, order = std::move(order)]() -> Answer {
    try {
      for (const int frame : check_sequence_order(order))
        place_->inspect(output_path(order, frame));
    } catch (const Failure&) {
      return {};
    }
    return {};
  };
  start(work, std::move(done), {});
}

void FrameWriter::look_for(Target target, Done done) {
  const auto work = [this, target = std::move(target)] {
    const std::optional<Target> deep = deep_target_beside(target);
    const bool lacks_deep = deep && !place_->has(*deep);
    return Answer{place_->has(target) && !lacks_deep};
  };
  start(work, std::move(done), {.trouble = kTooManyCalls});
}

void FrameWriter::write(uint32_t job, Target target, Done done) {
  const auto work = [this, job, target = std::move(target)] {
    FarmClient farm(
        {.patience = kWriterPatience, .in_process = std::bind_front(&FrameWriter::ask, this)});
    const pb::JobInfo info = look_up_job(farm, job);
    const auto confirm = [&] { look_up_job(farm, job); };
    // The deep file appears first, so whoever waits for the flat one then finds both.
    const auto make = [&](const std::filesystem::path& draft) {
      const auto make_both = [&](const std::filesystem::path& deep_draft) {
        make_image_file(farm, info, target, draft, deep_draft, one_whole_image_);
      };
      if (const std::optional<Target> deep = deep_target_beside(target))
        return place_->put(*deep, make_both, confirm);
      make_both({});
    };
    place_->put(target, make, confirm);
    return Answer{true};
  };
  start(work, std::move(done), {.trouble = kTooManyCalls});
}

}  // namespace ferry
