#include "cli/commands/sequence_sender.h"

#include <thread>

#include "base/system/notes.h"
#include "cli/commands/farm_scenes.h"
#include "cli/ops/signals.h"
#include "protocol/outputs.h"

namespace ferry {
namespace {

constexpr size_t kMostShotBytesInARequest = 2 * kMegabyte;
constexpr int kMostPushesOfAScene = 5;
// A written frame's scene has left the workers' disks after this long.
constexpr std::chrono::seconds kTimeToFreeAScene{15};

}  // namespace

void SequenceOptions::add_to(CLI::App& command) {
  const auto take = [this, &command](const std::string& pattern) {
    // With `excludes`, these would make the option's line of help too wide.
    for (const char* option : {"--ocio", "--ocio-display", "--ocio-view", "--ocio-space"}) {
      if (command.count(option) > 0) throw CLI::ExcludesError("--write", option);
    }
    write = pattern;
  };
  command
      .add_option_function<std::string>(
          "--write", take,
          "Make the frames one sequence, whose files the farm writes under its outputs, such as "
          "sq10/beauty.####.exr. A frame whose file is that very image is not traced again")
      ->type_name("PATTERN")
      ->needs("--frames")
      ->excludes("--output", "--stats", "--display", "--supersede");
  command
      .add_flag("--keep-scenes", keeps_scenes,
                "Keep each frame's scene as long as an image, so that `ferry refine` can add "
                "samples to an animated source's sequence")
      ->needs("--write");
}

SequenceSender::SequenceSender(const SequenceOptions& options, const FramesOption& frames,
                               const OrderOptions& order)
    : order_(order) {
  terms_.set_frames(frames.text());
  terms_.set_write(options.write.value());
  terms_.set_denoise(order.finishing().denoises());
  if (terms_.denoise()) *terms_.mutable_denoising() = order.finishing().denoising();
  terms_.set_keep_scenes(options.keeps_scenes);
  frames_ = check_sequence_order(terms_);
}

// A sequence that cannot be completed is cancelled. The files that it has written stay.
pb::JobInfo SequenceSender::send(FarmClient& farm, const Source& source) {
  if (look_up_farm(farm).outputs().empty() && !order_.may_be_a_retry()) throw BadInput(kNoOutputs);
  const std::string resume = fmt::format("Repeat this with --request-key {} to go on from there.",
                                         order_.request().request_key());
  const OnInterruption note = say_if_interrupted("The farm may have some frames. " + resume);
  try {
    send_all(farm, source);
  } catch (const RefusedForNow& refusal) {
    if (sent() == 0) throw;
    throw RefusedForNow("sequence {} stops before frame {}: {}. {}", sequence_.job(),
                        frames_[sent()], refusal.what(), resume);
  } catch (const Error&) {
    if (sent() == 0 || sequence_.state() >= pb::JobInfo::DONE) throw;
    pb::ApiRequest request;
    request.mutable_cancel()->set_job(sequence_.job());
    if (farm.ask_once(request).has_job())
      print_note("Sequence {} is cancelled, at frame {}.\n", sequence_.job(), frames_[sent()]);
    throw;
  }
  return sequence_;
}

void SequenceSender::send_all(FarmClient& farm, const Source& source) {
  for (int pushes = 1; sent() < frames_.size();) {
    check_not_abandoned(sequence_);
    try {
      send_some(farm, source);
      pushes = 1;
      has_nothing_to_wait_for_ = false;
    } catch (const NotOnTheFarm&) {
      if (++pushes > kMostPushesOfAScene || !source.forget()) throw;
    } catch (const RefusedForNow& refusal) {
      if (sent() == 0 || !await_room(farm, refusal.what())) throw;
    }
  }
}

// The first request has one frame, so that the farm starts at once. Its answer says how many
// frames an earlier try has sent.
void SequenceSender::send_some(FarmClient& farm, const Source& source) {
  const Frame first = source.read(frames_[sent()]);
  pb::SubmitRequest request = first.request;
  request.set_request_key(order_.request().request_key());
  pb::SequenceOrder& order = *request.mutable_sequence() = terms_;
  order.set_first(sent());
  size_t bytes = request.shot().size();
  order.add_shots()->swap(*request.mutable_shot());
  for (size_t next = sent() + 1;
       sent() > 0 && next < frames_.size() && bytes < kMostShotBytesInARequest &&
       source.has_the_same_scene(frames_[next]);
       ++next) {
    Frame frame = source.read(frames_[next]);
    if (frame.images != first.images) break;
    bytes += frame.request.shot().size();
    order.add_shots()->swap(*frame.request.mutable_shot());
  }
  const bool is_new = sent() == 0;
  sequence_ = submit_job(farm, std::move(request), *first.images);
  if (is_new && sent() > 1) source.versions.began_at(sequence_.submitted_at());
  if (is_new && !order_.detaches()) print_note("Submitted sequence {}.\n", sequence_.job());
}

// Returns false if the farm has long been done with all the frames that it was sent.
bool SequenceSender::await_room(FarmClient& farm, const std::string& refusal) {
  if (!has_waited_)
    print_note("Frame {} waits for earlier frames to be written: {}.\n", frames_[sent()], refusal);
  has_waited_ = true;
  const auto finished = [&] {
    return sequence_.sequence().written() + sequence_.sequence().failed();
  };
  sequence_ = look_up_job(farm, sequence_.job());
  if (finished() == sent()) {
    if (has_nothing_to_wait_for_) return false;
    has_nothing_to_wait_for_ = true;
    std::this_thread::sleep_for(kTimeToFreeAScene);
    return true;
  }
  for (const uint32_t before = finished(); finished() == before;) {
    check_not_abandoned(sequence_);
    sequence_ = await_news(farm, sequence_);
  }
  return true;
}

}  // namespace ferry
