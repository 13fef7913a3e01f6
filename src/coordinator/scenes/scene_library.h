#pragma once

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/common/reply.h"
#include "coordinator/scenes/held_scene.h"

namespace ferry {

// Holds the farm's scenes and their names, and answers pushes of new scenes. A push is stateless:
// each request is answered from what the workers have at that moment, so any client can resume it
// with any leader.
//
// A scene that no job pins leaves the farm once it has been removed, or has had no name and no use
// for a long time. That is how older versions and abandoned pushes are cleaned up.
class SceneLibrary {
 public:
  static constexpr uint32_t kMaxScenes = 1024;
  using WithIndex = std::function<void(const std::shared_ptr<const SceneIndex>&)>;

  SceneLibrary(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
               const Election::Entries& entries);

  std::map<std::string, HeldScene>& scenes() { return scenes_; }
  // Finds a scene by name or id, if it has ever been held and is not removed. Throws NotFound.
  HeldScene& find(const std::string& scene);
  bool has_name(const std::string& name) const { return ids_by_name_.contains(name); }
  std::vector<std::string> names_of(const std::string& id) const;
  pb::SceneInfo info(const HeldScene& scene) const;

  // Lets a new leader find every scene's servers without changing anything. Returns true when done.
  bool survey();
  // Reviews each scene, and drops those that are no longer wanted.
  void review();
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

  void push(const pb::PushRequest& request, const Reply& reply);
  void describe(const std::string& scene, const Reply& reply);
  // Loads an index from a small cache, or else from the workers. A failure goes to `reply`.
  void load_index(const pb::BlobRef& blob, const Reply& reply, const WithIndex& then);

  // Removes one of the scene's names, or all if `name` is empty. The scene goes with its last name.
  void remove(HeldScene& scene, const std::string& name);
  // Removes the scenes that have no name, except any that are being pushed.
  void remove_nameless();

  // Optimistic concurrency control: if the request's version is from before a change to its name or
  // to the scene `id`, this answers with a conflict and returns true. Changes to other scenes do
  // not count, or a busy farm would never finish a push.
  bool is_late(const auto& request, const std::string& id, const Reply& reply) const {
    const uint64_t least = max(changed_at_[slot_of(request.name())], changed_at_[slot_of(id)]);
    const bool late = request.has_version() && (request.version() < least ||
                                                request.version() > context_.farm.scenes_version());
    if (late) tell_the_version(reply);
    return late;
  }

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
  void add(const SceneIndex& index, const std::string& name, const Placement& placement);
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
  // A hash table from names and ids to the version of their last change, or this leader's first.
  std::vector<uint64_t> changed_at_;
  std::deque<std::shared_ptr<const SceneIndex>> recent_indices_;
  const std::shared_ptr<std::atomic<uint64_t>> loading_bytes_ =
      std::make_shared<std::atomic<uint64_t>>();
  std::string last_learned_;
  Instant next_index_read_;
  Instant next_drop_;
  Lifetime lifetime_;
};

}  // namespace ferry
