#include "coordinator/sequences/reel_shares.h"

namespace ferry {
namespace {

// An artist may have so many reels and scenes even on a crowded farm, or the workers would be idle.
constexpr size_t kLeastAhead = 8;

}  // namespace

void ReelShares::Holdings::add(const pb::ReelRecord& reel, SequenceContext& context) {
  const pb::JobRecord& needs = reel.needs();
  ++reels;
  etcd_bytes += reel.ByteSizeLong();
  if (ids.insert(needs.shot().id()).second) {
    etcd_bytes += context.board.shots().bytes_in_etcd(blob_id(needs.shot()));
    blob_bytes += needs.shot().bytes();
  }
  for (int i = static_cast<int>(needs.scene_images()); i < needs.images_size(); ++i) {
    if (ids.insert(needs.images(i).id()).second) blob_bytes += needs.images(i).bytes();
  }
  if (!ids.insert(needs.scene()).second) return;
  const pb::SceneRecord& scene = context.library.scenes().at(needs.scene()).record();
  scenes.add(scene);
  largest_scene_bytes = max(largest_scene_bytes, scene.new_bytes());
}

ReelShares::ReelShares(SequenceContext& context, std::span<Sequence* const> sequences,
                       std::string artist, Counting counting)
    : context_(context), artist_(std::move(artist)) {
  for (const Sequence* sequence : sequences) {
    if (sequence->is_ending() &&
        (counting == Counting::kUnfinished || sequence->intended().is_spent()))
      continue;
    for (const auto& [first, reel] : sequence->reels()) {
      all_.add(reel, context);
      if (sequence->intended().artist() == artist_) own_.add(reel, context);
    }
  }
}

uint64_t ReelShares::bytes_in_etcd(SequenceContext& context, const Sequence& sequence) {
  Holdings holdings;
  for (const auto& [first, reel] : sequence.reels()) holdings.add(reel, context);
  return holdings.etcd_bytes;
}

std::string ReelShares::describe(const std::string& held) const {
  return fmt::format("{}'s sequences keep {}, and the rest is kept for other artists", artist_,
                     held);
}

std::string ReelShares::why_etcd_cannot_take(uint64_t bytes) const {
  if (may_take(bytes, own_.etcd_bytes, all_.etcd_bytes, kRoomInEtcd)) return "";
  if (own_.reels > 0) return describe(format_size(own_.etcd_bytes) + " of shots");
  return fmt::format("the shots of sequences take {} of the {} that etcd has for them",
                     format_size(all_.etcd_bytes), format_size(kRoomInEtcd));
}

// Shots and images have the room that jobs' images have. Half of what is free stays for those.
std::string ReelShares::why_the_workers_cannot_take(const pb::ReelRecord& reel) const {
  const uint64_t blob_bytes =
      own_.blob_bytes + context_.board.shots().bytes_wanted_by(reel.needs());
  if (own_.reels >= kLeastAhead && blob_bytes > context_.board.room_for_images() / 2)
    return describe(format_size(own_.blob_bytes) + " of shots and images");
  if (own_.scenes.scenes < kLeastAhead || own_.ids.contains(reel.needs().scene())) return "";
  const LeaderContext& leader = context_.leader;
  const uint64_t memory = leader.options.library_memory;
  if (!may_take(1, own_.scenes.scenes, all_.scenes.scenes, kMaxScenes) ||
      own_.scenes.memory >= memory - min(memory, leader.memory.scenes))
    return describe(fmt::format("{} scenes", own_.scenes.scenes));
  // The largest scene is the set, which the frames share. With a store, the disks are only caches.
  const uint64_t bytes = own_.scenes.new_bytes - own_.largest_scene_bytes;
  if (!leader.store.exists() && bytes >= context_.board.room_for_scenes())
    return describe(format_size(bytes) + " on the workers' disks");
  return "";
}

}  // namespace ferry
