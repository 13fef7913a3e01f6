#pragma once

#include "coordinator/common/context.h"

namespace ferry {

// Keeps the digests of revoked tokens where they outlast etcd. As records they are in every backup,
// and workers have copies of them. The store also has those that are newer than a backup.
class Revocations {
 public:
  static constexpr const char* kPrefix = "revoked/";

  static std::pair<std::string, std::string> record_of(const std::string& digest) {
    return {kPrefix + digest, "revoked"};
  }

  // This coordinator refuses the recorded tokens from here on.
  Revocations(LeaderContext& context, const Election::Entries& entries);

  // Records those that this coordinator has heard of since. It does so every second by itself.
  void record();
  // Has them all copied to the workers again.
  void restate();

 private:
  void store();

  LeaderContext& context_;
  std::set<std::string> recorded_;
  std::set<std::string> unstored_;  // For all that this leader knows.
  bool has_listed_ = false;
  bool is_storing_ = false;
  Lifetime lifetime_;
};

}  // namespace ferry
