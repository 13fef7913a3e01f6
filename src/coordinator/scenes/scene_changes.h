#pragma once

#include "coordinator/common/context.h"
#include "coordinator/common/reply.h"

namespace ferry {

// Lets each push and removal take effect once, and never after a later one. The subjects of a
// change are the names and the ids of scenes that it concerns.
//
// Each change raises the scenes' version. A request is late if it carries a version from before the
// last change to one of its subjects, or from before this leader. Changes to other subjects do not
// count, or a busy farm would never finish a push. The keys of the latest changes are in etcd, so
// any leader can tell a client whose answer was lost whether its change was made.
class SceneChanges {
 public:
  static constexpr const char* kKey = "scene-changes";

  SceneChanges(LeaderContext& context, const Election::Entries& entries);

  bool has_made(uint64_t key) const;
  // Whether `has_made` knows of every change since that version.
  bool remembers(uint64_t version) const;
  bool is_late(uint64_t version, const std::vector<std::string>& subjects) const;
  // Answers a late request with a conflict.
  void turn_away(uint64_t version, const Reply& reply) const;
  // Call it even for a change that alters nothing, so that delayed duplicates are refused.
  void record(uint64_t key, const std::vector<std::string>& subjects, Election::Writes& writes);

 private:
  LeaderContext& context_;
  const uint64_t first_version_;
  std::vector<uint64_t> changed_at_;  // A hash table from subjects to their last change's version.
  pb::SceneChangesRecord latest_;
};

}  // namespace ferry
