#pragma once

#include "coordinator/api/reply.h"
#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// The leader's part in a client's bake: it finds what has been baked before, and passes the rest on
// to the workers. It remembers only which blobs not to collect, so a bake goes on as it was under
// the next leader.
class BakeApi {
 public:
  BakeApi(LeaderContext& context, const Membership& membership, BlobDirectory& directory);

  void find_baked(const pb::FindBakedRequest& request, const Reply& reply);
  void relay(const pb::BakeRequest& request, const Reply& reply);

 private:
  struct Search;
  struct Bake {
    Instant last_heard;
    std::map<BlobId, BlobHold> holds;  // By the hash of the part.
  };

  void ask_workers(const pb::FindBakedRequest& request, const Reply& reply);
  Bake& hear_of(uint64_t bake);
  // Returns its blobs, or nothing if it is no part.
  std::optional<std::vector<BlobId>> hold(uint64_t bake, const std::string& part);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  std::map<uint64_t, Bake> bakes_;
  Lifetime lifetime_;
};

}  // namespace ferry
