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
  const auto turn = [&](const Sequence& one) {
    return std::tuple(one.next == frames_.size(), one.is_put_off, one.next);
  };
  return std::ranges::min_element(sequences_, {}, turn) - sequences_.begin();
}

// It brings that frame as the pass's next.
pb::SubmitRequest SequenceSender::request_for(const Frame& frame, size_t pass) const {
  const Sequence& own = sequences_[pass];
  pb::SubmitRequest request = frame.request;
  request.set_request_key(own.request_key);
  pb::SequenceOrder& order = *request.mutable_sequence() = own.terms;
  order.set_first(own.next);
  order.add_shots()->swap(*request.mutable_shot());
  return request;
}

// So that a last pass which the farm refuses costs no tracing of the first.
void SequenceSender::check_later_passes(FarmClient& farm, const Source& source) const {
  for (size_t pass = 1; pass < sequences_.size(); ++pass) {
    const Frame first = source.read(pass, frames_.front());
    pb::SubmitRequest request = request_for(first, pass);
    request.mutable_sequence()->set_only_checks(true);
    submit_job(farm, std::move(request), *first.images);
  }
}

// If a frame cannot be sent, all the sequences are cancelled. The files that they have written
// stay. But sequences that an earlier command had acknowledged owe nothing to a repeat that fails.
void SequenceSender::cancel_all(FarmClient& farm) const {
  for (const Sequence& one : sequences_) {
    if (one.sent() == 0 || one.was_acknowledged_before || one.info.state() >= pb::JobInfo::DONE)
      continue;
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
  for (const Sequence& one : sequences_) {
    if (!one.was_cut_short()) numbers.push_back(one.info.job());
  }
  const auto cut = std::ranges::find_if(sequences_, &Sequence::was_cut_short);
  if (cut == sequences_.end()) return numbers;
  for (const uint32_t number : numbers) print_note("Sequence {} is acknowledged.\n", number);
  check_not_abandoned(cut->info);
  throw Failure("sequence {} has ended without all its frames", cut->info.job());
}

// A pass that somebody cancels is left out from then on, and the others go on.
void SequenceSender::send_all(FarmClient& farm, const Source& source) {
  for (int pushes = 1; sequences_[furthest_behind()].next < frames_.size();) {
    if (Sequence& own = sequences_[furthest_behind()]; own.was_cut_short()) {
      own.next = static_cast<uint32_t>(frames_.size());
      continue;
    }
    try {
      if (!has_begun()) check_later_passes(farm, source);
      send_some(farm, source, furthest_behind());
      pushes = 1;
      has_nothing_to_wait_for_ = false;
    } catch (const NotOnTheFarm&) {
      if (++pushes > kMostPushesOfAScene || !source.forget()) throw;
    } catch (const RefusedForNow& refusal) {
      if (!has_begun() || !(await_room(farm, refusal.what()) || put_off_later_passes())) throw;
    }
  }
}

// The first request has one frame, so that the farm starts at once.
void SequenceSender::send_some(FarmClient& farm, const Source& source, size_t pass) {
  Sequence& own = sequences_[pass];
  const Frame first = source.read(pass, frames_[own.next]);
  pb::SubmitRequest request = request_for(first, pass);
  pb::SequenceOrder& order = *request.mutable_sequence();
  size_t bytes = order.shots(0).size();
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
  // The answer to the only frame of a sequence does not say which command sent that.
  if (own.sent() == frames_.size() && (end < own.sent() || (is_new && order_.may_be_a_retry())))
    own.was_acknowledged_before = true;
  if (is_new && own.sent() > 1) {
    print_note("Sequence {} has {} frames already. They are read again, and must be the same.\n",
               own.info.job(), own.sent());
  } else if (is_new && !order_.detaches()) {
    print_note("Submitted sequence {}{}.\n", own.info.job(),
               sequences_.size() > 1 ? ", for " + own.terms.write() : "");
  }
}

// A sequence keeps its room until it has all its frames, so a pass that cannot begin must not hold
// up those that have. Returns false if that is not what is happening.
bool SequenceSender::put_off_later_passes() {
  const auto is_under_way = [&](const Sequence& one) {
    return one.next > 0 && one.next < frames_.size();
  };
  if (sequences_[furthest_behind()].next > 0 || std::ranges::none_of(sequences_, is_under_way))
    return false;
  for (Sequence& one : sequences_) one.is_put_off = one.next == 0;
  has_nothing_to_wait_for_ = false;
  return true;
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
    const auto has_ended = [&] { return one->info.state() >= pb::JobInfo::DONE; };
    if (one->was_cut_short() && one->next < frames_.size()) {
      one->next = static_cast<uint32_t>(frames_.size());
      return true;
    }
    if (one->finished() == one->sent() || has_ended()) continue;
    for (const uint32_t before = one->finished(); one->finished() == before && !has_ended();)
      one->info = await_news(farm, one->info);
    return true;
  }
  if (has_nothing_to_wait_for_) return false;
  has_nothing_to_wait_for_ = true;
  std::this_thread::sleep_for(kTimeToFreeAScene);
  return true;
}

}  // namespace ferry
