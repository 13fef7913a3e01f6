// How SequenceBoard admits a sequence, its later frames, and a refinement. Whatever passes these
// checks is never judged again.

#include "base/frame_list.h"
#include "coordinator/sequences/frame_sizes.h"
#include "coordinator/sequences/reel_shares.h"
#include "coordinator/sequences/sequence_board.h"

namespace ferry {
namespace {

pb::JobRecord largest_frame_of(const NewReel& reel, const Sequence* sequence) {
  pb::JobRecord job = with_size(reel.record.needs(), reel.sizes.largest());
  if (sequence != nullptr) job.set_sequence(sequence->number());
  return job;
}

uint64_t etcd_bytes_of(const NewReel& reel) {
  return reel.record.ByteSizeLong() + reel.first.packed->size();
}

bool is_kept_for_refining(const Sequence* sequence) {
  return sequence->is_ending() && !sequence->intended().is_spent();
}

}  // namespace

// A farm that knows no worker may be about to get any.
void SequenceBoard::check_denoising(const pb::SequenceOrder& order,
                                    const pb::FrameSizes::Size& size) const {
  const auto denoises = [&](const auto& worker) {
    return membership_[worker.second].record.denoisers() > 0;
  };
  if (!order.denoise() || std::ranges::any_of(membership_.known(), denoises)) return;
  const std::shared_ptr<Outputs>& outputs = context_.leader.options.outputs;
  if (!outputs || !outputs->can_denoise())
    throw BadInput("--denoise: neither the leader nor any worker has the denoiser");
  if (size.bytes_to_finish() <= kMostBytesToFinish || membership_.known().empty()) return;
  throw BadInput(
      "--denoise: no worker has the denoiser and the memory for it, and the leader denoises no "
      "frame of {}, since its limit is {}; give the workers more memory, or use -o",
      format_size(size.bytes_to_finish()), format_size(kMostBytesToFinish));
}

void SequenceBoard::check_size(const pb::SubmitRequest& request, const NewReel& reel) {
  context_.board.check_size(largest_frame_of(reel, twin_of(request)));
  check_denoising(request.sequence(), reel.sizes.largest());
}

void SequenceBoard::check_room_for_a_record(const std::string& artist, size_t frames) const {
  const JobLimits& limits = context_.leader.options.limits;
  const auto check = [&](uint64_t more, uint32_t limit, const char* what, const auto& count) {
    uint64_t all = 0;
    uint64_t own = 0;
    for (const auto& [number, sequence] : sequences_) {
      all += count(sequence);
      own += sequence.intended().artist() == artist ? count(sequence) : 0;
    }
    if (may_take(more, own, all, limit)) return;
    throw NoRoom(fmt::format("the farm has {} {} of {}, and {} has {} of those", all, what, limit,
                             artist, own));
  };
  const auto must_be_kept = [](const Sequence& one) {
    return !one.has_ended() || one.kept_for() > Duration{};
  };
  check(1, limits.jobs, "sequences that must be kept", must_be_kept);
  check(frames, kMostKeptFrames, "frames of sequences that must be kept",
        [&](const Sequence& one) { return must_be_kept(one) ? one.total() : 0; });
}

// A sequence that has finished all its frames so far may always have more, so that it ends whatever
// its artist's other sequences hold.
void SequenceBoard::check_room(const pb::SubmitRequest& request, const NewReel& reel) {
  Sequence* sequence = twin_of(request);
  if (sequence == nullptr)
    check_room_for_a_record(request.artist(), parse_frame_list(request.sequence().frames()).size());
  if (sequence == nullptr ||
      needs_more_room(reel.sizes.largest(), sequence->intended().sizes().largest()))
    context_.board.check_room(largest_frame_of(reel, sequence));

  const ReelShares shares(context_, restless_, request.artist(), ReelShares::Counting::kUnfinished);
  std::string lack = shares.why_etcd_cannot_take(etcd_bytes_of(reel));
  if (lack.empty() && sequence != nullptr) lack = shares.why_the_workers_cannot_take(reel.record);
  if (lack.empty()) return;
  if (sequence != nullptr) free_finished_frames(*sequence);
  if (sequence == nullptr || sequence->has_frames_to_finish()) throw NoRoom(lack, 1s);
}

// The passes of one source keep the same scenes, so all must let go.
void SequenceBoard::free_finished_frames(Sequence& sequence) {
  sequence.spend();
  for (Sequence* other : restless_) {
    const pb::SequenceRecord& record = other->intended();
    if (record.artist() == sequence.intended().artist() && record.has_many_scenes()) other->spend();
  }
}

// What is kept only for the sake of a refinement refuses nothing. It gives way to its artist's new
// frames, and to anybody's if etcd is full. `reel` is null for the first frames of a sequence.
std::vector<Sequence*> SequenceBoard::those_in_the_way(const std::string& artist,
                                                       uint64_t etcd_bytes,
                                                       const pb::ReelRecord* reel) {
  if (std::ranges::none_of(restless_, is_kept_for_refining)) return {};
  const ReelShares shares(context_, restless_, artist,
                          ReelShares::Counting::kAlsoThoseKeptForRefining);
  if (shares.why_etcd_cannot_take(etcd_bytes).empty() &&
      (reel == nullptr || shares.why_the_workers_cannot_take(*reel).empty()))
    return {};
  std::vector<Sequence*> in_the_way;
  std::ranges::copy_if(restless_, std::back_inserter(in_the_way), [&](const Sequence* one) {
    return is_kept_for_refining(one) &&
           (one->intended().artist() == artist || shares.is_etcd_too_full_for(etcd_bytes));
  });
  return in_the_way;
}

// Finished sequences are no tenants of the room for images. They keep their shots and images in
// what is free of it, and the oldest give way first.
void SequenceBoard::spend_what_lacks_room() {
  std::vector<Sequence*> kept;
  std::ranges::copy_if(restless_, std::back_inserter(kept), is_kept_for_refining);
  if (kept.empty()) return;
  uint64_t free = context_.board.room_for_images();
  for (auto newest = kept.rbegin(); newest != kept.rend(); ++newest) {
    if (!(*newest)->has_ended()) continue;  // It is still a tenant.
    const uint64_t bytes = context_.board.shots().bytes_charged_to((*newest)->number());
    if (bytes > free) (*newest)->spend();
    free -= min(free, bytes);
  }
}

void SequenceBoard::admit(const pb::SubmitRequest& request, const NewReel& reel) {
  check_size(request, reel);
  check_room(request, reel);
  Sequence* sequence = twin_of(request);
  for (Sequence* finished : those_in_the_way(request.artist(), etcd_bytes_of(reel),
                                             sequence != nullptr ? &reel.record : nullptr))
    finished->spend();
  try {
    context_.board.record_shot(reel.record.needs(), reel.first.packed);
  } catch (const NoRoom&) {
    if (sequence != nullptr) free_finished_frames(*sequence);
    throw;
  }
}

// Returns the refinement's sizes, and the sequences that are to be spent once it has its reels.
std::pair<pb::FrameSizes, std::vector<Sequence*>> SequenceBoard::admit_refinement(
    const pb::SubmitRequest& request, const Sequence& finished) {
  const pb::SequenceRecord& old = finished.intended();
  pb::FrameSizes sizes = old.sizes();
  *sizes.mutable_largest() = largest_with_samples(sizes, request.samples());
  sizes.set_paths(max(sizes.paths(), old.pixels() * request.samples() * finished.total()));
  check_denoising(old.order(), sizes.largest());
  pb::JobRecord job;
  for (const auto& [first, reel] : finished.reels()) {
    if (reel.needs().scene() == job.scene()) continue;
    job = with_size(reel.needs(), sizes.largest());
    context_.board.check_size(job);
  }
  job.set_artist(request.artist());
  job.set_request_key(request.request_key());
  check_room_for_a_record(request.artist(), finished.total());
  context_.board.check_room(job);

  const uint64_t bytes = ReelShares::bytes_in_etcd(context_, finished);
  const ReelShares shares(context_, restless_, request.artist(), ReelShares::Counting::kUnfinished);
  if (const std::string lack = shares.why_etcd_cannot_take(bytes); !lack.empty())
    throw NoRoom(lack);
  return {std::move(sizes), those_in_the_way(request.artist(), bytes, nullptr)};
}

}  // namespace ferry
