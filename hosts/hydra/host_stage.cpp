#include "host_stage.h"

#include <pxr/imaging/hd/retainedDataSource.h>
#include <pxr/imaging/hd/sceneIndexPrimView.h>
#include <pxr/imaging/hd/tokens.h>
#include <pxr/usdImaging/usdImaging/apiSchemaAdapter.h>
#include <pxr/usdImaging/usdImaging/dataSourceStageGlobals.h>

PXR_NAMESPACE_USING_DIRECTIVE

namespace hd_ferry {
namespace {

const TfToken kStageKey("ferryStage");

class StageSource final : public HdSampledDataSource {
 public:
  StageSource(const UsdStagePtr& stage, const UsdImagingDataSourceStageGlobals& globals)
      : stage_(stage), globals_(globals) {}

  VtValue GetValue(Time) override { return VtValue(StageAtTime{stage_, globals_.GetTime()}); }
  bool GetContributingSampleTimesForInterval(Time, Time, std::vector<Time>*) override {
    return false;
  }

 private:
  const UsdStagePtr stage_;
  const UsdImagingDataSourceStageGlobals& globals_;
};

std::optional<StageAtTime> stage_at(const HdSceneIndexBase& scene, const SdfPath& path) {
  const HdContainerDataSourceHandle prim = scene.GetPrim(path).dataSource;
  const auto source = prim ? HdSampledDataSource::Cast(prim->Get(kStageKey)) : nullptr;
  const StageAtTime found = source ? source->GetValue(0).Get<StageAtTime>() : StageAtTime{};
  return found.stage ? std::optional(found) : std::nullopt;
}

}  // namespace

void HostStage::observe(const HdSceneIndexBaseRefPtr& scene) {
  scene_ = scene;
  scene->AddObserver(HdSceneIndexObserverPtr(this));
}

std::optional<StageAtTime> HostStage::find() {
  if (!scene_) return std::nullopt;
  if (!root_prim_.IsEmpty()) {
    if (auto found = stage_at(*scene_, root_prim_)) return found;
  }
  for (const SdfPath& path : HdSceneIndexPrimView(scene_)) {
    if (auto found = stage_at(*scene_, path)) {
      root_prim_ = path;
      return found;
    }
  }
  return std::nullopt;
}

SdfPath HostStage::path_in_stage(const SdfPath& path) const {
  return path.ReplacePrefix(root_prim_.GetParentPath(), SdfPath::AbsoluteRootPath());
}

std::vector<std::string> HostStage::strangers(const UsdStage& stage) const {
  static const SdfPath kPrototypes("/UsdNiPropagatedPrototypes");
  std::vector<std::string> found;
  for (const auto& [top, path] : drawn_) {
    if (top == kPrototypes || root_prim_.HasPrefix(top) || stage.GetPrimAtPath(top)) continue;
    const bool is_viewers = TfStringStartsWith(top.GetName(), "_UsdImaging");
    found.push_back(is_viewers ? "the viewer's own lights, such as its headlight"
                               : path.GetString() + ", which is not in the stage");
  }
  return found;
}

void HostStage::PrimsAdded(const HdSceneIndexBase&, const AddedPrimEntries& entries) {
  for (const AddedPrimEntry& entry : entries) note(entry.primPath, entry.primType);
}

void HostStage::PrimsRemoved(const HdSceneIndexBase&, const RemovedPrimEntries& entries) {
  for (auto one = drawn_.begin(); one != drawn_.end();) {
    const auto removes = [&](const auto& entry) { return one->second.HasPrefix(entry.primPath); };
    one = std::any_of(entries.begin(), entries.end(), removes) ? drawn_.erase(one) : std::next(one);
  }
}

void HostStage::PrimsRenamed(const HdSceneIndexBase& sender, const RenamedPrimEntries& entries) {
  ConvertPrimsRenamedToRemovedAndAdded(sender, entries, this);
}

void HostStage::note(const SdfPath& path, const TfToken& type) {
  if (HdPrimTypeIsLight(type) || HdPrimTypeIsGprim(type))
    drawn_.emplace(path.GetPrefixes().front(), path);
}

}  // namespace hd_ferry

// USD asks this about every prim, for any renderer. It gives each root prim the way to its stage.
class HdFerryStageAdapter final : public UsdImagingAPISchemaAdapter {
 public:
  HdContainerDataSourceHandle GetImagingSubprimData(
      const UsdPrim& prim, const TfToken& subprim, const TfToken&,
      const UsdImagingDataSourceStageGlobals& globals) override {
    if (!subprim.IsEmpty() || !prim.GetPath().IsRootPrimPath()) return nullptr;
    return HdRetainedContainerDataSource::New(
        hd_ferry::kStageKey, std::make_shared<hd_ferry::StageSource>(prim.GetStage(), globals));
  }
};

TF_REGISTRY_FUNCTION(TfType) {
  TfType::Define<HdFerryStageAdapter, TfType::Bases<UsdImagingAPISchemaAdapter>>()
      .SetFactory<UsdImagingAPISchemaAdapterFactory<HdFerryStageAdapter>>();
}
