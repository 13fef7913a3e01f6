#pragma once

#include <pxr/imaging/hd/renderPass.h>

#include "connection.h"
#include "host_stage.h"

namespace hd_ferry {

// The name of the render setting that has the options of `ferry view`.
inline constexpr char kOptionsSetting[] = "ferry:options";

struct Report {
  double progress = 0;
  std::string trouble;
  std::vector<std::string> omissions;  // What the host has, and the picture does not show.
};

// Each execution tells Ferry of any edit, and shows the newest picture that has come.
class RenderPass final : public pxr::HdRenderPass {
 public:
  // `host` and `report` must outlive it.
  RenderPass(pxr::HdRenderIndex* index, const pxr::HdRprimCollection& collection, HostStage& host,
             Report& report)
      : HdRenderPass(index, collection), host_(host), report_(report) {}

  bool IsConverged() const override { return is_converged_; }

 private:
  void _Execute(const pxr::HdRenderPassStateSharedPtr& state, const pxr::TfTokenVector&) override;
  // Throws std::runtime_error.
  Connection::News exchange(const pxr::HdRenderPassState& state, const pxr::GfVec2i& size,
                            std::vector<std::string>& omissions);
  void connect(const pxr::SdfPath& pass);
  void tell(const Connection::News& news, std::vector<std::string> omissions);

  HostStage& host_;
  Report& report_;
  std::vector<std::string> options_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<UnsavedLayers> layers_;
  bool is_converged_ = false;
};

}  // namespace hd_ferry
