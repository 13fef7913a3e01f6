#pragma once

#include "coordinator/common/refusals.h"
#include "coordinator/config/options.h"
#include "protocol/records.pb.h"

// Admission control for scenes. Each takes one of the farm's places for scenes, some of the
// leader's memory and some of the workers' disks, and each of its names takes a place for a name.
//
// One rule shares out each of these: an artist may take more only while holding less than twice
// what is free. So one artist takes two thirds at most. The library starts to clear out older
// versions when it is half full, which is before anyone is refused. The rule does not bind an
// operator, or anyone on a farm without tokens, for whom `artist` is empty.
namespace ferry {

inline constexpr uint32_t kMaxScenes = 1024;
// Beside those, so many scenes may have no name and only finished jobs, as the delivered frames of
// an animation have. Their number is shared out already, by the limit on the jobs that are kept.
inline constexpr uint32_t kMaxPastScenes = 3072;
inline constexpr size_t kMaxNames = 4 * size_t{kMaxScenes};
// Every worker's plan lists the images of every scene's shots, and must fit in one message.
inline constexpr uint64_t kMaxSceneImages = 1 << 16;

// A scene would take more of the disks than its artist may have, while no more of them is free.
struct NoDiskShare : NoRoom {
  using NoRoom::NoRoom;
};

// What some scenes take together.
struct SceneLoad {
  void add(const pb::SceneRecord& scene);
  void subtract(const pb::SceneRecord& scene);
  bool is_a_crowd(const CoordinatorOptions& options) const;

  uint64_t scenes = 0;
  uint64_t memory = 0;
  uint64_t images = 0;
  uint64_t new_bytes = 0;      // What they add to the disks, for each two copies.
  uint64_t largest_bytes = 0;  // Of any scene that was added, with the blobs that it shares.
};

// These throw NoRoom, or BadInput if the scene could never fit. `own` is the artist's part of
// `all`, and `free_bytes` is the room on the disks for one copy of new blobs.
void check_room_for_scene(const pb::SceneRecord& scene, const SceneLoad& all, const SceneLoad& own,
                          uint64_t free_bytes, std::string_view artist,
                          const CoordinatorOptions& options);
// `room` is what the leader's jobs and workers leave for all scenes.
void check_memory_for_scene(const pb::SceneRecord& scene, const SceneLoad& all, uint64_t room);
void check_room_for_name(size_t all, size_t own, std::string_view artist);

}  // namespace ferry
