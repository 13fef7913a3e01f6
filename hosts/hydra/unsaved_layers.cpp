#include "unsaved_layers.h"

#include <pxr/base/arch/fileSystem.h>
#include <pxr/base/tf/pathUtils.h>
#include <pxr/usd/ar/resolverContextBinder.h>
#include <pxr/usd/sdf/layerUtils.h>
#include <pxr/usd/sdf/primSpec.h>
#include <pxr/usd/sdf/variableExpression.h>
#include <pxr/usd/usdUtils/dependencies.h>

#include <stdexcept>
#include <tuple>

PXR_NAMESPACE_USING_DIRECTIVE

namespace hd_ferry {
namespace {

// A layer is copied on the viewer's thread. These allow a rig of thousands of lights.
constexpr size_t kMostPrims = 5000;
constexpr int64_t kMostBytes = 16 << 20;

bool is_too_large(const SdfLayerHandle& layer) {
  if (ArchGetFileLength(layer->GetRealPath().c_str()) > kMostBytes) return true;
  std::vector<SdfPath> prims{SdfPath::AbsoluteRootPath()};
  for (size_t next = 0; next < prims.size(); ++next) {
    const auto names = layer->GetFieldAs<TfTokenVector>(prims[next], SdfChildrenKeys->PrimChildren);
    if (prims.size() + names.size() > kMostPrims) return true;
    for (const TfToken& name : names) prims.push_back(prims[next].AppendChild(name));
  }
  return false;
}

}  // namespace

UnsavedLayers::UnsavedLayers(const UsdStagePtr& stage, std::string folder, SdfPath settings)
    : stage_(stage), folder_(std::move(folder)), settings_(std::move(settings)) {
  const TfWeakPtr<UnsavedLayers> self(this);
  listeners_ = {TfNotice::Register(self, &UnsavedLayers::note_edits),
                TfNotice::Register(self, &UnsavedLayers::note_saving),
                TfNotice::Register(self, &UnsavedLayers::note_composing, stage)};
}

UnsavedLayers::~UnsavedLayers() { TfNotice::RevokeAndWait(&listeners_); }

void UnsavedLayers::note_edits(const SdfNotice::LayersDidChange& notice) {
  const std::lock_guard lock(mutex_);
  for (const SdfLayerHandle& layer : notice.GetLayers()) edited_.insert(layer);
  may_have_changed_ = true;
}

void UnsavedLayers::note_saving(const SdfNotice::LayerDirtinessChanged&) {
  const std::lock_guard lock(mutex_);
  may_have_changed_ = true;
}

void UnsavedLayers::note_composing(const UsdNotice::StageContentsChanged&) {
  const std::lock_guard lock(mutex_);
  may_have_changed_ = true;
}

std::shared_ptr<const Snapshot> UnsavedLayers::snapshot() {
  std::unique_lock lock(mutex_);
  if (snapshot_ && !may_have_changed_) return snapshot_;
  const std::set<SdfLayerHandle> edited = std::exchange(edited_, {});
  may_have_changed_ = false;
  lock.unlock();

  const SdfLayerHandleVector layers = stage_->GetUsedLayers();
  const Outline last = std::exchange(outline_, outline_of(layers));
  const bool is_alike =
      snapshot_ && std::tie(last.files, last.too_large, last.muted) ==
                       std::tie(outline_.files, outline_.too_large, outline_.muted);
  const auto is_edited = [&](const SdfLayerHandle& layer) { return edited.count(layer) > 0; };
  if (is_alike && std::none_of(layers.begin(), layers.end(), is_edited)) return snapshot_;

  const std::shared_ptr<const Snapshot> earlier = std::exchange(snapshot_, nullptr);
  const ArResolverContextBinder binder(stage_->GetPathResolverContext());
  Snapshot next;
  // The farm names the scene after this file.
  const std::string name = TfStringGetBeforeSuffix(stage_->GetRootLayer()->GetDisplayName());
  next.file = folder_ + "/" + TfMakeValidIdentifier(name) + "-view.usdc";
  next.layers[next.file] = overlay();
  for (const SdfLayerHandle& layer : layers) {
    const auto found = outline_.files.find(layer->GetIdentifier());
    if (found == outline_.files.end()) continue;
    next.layers[found->second] = is_alike && !is_edited(layer)
                                     ? earlier->layers.at(found->second)
                                     : copy_of(layer, !layer->IsAnonymous());
  }
  for (const std::string& identifier : outline_.too_large)
    next.omissions.push_back("what is unsaved in " + identifier + ", which is too large to send");
  return snapshot_ = std::make_shared<const Snapshot>(std::move(next));
}

UnsavedLayers::Outline UnsavedLayers::outline_of(const SdfLayerHandleVector& layers) {
  Outline outline;
  for (const SdfLayerHandle& layer : layers) {
    if (!layer->IsAnonymous() && !layer->IsDirty() && layer != stage_->GetSessionLayer()) continue;
    const std::string& identifier = layer->GetIdentifier();
    if (is_too_large(layer)) {
      outline.too_large.insert(identifier);
    } else if (layer != stage_->GetSessionLayer()) {
      const size_t number = numbers_.emplace(identifier, numbers_.size()).first->second;
      outline.files[identifier] = TfStringPrintf("%s/unsaved-%zu.usdc", folder_.c_str(), number);
    }
  }
  for (const std::string& identifier : stage_->GetMutedLayers()) {
    if (!SdfLayer::IsAnonymousLayerIdentifier(identifier)) outline.muted.push_back(identifier);
  }
  return outline;
}

// Ferry puts the copy of a saved layer back in that layer's place, so its paths mean what they did.
// An arc to a layer that is only in memory, and is not sent, is dropped.
SdfLayerRefPtr UnsavedLayers::copy_of(const SdfLayerHandle& layer, bool keeps_its_place) const {
  const SdfLayerRefPtr copy = SdfLayer::CreateAnonymous(".usdc");
  copy->TransferContent(layer);
  const auto as_sent = [&](const std::string& path) {
    if (SdfLayer::IsAnonymousLayerIdentifier(path)) {
      const auto found = outline_.files.find(path);
      return found == outline_.files.end() ? std::string() : found->second;
    }
    if (keeps_its_place || path.empty() || SdfVariableExpression::IsExpression(path)) return path;
    if (!layer->IsAnonymous()) return SdfComputeAssetPathRelativeToLayer(layer, path);
    return TfStringStartsWith(path, ".") ? TfAbsPath(path) : path;
  };
  UsdUtilsModifyAssetPaths(copy, as_sent, /*keepEmptyPathsInArrays=*/true);
  return copy;
}

// It is the host's session layer, with the stage's root layer as its last sublayer.
SdfLayerRefPtr UnsavedLayers::overlay() const {
  const SdfLayerHandle session = stage_->GetSessionLayer();
  const bool has_session = session && outline_.too_large.count(session->GetIdentifier()) == 0;
  const SdfLayerRefPtr overlay =
      has_session ? copy_of(session, false) : SdfLayer::CreateAnonymous(".usdc");

  std::string root = stage_->GetRootLayer()->GetIdentifier();
  if (stage_->GetRootLayer()->IsAnonymous()) {
    if (outline_.files.count(root) == 0)
      throw std::runtime_error("the stage has no file, and is too large to send; save it");
    root = outline_.files.at(root);
  }
  overlay->InsertSubLayerPath(root);

  VtStringArray unsaved;
  VtStringArray copies;
  for (const auto& [identifier, file] : outline_.files) {
    if (SdfLayer::IsAnonymousLayerIdentifier(identifier)) continue;
    unsaved.push_back(identifier);
    copies.push_back(file);
  }
  const VtStringArray muted(outline_.muted.begin(), outline_.muted.end());
  const VtDictionary notes{
      {"unsaved", VtValue(unsaved)}, {"copies", VtValue(copies)}, {"muted", VtValue(muted)}};
  overlay->SetCustomLayerData({{"ferry:overlay", VtValue(notes)}});
  if (!settings_.IsEmpty()) {
    overlay->GetPseudoRoot()->SetField(TfToken("renderSettingsPrimPath"),
                                       VtValue(settings_.GetString()));
  }
  return overlay;
}

}  // namespace hd_ferry
