#pragma once

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/common/reply.h"
#include "coordinator/scenes/held_scene.h"

namespace ferry {

// The scenes of the farm, their names, and the pushing of new ones. A push keeps no state: each
// request is answered from what the workers have at that moment, so it can be resumed by any client
// with any leader.
//
// A scene leaves when no job pins it, if it has been removed, or has had no name and no use for a
// long while. That is how older versions and abandoned pushes go.
class SceneLibrary {
 public:
  static constexpr uint32_t kMaxScenes = 1024;
  using WithIndex = std::function<void(const std::shared_ptr<const SceneIndex>&)>;

  SceneLibrary(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
               const Election::Entries& entries);

  std::map<std::string, HeldScene>& scenes() { return scenes_; }
  // By name or id, of those that have ever been held and are not removed. Throws NotFound.
  HeldScene& find(const std::string& scene);
  bool has_name(const std::string& name) const { return ids_by_name_.contains(name); }
  std::vector<std::string> names_of(const std::string& id) const;
  pb::SceneInfo info(const HeldScene& scene) const;

  // For a new leader, which changes nothing yet. True once it has found the servers of every scene.
  bool survey();
  // Reviews each scene, and lets go of those whose time has come.
  void review();
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

  void push(const pb::PushRequest& request, const Reply& reply);
  void describe(const std::string& scene, const Reply& reply);
  // From the workers, unless it was used lately. If it cannot be had, `reply` is told instead.
  void load_index(const pb::BlobRef& blob, const Reply& reply, const WithIndex& then);
  // For a scene whose blobs are on the workers already, each region's on `firsts`. Nothing happens
  // if the farm knows the scene.
  HeldScene& adopt(const std::shared_ptr<const SceneIndex>& index, const std::string& name,
                   std::span<const WorkerNumber> firsts);

  // Takes that name from it, or all if none is given. With its last name it is removed.
  void remove(HeldScene& scene, const std::string& name);
  // Those with no name, apart from any that were in use a moment ago.
  void remove_nameless();

  // If the request was sent before a change to its name, or to the scene `id`, it says so to
  // `reply`. Changes to others do not count, or a busy farm would never finish a push.
  bool is_late(const auto& request, const std::string& id, const Reply& reply) const {
    const uint64_t least = max(changed_at_[slot_of(request.name())], changed_at_[slot_of(id)]);
    const bool late = request.has_version() && (request.version() < least ||
                                                request.version() > context_.farm.scenes_version());
    if (late) tell_the_version(reply);
    return late;
  }

  static void check_name(const std::string& name);

 private:
  // One request of a push, on its way through the steps that are too long for the loop.
  struct Push {
    pb::PushRequest request;
    Reply reply;
    std::shared_ptr<const SceneIndex> index;
    std::shared_ptr<const SceneIndex> last_version;  // The scene that has the name now, if any.
    std::shared_ptr<const BlobLocations> locations;
  };

  void load_last_version(const Push& push);
  void locate_blobs(Push push);
  void place(const Push& push);
  void list_needs(const Push& push);
  void learn_blobs();
  void drop_unwanted();
  HeldScene& add(const SceneIndex& index, const std::string& name, const Placement& placement);
  void tell_the_version(const Reply& reply) const;
  size_t slot_of(const std::string& name_or_id) const;
  void raise_version(const std::vector<std::string>& changed, Election::Writes& writes);
  void answer_push(HeldScene& scene, const pb::PushRequest& request, pb::ApiResponse response,
                   const Reply& reply);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  std::map<std::string, HeldScene> scenes_;
  uint64_t catalog_revision_ = 1;  // When a scene last came or went.
  std::map<std::string, std::string> ids_by_name_;
  // The version of the last change to the names and ids of each slot, or else this leader's first.
  std::vector<uint64_t> changed_at_;
  std::deque<std::shared_ptr<const SceneIndex>> recent_indices_;
  std::string last_learned_;
  Instant next_index_read_;
  Instant next_drop_;
  Lifetime lifetime_;
};

}  // namespace ferry
