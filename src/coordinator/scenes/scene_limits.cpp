#include "coordinator/scenes/scene_limits.h"

namespace ferry {
namespace {

// What the leader keeps for each part of a scene, as measured.
constexpr uint64_t kBytesARegion = 200;
constexpr uint64_t kBytesABlob = 24;
constexpr uint64_t kBytesAnImage = 128;

constexpr std::chrono::seconds kRetryAfter = 60s;

uint64_t memory_of(const pb::SceneRecord& scene) {
  return scene.regions() * kBytesARegion + scene.blobs() * kBytesABlob +
         scene.images_size() * kBytesAnImage;
}

bool has_a_full_share(uint64_t own, uint64_t free) { return own > 0 && own / 2 >= free; }

template <typename Refusal = NoRoom>
[[noreturn]] void refuse(const std::string& why) {
  throw Refusal(why + "; `ferry remove` makes room", kRetryAfter);
}

template <typename Refusal = NoRoom>
[[noreturn]] void refuse_share(std::string_view artist, const std::string& held) {
  refuse<Refusal>(fmt::format("{} has {}, and the rest is kept for other artists", artist, held));
}

}  // namespace

void SceneLoad::add(const pb::SceneRecord& scene) {
  ++scenes;
  memory += memory_of(scene);
  images += scene.images_size();
  new_bytes += scene.new_bytes();
  largest_bytes =
      std::max({largest_bytes, scene.new_bytes(), scene.geometry_bytes() + scene.texture_bytes()});
}

void SceneLoad::subtract(const pb::SceneRecord& scene) {
  --scenes;
  memory -= memory_of(scene);
  images -= scene.images_size();
  new_bytes -= scene.new_bytes();
}

bool SceneLoad::is_a_crowd(const CoordinatorOptions& options) const {
  return scenes > kMaxScenes / 2 || images > kMaxSceneImages / 2 ||
         memory > options.library_memory / 2;
}

void check_room_for_scene(const pb::SceneRecord& scene, const SceneLoad& all, const SceneLoad& own,
                          uint64_t free_bytes, std::string_view artist,
                          const CoordinatorOptions& options) {
  const uint64_t most_memory = options.library_memory;
  if (memory_of(scene) > most_memory / 2) {
    throw BadInput(
        "the scene would take {} of the leader's memory, which is over half of the coordinators' "
        "--library-memory; bake it with a larger --region-size",
        format_size(memory_of(scene)));
  }
  if (all.scenes >= kMaxScenes)
    refuse(fmt::format("the farm already holds {} scenes, which is its limit", kMaxScenes));
  if (all.memory + memory_of(scene) > most_memory) {
    refuse(fmt::format("the farm's {} scenes take {} of the leader's --library-memory of {}",
                       all.scenes, format_size(all.memory), format_size(most_memory)));
  }
  if (has_a_full_share(own.scenes, kMaxScenes - all.scenes))
    refuse_share(artist, fmt::format("{} of the farm's {} scenes", own.scenes, kMaxScenes));
  if (has_a_full_share(own.memory, most_memory - all.memory))
    refuse_share(artist, format_size(own.memory) + " of the leader's memory for scenes");
  if (scene.images_size() > 0) {
    if (all.images + scene.images_size() > kMaxSceneImages) {
      refuse(fmt::format("the shots of the farm's scenes have {} images, and may have {}",
                         all.images, kMaxSceneImages));
    }
    if (has_a_full_share(own.images, kMaxSceneImages - all.images))
      refuse_share(artist, fmt::format("{} images in the shots of scenes", own.images));
  }
  if (!artist.empty() && scene.new_bytes() > free_bytes - free_bytes / 10) {
    refuse<NoDiskShare>(
        "only an operator may push a scene that takes over nine tenths of the free disk");
  }
  // An artist's largest scene does not count, or one that fills most of the farm could not be
  // edited. Edits cannot make it larger than a first push could be.
  SceneLoad after = own;
  after.add(scene);
  const uint64_t left = free_bytes - std::min(free_bytes, scene.new_bytes());
  const uint64_t room = after.new_bytes + left;
  const uint64_t exempt = std::min({after.largest_bytes, after.new_bytes, room - room / 10});
  if (!artist.empty() && has_a_full_share(after.new_bytes - exempt, left))
    refuse_share<NoDiskShare>(artist,
                              format_size(own.new_bytes) + " of scenes on the workers' disks");
}

void check_memory_for_scene(const pb::SceneRecord& scene, const SceneLoad& all, uint64_t room) {
  if (all.memory + memory_of(scene) <= room) return;
  refuse(fmt::format(
      "the farm's {} scenes take {} of the leader's memory, and its jobs and workers leave {}",
      all.scenes, format_size(all.memory), format_size(room)));
}

void check_room_for_name(size_t all, size_t own, std::string_view artist) {
  if (all >= kMaxNames)
    refuse(fmt::format("the farm has {} names for scenes, which is its limit", kMaxNames));
  if (has_a_full_share(own, kMaxNames - all))
    refuse_share(artist, fmt::format("{} of the farm's {} names for scenes", own, kMaxNames));
}

}  // namespace ferry
