#pragma once

#include "coordinator/scenes/scene_library.h"

namespace ferry {

// The blobs of an encoded ScenePart, or nothing if it is no part.
std::optional<std::vector<BlobId>> blobs_of_part(const std::string& part);

// The leader's part in a client's bake: it finds what has been baked before, and keeps the bake's
// blobs from being collected. The work itself passes through a gateway (gateway/bake_relay.h). The
// leader remembers nothing else, so a bake goes on as it was under the next leader.
class BakeApi {
 public:
  BakeApi(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
          SceneLibrary& library);

  void find_baked(const pb::FindBakedRequest& request, const Reply& reply);
  // The blobs of a bake that is not heard of for long are let go.
  void hear_of(uint64_t bake);
  void hold(uint64_t bake, std::vector<BlobId> part);
  // Lets go at once of the blobs of the bakes that are no longer under way.
  void forget_the_abandoned();

 private:
  struct Search;
  using Holds = std::map<BlobId, BlobHold>;  // By the hash of a part's ids.
  struct Bake {
    Instant last_heard;
    Holds holds;
  };

  void check_room_for(const pb::FindBakedRequest& scene);
  void forget(uint64_t bake);
  void forget_those_silent_for(Duration silence);
  void release(const std::shared_ptr<Holds>& holds);
  void ask_workers(const pb::FindBakedRequest& request, const Reply& reply);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  SceneLibrary& library_;
  std::map<uint64_t, Bake> bakes_;
  Lifetime lifetime_;
};

}  // namespace ferry
