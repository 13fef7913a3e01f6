#pragma once

#include <map>
#include <set>

#include "protocol/control.pb.h"
#include "protocol/terms.h"
#include "scene/scene_index.h"

namespace ferry::simulator {

// What all the scripted workers of a farm know: the bytes of the few blobs that the leader writes
// or reads, and which blobs go with each region. The others are only names.
struct ScriptedContent {
  // Each made part of a harbor is one region with this many textures.
  uint32_t textures_per_region = 0;
  std::map<BlobId, Bytes> written;
  std::map<BlobId, uint32_t> region_copies;                                 // On running workers.
  std::map<std::string, std::vector<std::vector<BlobId>>> blobs_by_region;  // For each scene.
};

// A scripted worker's blobs. It copies the regions that its plan gives it at a steady pace, and
// answers calls about blobs and orders for parts of a harbor.
class ScriptedBlobs {
 public:
  explicit ScriptedBlobs(ScriptedContent& content) : content_(content) {}
  ~ScriptedBlobs();

  void add(const BlobId& id);
  uint64_t changes() const { return arrivals_.size(); }
  void apply(const pb::ScenePlan& plan);
  // Copies one more region. Returns the scene whose report has changed, if any has.
  std::optional<std::string> copy_a_region();
  pb::SceneReport report(const std::string& scene) const;
  pb::Response serve(const pb::Request& request);

 private:
  struct Scene {
    std::vector<uint32_t> planned;
    std::set<uint32_t> whole;
    bool is_complete = false;
  };

  Bytes make_part(uint32_t part);
  pb::Response list(uint64_t cursor) const;
  const std::vector<BlobId>& blobs_of(const std::string& scene, uint32_t region);

  ScriptedContent& content_;
  std::map<std::string, Scene> scenes_;
  std::set<BlobId> held_;
  std::vector<BlobId> arrivals_;  // The same, in the order that they came.
};

}  // namespace ferry::simulator
