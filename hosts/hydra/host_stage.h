#pragma once

#include <pxr/imaging/hd/sceneIndex.h>
#include <pxr/usd/usd/stage.h>

#include <map>
#include <optional>

namespace hd_ferry {

struct StageAtTime {
  pxr::UsdStagePtr stage;
  pxr::UsdTimeCode time;

  bool operator==(const StageAtTime& other) const {
    return stage == other.stage && time == other.time;
  }
};

// Finds the USD stage behind a host's scene. Hydra's own account of a light has lost much of what
// the stage says, so the delegate reads no light, and has Ferry's translator read the stage.
class HostStage final : public pxr::HdSceneIndexObserver {
 public:
  void observe(const pxr::HdSceneIndexBaseRefPtr& scene);

  const pxr::HdSceneIndexBaseRefPtr& scene() const { return scene_; }
  // There is none if the stage is empty, or if the host does not draw it through a scene index.
  std::optional<StageAtTime> find();
  // These two are for a stage that has been found. A host may put it under a prim of its own.
  pxr::SdfPath path_in_stage(const pxr::SdfPath& path) const;
  // Names the lights and shapes that the host has added, such as a headlight.
  std::vector<std::string> strangers(const pxr::UsdStage& stage) const;

  void PrimsAdded(const pxr::HdSceneIndexBase&, const AddedPrimEntries& entries) override;
  void PrimsRemoved(const pxr::HdSceneIndexBase&, const RemovedPrimEntries& entries) override;
  void PrimsDirtied(const pxr::HdSceneIndexBase&, const DirtiedPrimEntries&) override {}
  void PrimsRenamed(const pxr::HdSceneIndexBase& sender,
                    const RenamedPrimEntries& entries) override;

 private:
  void note(const pxr::SdfPath& path, const pxr::TfToken& type);

  pxr::HdSceneIndexBaseRefPtr scene_;
  pxr::SdfPath root_prim_;                      // One of the stage's, as the scene names it.
  std::map<pxr::SdfPath, pxr::SdfPath> drawn_;  // A light or a shape under each top prim.
};

}  // namespace hd_ferry
