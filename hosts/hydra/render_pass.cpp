#include "render_pass.h"

#include <pxr/imaging/hd/camera.h>
#include <pxr/imaging/hd/renderDelegate.h>
#include <pxr/imaging/hd/renderIndex.h>
#include <pxr/imaging/hd/sceneGlobalsSchema.h>
#include <pxr/imaging/hd/tokens.h>

#include "render_buffer.h"
#include "view.h"

PXR_NAMESPACE_USING_DIRECTIVE

namespace hd_ferry {
namespace {

GfRect2i window_of(const HdRenderPassState& state, const RenderBuffer& buffer) {
  if (state.GetFraming().IsValid()) return state.GetFraming().dataWindow;
  return {GfVec2i(0), static_cast<int>(buffer.GetWidth()), static_cast<int>(buffer.GetHeight())};
}

}  // namespace

void RenderPass::_Execute(const HdRenderPassStateSharedPtr& state, const TfTokenVector&) {
  std::vector<std::string> omissions;
  RenderBuffer* color = nullptr;
  for (const HdRenderPassAovBinding& binding : state->GetAovBindings()) {
    auto* const buffer = static_cast<RenderBuffer*>(binding.renderBuffer);
    if (buffer == nullptr) continue;
    buffer->set_converged(true);
    if (binding.aovName == HdAovTokens->color && buffer->GetFormat() == HdFormatFloat32Vec4) {
      color = buffer;
    } else if (binding.aovName != HdAovTokens->depth) {
      omissions.push_back("the output " + binding.aovName.GetString());
    }
  }
  Connection::News news;
  news.is_over = true;
  if (color != nullptr && color->GetHeight() > 0) {
    const GfRect2i window = window_of(*state, *color);
    try {
      news = exchange(*state, window.GetSize(), omissions);
    } catch (const std::runtime_error& error) {
      news.has_failed = true;
      news.trouble = error.what();
    }
    color->show(news.picture, window);
    color->set_converged(news.is_over);
  }
  is_converged_ = news.is_over;
  tell(news, std::move(omissions));
}

Connection::News RenderPass::exchange(const HdRenderPassState& state, const GfVec2i& size,
                                      std::vector<std::string>& omissions) {
  const std::optional<StageAtTime> stage = host_.find();
  if (!stage) {
    throw std::runtime_error(
        "the host shows no USD stage through a scene index, or that stage is empty");
  }
  if (state.GetCamera() == nullptr) throw std::runtime_error("the host has no camera");
  const auto globals = HdSceneGlobalsSchema::GetFromSceneIndex(host_.scene());
  const auto in_stage = [&](const HdPathDataSourceHandle& source) {
    const SdfPath path = source ? host_.path_in_stage(source->GetTypedValue(0)) : SdfPath();
    return stage->stage->GetPrimAtPath(path) ? path : SdfPath();
  };
  connect(in_stage(globals.GetActiveRenderPassPrim()));
  if (const std::string folder = connection_->news().folder; !folder.empty()) {
    const SdfPath settings = in_stage(globals.GetActiveRenderSettingsPrim());
    if (!layers_ || !layers_->is_of(stage->stage, settings))
      layers_ = std::make_unique<UnsavedLayers>(stage->stage, folder, settings);
    const std::shared_ptr<const Snapshot> snapshot = layers_->snapshot();
    const SdfPathVector cameras{host_.path_in_stage(state.GetCamera()->GetId()),
                                in_stage(globals.GetPrimaryCameraPrim())};
    connection_->show(snapshot, describe_view(state, size, *stage, cameras));
    omissions.insert(omissions.end(), snapshot->omissions.begin(), snapshot->omissions.end());
  }
  for (std::string& stranger : host_.strangers(*stage->stage))
    omissions.push_back(std::move(stranger));
  if (!state.GetClipPlanes().empty()) omissions.emplace_back("the viewer's clipping planes");

  Connection::News news = connection_->news();
  if (news.has_ended) connection_ = nullptr;  // The next execution starts it again.
  return news;
}

void RenderPass::connect(const SdfPath& pass) {
  const HdRenderDelegate& delegate = *GetRenderIndex()->GetRenderDelegate();
  std::vector<std::string> options =
      TfQuotedStringTokenize(delegate.GetRenderSetting<std::string>(TfToken(kOptionsSetting), ""));
  if (!pass.IsEmpty()) options.insert(options.end(), {"--pass", pass.GetString()});
  if (connection_ && options == options_) return;
  layers_ = nullptr;
  connection_ = nullptr;
  options_ = std::move(options);
  connection_ = std::make_unique<Connection>(options_);
}

// A failure is an error of USD's, so that a batch such as usdrecord's fails too.
void RenderPass::tell(const Connection::News& news, std::vector<std::string> omissions) {
  for (const std::string& omission : omissions) {
    if (std::count(report_.omissions.begin(), report_.omissions.end(), omission) == 0)
      TF_WARN("Ferry does not show %s", omission.c_str());
  }
  if (!news.trouble.empty() && news.trouble != report_.trouble) {
    if (news.has_failed) {
      TF_RUNTIME_ERROR("Ferry has no picture: %s", news.trouble.c_str());
    } else {
      TF_WARN("Ferry: %s", news.trouble.c_str());
    }
  }
  report_ = {news.progress, news.trouble, std::move(omissions)};
}

}  // namespace hd_ferry
