#pragma once

#include <pxr/base/js/value.h>
#include <pxr/imaging/hd/renderPassState.h>

#include "host_stage.h"

namespace hd_ferry {

// Returns the keys of a request of `ferry view` that say what the host looks at, in a picture of
// that size. If that is through one of the stage's `cameras`, it names the camera, which so keeps
// its motion, its focus and all its bits. Only what the host has changed of it goes into the shot.
pxr::JsObject describe_view(const pxr::HdRenderPassState& state, const pxr::GfVec2i& size,
                            const StageAtTime& stage, const pxr::SdfPathVector& cameras);

}  // namespace hd_ferry
