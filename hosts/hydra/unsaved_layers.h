#pragma once

#include <pxr/usd/sdf/notice.h>
#include <pxr/usd/usd/notice.h>
#include <pxr/usd/usd/stage.h>

#include <map>
#include <memory>
#include <mutex>
#include <set>

namespace hd_ferry {

// All that a host's stage has beyond its saved files. Nothing changes these layers, so another
// thread may write them out. src/import/usd/translator/composition/overlays.py reads them.
struct Snapshot {
  std::string file;                                   // The one of `layers` that Ferry is to open.
  std::map<std::string, pxr::SdfLayerRefPtr> layers;  // By the file that each is meant for.
  std::vector<std::string> omissions;
};

// Follows the edits of one stage. It copies a layer only if that has been edited since its last
// copy, and never one that is so large that the viewer would wait.
class UnsavedLayers final : public pxr::TfWeakBase {
 public:
  // `settings` is the render settings' prim that the host has chosen, if any.
  UnsavedLayers(const pxr::UsdStagePtr& stage, std::string folder, pxr::SdfPath settings);
  ~UnsavedLayers();

  bool is_of(const pxr::UsdStagePtr& stage, const pxr::SdfPath& settings) const {
    return stage == stage_ && settings == settings_;
  }
  // It is the same one for as long as the stage means the same. Throws std::runtime_error.
  std::shared_ptr<const Snapshot> snapshot();

 private:
  // What decides how the layers are put together.
  struct Outline {
    std::map<std::string, std::string> files;  // Of each layer that is copied, by its identifier.
    std::set<std::string> too_large;
    std::vector<std::string> muted;
  };

  void note_edits(const pxr::SdfNotice::LayersDidChange& notice);
  void note_saving(const pxr::SdfNotice::LayerDirtinessChanged&);
  void note_composing(const pxr::UsdNotice::StageContentsChanged&);
  Outline outline_of(const pxr::SdfLayerHandleVector& layers);
  pxr::SdfLayerRefPtr copy_of(const pxr::SdfLayerHandle& layer, bool keeps_its_place) const;
  pxr::SdfLayerRefPtr overlay() const;

  const pxr::UsdStagePtr stage_;
  const std::string folder_;
  const pxr::SdfPath settings_;
  pxr::TfNotice::Keys listeners_;

  std::mutex mutex_;  // For these two, since a host may edit any layer on any thread.
  std::set<pxr::SdfLayerHandle> edited_;
  bool may_have_changed_ = true;

  std::map<std::string, size_t> numbers_;  // Of the layers' files, by identifier.
  Outline outline_;
  std::shared_ptr<const Snapshot> snapshot_;
};

}  // namespace hd_ferry
