#pragma once

#include "coordinator/sequences/sequence.h"

namespace ferry {

// What the reels of one artist's sequences keep on the farm, beside what everybody's do. Whatever
// some reels share counts once.
//
// Frames that only wait must leave room for other artists, and for their own jobs, whether or not
// the farm has tokens. So they take more of anything only while they hold less than is free.
class ReelShares {
 public:
  // For the reels, and their first shots. A new leader reads them all before it answers.
  static constexpr uint64_t kRoomInEtcd = 64 * kMegabyte;

  enum class Counting : uint8_t { kUnfinished, kAlsoThoseKeptForRefining };

  ReelShares(SequenceContext& context, std::span<Sequence* const> sequences, std::string artist,
             Counting counting);

  // What these reels take of etcd.
  static uint64_t bytes_in_etcd(SequenceContext& context, const Sequence& sequence);

  // Each says why the artist may take no more, or returns an empty string.
  std::string why_etcd_cannot_take(uint64_t bytes) const;
  std::string why_the_workers_cannot_take(const pb::ReelRecord& reel) const;
  bool is_etcd_too_full_for(uint64_t bytes) const { return all_.etcd_bytes + bytes > kRoomInEtcd; }

 private:
  struct Holdings {
    void add(const pb::ReelRecord& reel, SequenceContext& context);

    std::set<std::string_view> ids;  // Of scenes, shots and images.
    size_t reels = 0;
    uint64_t etcd_bytes = 0;
    uint64_t blob_bytes = 0;  // Of the shots, and of the images that they brought.
    SceneLoad scenes;
    uint64_t largest_scene_bytes = 0;
  };

  std::string describe(const std::string& held) const;

  SequenceContext& context_;
  std::string artist_;
  Holdings all_;
  Holdings own_;
};

}  // namespace ferry
