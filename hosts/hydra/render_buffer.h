#pragma once

#include <pxr/base/gf/rect2i.h>
#include <pxr/imaging/hd/renderBuffer.h>

#include <atomic>

#include "connection.h"

namespace hd_ferry {

// Only the viewer's thread changes its pixels, so a picture is never seen half drawn.
class RenderBuffer final : public pxr::HdRenderBuffer {
 public:
  using HdRenderBuffer::HdRenderBuffer;

  // Stretches the picture over a window, whose rows count from the top. With none it is clear.
  // Its format must be HdFormatFloat32Vec4.
  void show(const std::shared_ptr<const Picture>& picture, const pxr::GfRect2i& window);
  void set_converged(bool is_converged) { is_converged_ = is_converged; }

  bool Allocate(const pxr::GfVec3i& size, pxr::HdFormat format, bool) override;
  unsigned GetWidth() const override { return size_[0]; }
  unsigned GetHeight() const override { return size_[1]; }
  unsigned GetDepth() const override { return 1; }
  pxr::HdFormat GetFormat() const override { return format_; }
  bool IsMultiSampled() const override { return false; }
  void* Map() override;
  void Unmap() override { --mappers_; }
  bool IsMapped() const override { return mappers_ > 0; }
  void Resolve() override {}
  bool IsConverged() const override { return is_converged_; }

 private:
  void _Deallocate() override { Allocate(pxr::GfVec3i(0), pxr::HdFormatInvalid, false); }

  pxr::GfVec3i size_{0};
  pxr::HdFormat format_ = pxr::HdFormatInvalid;
  std::vector<float> values_;  // In rows from the bottom.
  std::shared_ptr<const Picture> shown_;
  pxr::GfRect2i window_;
  std::atomic<int> mappers_ = 0;
  std::atomic<bool> is_converged_ = false;
};

}  // namespace hd_ferry
