#include "client/outputs/frame_writer.h"

#include <future>

#include "base/system/detached_thread.h"
#include "client/finishing/denoiser.h"
#include "client/jobs.h"
#include "client/outputs/image_file.h"
#include "client/outputs/output_file.h"
#include "render/image/deep_image.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr size_t kMostWriterThreads = 128;
constexpr Duration kWriterPatience = 10s;
constexpr Duration kMountsPeriod = 2s;
constexpr const char* kNoAnswer = "they have yet to answer for earlier frames";

// Returns the deep file that goes beside the target's, if there is one.
std::optional<Outputs::Target> deep_target_beside(const Outputs::Target& target) {
  const std::string path = deep_name_beside(target.path);
  if (path.empty() || !parse_recorded_shot(target.bare_shot, "its shot").aovs.deep)
    return std::nullopt;
  return Outputs::Target{.writer = target.writer,
                         .path = path,
                         .recipe = BlobId::of(bytes_of("deep " + target.recipe.hex())),
                         .abandoned = target.abandoned,
                         .doubted_for = target.doubted_for};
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

void FrameWriter::start(const std::string& location, Work work, Done done, Answer if_unanswered) {
  if (calls_.size() >= kMostWriterThreads)
    return runtime_.after({}, std::bind_front(std::move(done), std::move(if_unanswered)));
  OutputPlace& place = place_at(location);
  const auto memory = std::make_shared<Memory>(memory_);
  calls_.emplace(++last_call_, Call{place, std::move(done), std::move(if_unanswered), memory});
  watch_mounts();
  start_detached_thread([this, &place, memory, number = last_call_, work = std::move(work)] {
    runtime_.post([this, number, mounts = place.mounts()] { calls_.at(number).mounts = mounts; });
    Answer answer;
    try {
      answer = work(place, *memory);
    } catch (const ForbiddenFile& refusal) {
      answer = {.trouble = refusal.what(), .is_refused = true};
    } catch (const std::exception& caught) {
      answer.trouble = explain_caught(caught);
    }
    runtime_.post([this, number, answer] {
      if (const auto call = calls_.extract(number)) call.mapped().done(answer);
    });
  });
}

// A thread that is given up may still end its work. That is safe, as it is for a deposed leader's.
void FrameWriter::watch_mounts() {
  if (is_watching_ || calls_.empty()) return;
  is_watching_ = true;
  runtime_.after(kMountsPeriod, [this, last_old = last_call_] {
    std::map<OutputPlace*, std::set<std::string>> now;
    std::vector<Call> lost;
    for (auto next = calls_.begin(); next != calls_.end() && next->first <= last_old;) {
      const auto entry = next++;
      Call& call = entry->second;
      if (!now.contains(&call.place)) now[&call.place] = call.place.mounts();
      if (call.mounts && !std::ranges::includes(now[&call.place], *call.mounts))
        lost.push_back(std::move(calls_.extract(entry).mapped()));
    }
    for (const Call& call : lost) {
      call.memory->give_back();
      call.done(call.if_unanswered);
    }
    is_watching_ = false;
    watch_mounts();
  });
}

void FrameWriter::inspect(Target first, pb::SequenceOrder order, Duration time, Done done) {
  const auto end = std::chrono::steady_clock::now() + time;
  const auto work = [first, order, end](OutputPlace& place, Memory&) {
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
  start(first.writer.location, work, std::move(done), {});
}

// The deep file is looked at even if the flat one is due, so that a forbidden one is found before
// the frame is traced.
void FrameWriter::look_for(Target target, Done done) {
  const auto work = [target](OutputPlace& place, Memory&) {
    using State = OutputFile::State;
    const State flat = OutputFile(place, target).look();
    if (flat == State::kLater) return Answer{true};
    const std::optional<Target> deep = deep_target_beside(target);
    const bool lacks_deep = deep && OutputFile(place, *deep).look() == State::kDue;
    return Answer{flat == State::kUnchanged && !lacks_deep};
  };
  start(target.writer.location, work, std::move(done), {.trouble = kNoAnswer});
}

void FrameWriter::write(uint32_t job, Target target, Done done) {
  const auto work = [this, job, target](OutputPlace& place, Memory& memory) {
    FarmClient farm(
        {.patience = kWriterPatience, .in_process = std::bind_front(&FrameWriter::ask, this)});
    const pb::JobInfo info = look_up_job(farm, job);
    const auto confirm = [&] { look_up_job(farm, job); };
    // The deep file appears first, so whoever waits for the flat one then finds both.
    const auto make = [&](const std::filesystem::path& draft) {
      const auto make_both = [&](const std::filesystem::path& deep_draft) {
        make_image_file(farm, info, target, draft, deep_draft, memory);
      };
      if (const std::optional<Target> deep = deep_target_beside(target))
        return OutputFile(place, *deep).write(make_both, confirm);
      make_both({});
    };
    OutputFile(place, target).write(make, confirm);
    return Answer{true};
  };
  start(target.writer.location, work, std::move(done), {.trouble = kNoAnswer});
}

}  // namespace ferry
