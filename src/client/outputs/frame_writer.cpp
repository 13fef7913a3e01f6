#include "client/outputs/frame_writer.h"

#include <future>

#include "base/system/detached_thread.h"
#include "client/finishing/denoiser.h"
#include "client/finishing/farm_denoiser.h"
#include "client/jobs.h"
#include "client/outputs/output_file.h"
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
  return Outputs::Target{.writer = target.writer,
                         .path = path,
                         .recipe = BlobId::of(bytes_of("deep " + target.recipe.hex())),
                         .abandoned = target.abandoned};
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
  outputs.attributes[kHallmarkAttribute] = Hallmark::blank(target);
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

FrameWriter::FrameWriter(AsioRuntime& runtime)
    : runtime_(runtime), can_denoise_(Denoiser::is_installed()) {}

OutputPlace& FrameWriter::place_at(const std::string& location) {
  std::unique_ptr<OutputPlace>& place = places_[location];
  if (!place)
    place = location.starts_with('/') ? open_output_folder(location) : open_output_bucket(location);
  return *place;
}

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
    } catch (const ForbiddenFile& refusal) {
      answer = {.trouble = refusal.what(), .is_refused = true};
    } catch (const std::exception& caught) {
      answer.trouble = explain_caught(caught);
    }
    runtime_.post([this, call, answer] { calls_.extract(call).mapped()(answer); });
  });
}

void FrameWriter::inspect(Target first, pb::SequenceOrder order, Duration time, Done done) {
  const auto end = std::chrono::steady_clock::now() + time;
  const auto work = [&place = place_at(first.writer.location), first, order, end] {
    try {
      const OutputPaths paths(order.write());
      const std::vector<int> frames = check_sequence_order(order);
      const bool has_deep =
          deep_target_beside({.path = order.write(), .bare_shot = first.bare_shot}).has_value();
      const auto inspect_frame = [&](int frame) {
        if (has_deep)
          OutputFile(place, {first.writer, deep_name_beside(paths.at(frame))}).inspect();
        OutputFile(place, {first.writer, paths.at(frame)}).inspect();
      };
      inspect_frame(frames.back());  // Its name may be the longest.
      for (size_t i = 0; i + 1 < frames.size() && std::chrono::steady_clock::now() < end; ++i)
        inspect_frame(frames[i]);
    } catch (const Failure&) {
      return Answer{};
    }
    return Answer{};
  };
  start(work, std::move(done), {});
}

// The deep file is looked at even if the flat one is due, so that a forbidden one is found before
// the frame is traced.
void FrameWriter::look_for(Target target, Done done) {
  const auto work = [&place = place_at(target.writer.location), target] {
    using State = OutputFile::State;
    const State flat = OutputFile(place, target).look();
    if (flat == State::kLater) return Answer{true};
    const std::optional<Target> deep = deep_target_beside(target);
    const bool lacks_deep = deep && OutputFile(place, *deep).look() == State::kDue;
    return Answer{flat == State::kUnchanged && !lacks_deep};
  };
  start(work, std::move(done), {.trouble = kTooManyCalls});
}

void FrameWriter::write(uint32_t job, Target target, Done done) {
  const auto work = [this, &place = place_at(target.writer.location), job, target] {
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
        return OutputFile(place, *deep).write(make_both, confirm);
      make_both({});
    };
    OutputFile(place, target).write(make, confirm);
    return Answer{true};
  };
  start(work, std::move(done), {.trouble = kTooManyCalls});
}

}  // namespace ferry
