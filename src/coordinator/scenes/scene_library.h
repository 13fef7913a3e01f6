#pragma once

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/common/reply.h"
#include "coordinator/scenes/held_scene.h"
#include "coordinator/scenes/name_table.h"
#include "coordinator/scenes/recent_indices.h"
#include "coordinator/scenes/scene_changes.h"
#include "coordinator/scenes/scene_limits.h"

namespace ferry {

// Holds the farm's scenes and their names, and answers pushes of new scenes. A push is stateless:
// each request is answered from what the workers have at that moment, so any client can resume it
// with any leader.
//
// A scene that no job pins leaves the farm once it has been removed, or has had no name and no use
// for a long time. That is how older versions and abandoned pushes are cleaned up.
class SceneLibrary {
 public:
  using WithIndex = std::function<void(const std::shared_ptr<const SceneIndex>&)>;

  SceneLibrary(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
               const Election::Entries& entries);

  std::map<std::string, HeldScene>& scenes() { return scenes_; }
  // Finds a scene by name or id, if it has ever been held and is not removed. Throws NotFound.
  HeldScene& find(const std::string& scene) { return find_by_id(id_named(scene).value_or(scene)); }
  HeldScene& find_by_id(const std::string& id);
  // The same, but it also finds a scene that has been removed, and that jobs still keep.
  HeldScene& find_kept(const std::string& id);
  // Returns nothing if the text is no name.
  std::optional<std::string> id_named(const std::string& text) const;
  const NameTable& names() const { return names_; }
  bool has_name(const std::string& name) const { return names_.find(name) != nullptr; }
  bool is_kept(const std::string& name) const { return names_.is_kept(name); }
  std::vector<std::string> names_of(const std::string& id) const { return names_.of(id); }
  pb::SceneInfo info(const HeldScene& scene) const;
  uint64_t largest_geometry() const {
    uint64_t bytes = 0;
    for (const auto& [id, scene] : scenes_) {
      if (!scene.is_shelved()) bytes = max(bytes, scene.record().geometry_bytes());
    }
    return bytes;
  }

  // How many of the artist's scenes, or of all, take none of the farm's places for scenes.
  uint32_t count_past_scenes(const std::optional<std::string>& artist = {}) const;
  std::function<bool(uint32_t job)> has_ended = [](uint32_t) { return false; };

  // Call it when a scene has been put on the shelf, or taken off it.
  void note_shelving() { catalog_revision_ = context_.plan.stamp_urgent(); }

  // Lets a new leader find every scene's servers without changing anything. Returns true when done.
  bool survey();
  // Reviews each scene, and drops those that are no longer wanted.
  void review();
  // Returns the jobs that alone keep scenes whose room is needed. They are all past their time.
  std::vector<uint32_t> jobs_in_the_way(const std::function<bool(uint32_t)>& is_past_its_time,
                                        bool disks_are_crowded) const;
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

  // `artist` is empty for an operator, and on a farm without tokens.
  void push(const pb::PushRequest& request, const std::string& artist, const Reply& reply);
  void describe(const std::string& scene, const Reply& reply);
  // Loads an index from a small cache, or else from the workers. A failure goes to `reply`.
  void load_index(const pb::BlobRef& blob, const Reply& reply, const WithIndex& then);

  // Removes one of the scene's names, or all if `name` is empty. The scene goes with its last name,
  // unless an artist removes that, and someone else has pushed the scene too.
  void remove(HeldScene& scene, const std::string& name, uint64_t change_key = 0,
              bool by_an_artist = false);
  // Removes the scenes that have no name, except any that are being pushed or have just been
  // pushed for a job, and gives up the stray blobs. Returns false if the request is late, and has
  // been answered.
  bool tidy(const pb::TidyRequest& request, const Reply& reply);

  bool has_made(uint64_t change_key) const { return changes_.has_made(change_key); }
  // If a push or a removal of the scene `id` is late, this answers it and returns true.
  bool is_late(const auto& request, const std::string& id, const Reply& reply) const {
    if (!request.has_version() || !changes_.is_late(request.version(), {request.name(), id}))
      return false;
    changes_.turn_away(request.version(), reply);
    return true;
  }

 private:
  friend class Invariants;

  // One request of a push, on its way through the steps that are too long for the loop.
  struct Push {
    pb::PushRequest request;
    std::string artist;
    Reply reply;
    std::shared_ptr<const SceneIndex> index;
    std::shared_ptr<const SceneIndex> last_version;  // The scene that has the name now, if any.
    std::shared_ptr<const BlobLocations> locations;
  };
  // What a new scene's record needs, and takes too long for the loop.
  struct Newcomer;

  bool is_settled(const Push& push) const;
  void load_last_version(const Push& push);
  void locate_blobs(Push push);
  void place(const Push& push);
  void list_needs(const Push& push);
  void review_heat();
  void learn_blobs();
  void hold_blobs(HeldScene& scene, const SceneIndex& index);
  void drop_unwanted();
  SceneLoad load() const;
  bool is_unwanted(const HeldScene& scene, bool in_a_crowd) const;
  void check_room_for(const pb::SceneRecord& record, uint64_t on_one_disk,
                      const std::string& artist);
  void check_room_for_name_of(const Push& push) const;
  void add(const Push& push, const Placement& placement, const Newcomer& newcomer);
  std::string name_of(const HeldScene& scene) const;
  bool takes_its_name(const Push& push) const;
  std::string give_name(const Push& push, Election::Writes& writes);
  void answer_push(HeldScene& scene, const Push& push, pb::ApiResponse response);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  std::map<std::string, HeldScene> scenes_;
  uint64_t catalog_revision_ = 1;  // When a scene last came or went.
  NameTable names_;
  SceneChanges changes_;
  RecentIndices recent_indices_;
  const std::shared_ptr<std::atomic<uint64_t>> loading_bytes_ =
      std::make_shared<std::atomic<uint64_t>>();
  std::string last_learned_;
  Instant next_index_read_;
  Instant next_drop_;
  Lifetime lifetime_;
};

}  // namespace ferry
