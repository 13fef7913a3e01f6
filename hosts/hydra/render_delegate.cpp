// Ferry's Hydra render delegate. It supports no kind of shape, so the host reads none for it.
// See docs/hosts.md, and journal/hydra-delegate.md.

#include <pxr/base/tf/getenv.h>
#include <pxr/imaging/hd/camera.h>
#include <pxr/imaging/hd/instancer.h>
#include <pxr/imaging/hd/renderDelegate.h>
#include <pxr/imaging/hd/rendererPlugin.h>
#include <pxr/imaging/hd/rendererPluginRegistry.h>
#include <pxr/imaging/hd/resourceRegistry.h>
#include <pxr/imaging/hd/tokens.h>

#include "render_buffer.h"
#include "render_pass.h"

PXR_NAMESPACE_USING_DIRECTIVE

namespace hd_ferry {

class RenderDelegate final : public HdRenderDelegate {
 public:
  explicit RenderDelegate(const HdRenderSettingsMap& settings) : HdRenderDelegate(settings) {
    _PopulateDefaultSettings(descriptors_);
  }

  void SetTerminalSceneIndex(const HdSceneIndexBaseRefPtr& scene) override { host_.observe(scene); }
  HdRenderPassSharedPtr CreateRenderPass(HdRenderIndex* index,
                                         const HdRprimCollection& collection) override {
    return std::make_shared<RenderPass>(index, collection, host_, report_);
  }

  HdRenderSettingDescriptorList GetRenderSettingDescriptors() const override {
    return descriptors_;
  }
  VtDictionary GetRenderStats() const override {
    return {{"percentDone", VtValue(100 * report_.progress)},
            {"ferry:trouble", VtValue(report_.trouble)},
            {"ferry:notShown", VtValue(TfStringJoin(report_.omissions, "; "))}};
  }
  HdAovDescriptor GetDefaultAovDescriptor(const TfToken& name) const override {
    if (name == HdAovTokens->color) return {HdFormatFloat32Vec4, false, VtValue(GfVec4f(0))};
    if (name == HdAovTokens->depth) return {HdFormatFloat32, false, VtValue(1.0F)};
    return {};
  }

  const TfTokenVector& GetSupportedRprimTypes() const override { return shapes_; }
  const TfTokenVector& GetSupportedSprimTypes() const override { return states_; }
  const TfTokenVector& GetSupportedBprimTypes() const override { return buffers_; }
  HdResourceRegistrySharedPtr GetResourceRegistry() const override { return registry_; }
  void CommitResources(HdChangeTracker*) override {}

  HdInstancer* CreateInstancer(HdSceneDelegate* scene, const SdfPath& id) override {
    return new HdInstancer(scene, id);
  }
  void DestroyInstancer(HdInstancer* instancer) override { delete instancer; }
  HdRprim* CreateRprim(const TfToken&, const SdfPath&) override { return nullptr; }
  void DestroyRprim(HdRprim*) override {}
  HdSprim* CreateSprim(const TfToken&, const SdfPath& id) override { return new HdCamera(id); }
  HdSprim* CreateFallbackSprim(const TfToken& type) override { return CreateSprim(type, {}); }
  void DestroySprim(HdSprim* prim) override { delete prim; }
  HdBprim* CreateBprim(const TfToken&, const SdfPath& id) override { return new RenderBuffer(id); }
  HdBprim* CreateFallbackBprim(const TfToken& type) override { return CreateBprim(type, {}); }
  void DestroyBprim(HdBprim* prim) override { delete prim; }

 private:
  const TfTokenVector shapes_;
  const TfTokenVector states_{HdPrimTypeTokens->camera};
  const TfTokenVector buffers_{HdPrimTypeTokens->renderBuffer};
  const HdResourceRegistrySharedPtr registry_ = std::make_shared<HdResourceRegistry>();
  const HdRenderSettingDescriptorList descriptors_{
      {"Options of ferry view", TfToken(kOptionsSetting), VtValue(TfGetenv("FERRY_VIEW_OPTIONS"))}};
  HostStage host_;
  Report report_;
};

}  // namespace hd_ferry

class HdFerryRendererPlugin final : public HdRendererPlugin {
 public:
  HdRenderDelegate* CreateRenderDelegate() override { return CreateRenderDelegate({}); }
  HdRenderDelegate* CreateRenderDelegate(const HdRenderSettingsMap& settings) override {
    return new hd_ferry::RenderDelegate(settings);
  }
  void DeleteRenderDelegate(HdRenderDelegate* delegate) override { delete delegate; }
#if PXR_VERSION >= 2511
  bool IsSupported(const HdRendererCreateArgs&, std::string*) const override { return true; }
#endif
  bool IsSupported(bool) const override { return true; }
};

TF_REGISTRY_FUNCTION(TfType) { HdRendererPluginRegistry::Define<HdFerryRendererPlugin>(); }
