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
          "sq10/beauty.####.exr. A frame whose file is that very image is not traced again. Each "
          "--pass is a sequence of its own")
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
                               const OrderOptions& order, const Passes& passes)
    : order_(order) {
  pb::SequenceOrder terms;
  terms.set_frames(frames.text());
  terms.set_denoise(order.finishing().denoises());
  if (terms.denoise()) *terms.mutable_denoising() = order.finishing().denoising();
  terms.set_keep_scenes(options.keeps_scenes);
  for (const Pass& pass : passes.all()) {
    terms.set_write(pass.in(options.write.value()));
    frames_ = check_sequence_order(terms);
    sequences_.push_back({order.of(pass, passes).request().request_key(), terms});
  }
  passes.require_apart_on_a_farm(options.write.value(), frames.times({}));
}

size_t SequenceSender::furthest_behind() const {
  return std::ranges::min_element(sequences_, {}, &Sequence::next) - sequences_.begin();
}

// If one sequence cannot be completed, all are cancelled. The files that they have written stay.
// But sequences that an earlier command had acknowledged owe nothing to a repeat that fails.
void SequenceSender::cancel_all(FarmClient& farm) const {
  const auto lacks_frames = [&](const Sequence& one) {
    return one.sent() > 0 && one.sent() < frames_.size();
  };
  if (order_.may_be_a_retry() && std::ranges::none_of(sequences_, lacks_frames)) return;
  for (const Sequence& one : sequences_) {
    if (one.sent() == 0 || one.info.state() >= pb::JobInfo::DONE) continue;
    pb::ApiRequest request;
    request.mutable_cancel()->set_job(one.info.job());
    if (farm.ask_once(request).has_job())
      print_note("Sequence {} is cancelled, at frame {}.\n", one.info.job(), next_frame());
  }
}

std::vector<uint32_t> SequenceSender::send(FarmClient& farm, const Source& source) {
  if (look_up_farm(farm).outputs().empty() && !order_.may_be_a_retry()) throw BadInput(kNoOutputs);
  const std::string resume =
      fmt::format("Repeat this with --request-key {} to go on from there.", order_.request_key());
  const OnInterruption note = say_if_interrupted("The farm may have some frames. " + resume);
  try {
    send_all(farm, source);
  } catch (const RefusedForNow& refusal) {
    if (!has_begun()) throw;
    throw RefusedForNow("sequence {} stops before frame {}: {}. {}", sequences_.front().info.job(),
                        next_frame(), refusal.what(), resume);
  } catch (const Error&) {
    cancel_all(farm);
    throw;
  }
  std::vector<uint32_t> numbers;
  numbers.reserve(sequences_.size());
  for (const Sequence& one : sequences_) numbers.push_back(one.info.job());
  return numbers;
}

void SequenceSender::send_all(FarmClient& farm, const Source& source) {
  for (int pushes = 1; sequences_[furthest_behind()].next < frames_.size();) {
    if (const Sequence& own = sequences_[furthest_behind()]; own.sent() < frames_.size())
      check_not_abandoned(own.info);
    try {
      send_some(farm, source, furthest_behind());
      pushes = 1;
      has_nothing_to_wait_for_ = false;
    } catch (const NotOnTheFarm&) {
      if (++pushes > kMostPushesOfAScene || !source.forget()) throw;
    } catch (const RefusedForNow& refusal) {
      if (!has_begun() || !await_room(farm, refusal.what())) throw;
    }
  }
}

// The first request has one frame, so that the farm starts at once.
void SequenceSender::send_some(FarmClient& farm, const Source& source, size_t pass) {
  Sequence& own = sequences_[pass];
  const Frame first = source.read(pass, frames_[own.next]);
  pb::SubmitRequest request = first.request;
  request.set_request_key(own.request_key);
  pb::SequenceOrder& order = *request.mutable_sequence() = own.terms;
  order.set_first(own.next);
  size_t bytes = request.shot().size();
  order.add_shots()->swap(*request.mutable_shot());
  for (size_t next = own.next + 1;
       own.next > 0 && next < frames_.size() && bytes < kMostShotBytesInARequest &&
       source.has_the_same_scene(frames_[next]);
       ++next) {
    Frame frame = source.read(pass, frames_[next]);
    if (frame.images != first.images) break;
    bytes += frame.request.shot().size();
    order.add_shots()->swap(*frame.request.mutable_shot());
  }
  const bool is_new = own.next == 0;
  const uint32_t end = own.next + order.shots_size();
  own.info = submit_job(farm, std::move(request), *first.images);
  own.next = min(end, own.sent());
  if (is_new && own.sent() > 1) {
    print_note("Sequence {} has {} frames already. They are read again, and must be the same.\n",
               own.info.job(), own.sent());
  } else if (is_new && !order_.detaches()) {
    print_note("Submitted sequence {}{}.\n", own.info.job(),
               sequences_.size() > 1 ? ", for " + own.terms.write() : "");
  }
}

// Returns false if the farm has long been done with all the frames that it was sent. A scene is
// freed once its last pass is written.
bool SequenceSender::await_room(FarmClient& farm, const std::string& refusal) {
  if (!has_waited_) {
    print_note("Frame {} waits for earlier frames to be written: {}.\n", next_frame(), refusal);
  }
  has_waited_ = true;
  for (auto one = sequences_.rbegin(); one != sequences_.rend(); ++one) {
    if (one->sent() == 0) continue;
    one->info = look_up_job(farm, one->info.job());
    if (one->finished() == one->sent()) continue;
    for (const uint32_t before = one->finished(); one->finished() == before;) {
      check_not_abandoned(one->info);
      one->info = await_news(farm, one->info);
    }
    return true;
  }
  if (has_nothing_to_wait_for_) return false;
  has_nothing_to_wait_for_ = true;
  std::this_thread::sleep_for(kTimeToFreeAScene);
  return true;
}

}  // namespace ferry
