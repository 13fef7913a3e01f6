#pragma once

#include "coordinator/scenes/scene_library.h"

namespace ferry {

// Surveys the workers for how many visits and replicas each region of a scene has, for the web
// page. A survey runs only when a client asks, and serves all who ask at about the same time.
class RegionHeatMap {
 public:
  RegionHeatMap(LeaderContext& context, const Membership& membership, SceneLibrary& library)
      : context_(context), membership_(membership), library_(library) {}

  // Throws NotFound, or RefusedForNow if too many scenes are being surveyed.
  void send(const std::string& scene, const Reply& reply);

 private:
  struct Survey {
    pb::RegionAtlas atlas;
    std::string host;  // The scene that the workers trace in this one's place.
    std::vector<WorkerNumber> unasked;
    size_t calls = 0;
    std::vector<Reply> waiting;  // Empty once the survey is complete.
  };

  void begin(const SceneIndex& index, pb::RegionAtlas places, const Reply& reply);
  bool join(const std::string& id, const Reply& reply);
  void advance(const std::string& id);

  LeaderContext& context_;
  const Membership& membership_;
  SceneLibrary& library_;
  std::map<std::string, Survey> surveys_;  // By the scene's id.
  Lifetime lifetime_;
};

}  // namespace ferry
