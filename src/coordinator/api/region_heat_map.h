#pragma once

#include "coordinator/scenes/scene_library.h"

namespace ferry {

// Finds how hot each region of a scene is, and how many have copied it, by asking every worker. It
// does so only when a client wants to know, and one survey serves all who ask at about that time.
class RegionHeatMap {
 public:
  RegionHeatMap(LeaderContext& context, const Membership& membership, SceneLibrary& library)
      : context_(context), membership_(membership), library_(library) {}

  // Throws NotFound, or RefusedForNow if too many scenes are being surveyed.
  void send(const std::string& scene, const Reply& reply);

 private:
  struct Survey {
    pb::RegionAtlas atlas;
    std::vector<WorkerNumber> unasked;
    size_t calls = 0;
    std::vector<Reply> waiting;  // None once it is complete.
  };

  void begin(const std::string& id, pb::RegionAtlas places, const Reply& reply);
  bool join(const std::string& id, const Reply& reply);
  void advance(const std::string& id);

  LeaderContext& context_;
  const Membership& membership_;
  SceneLibrary& library_;
  std::map<std::string, Survey> surveys_;  // By the scene's id.
  Lifetime lifetime_;
};

}  // namespace ferry
