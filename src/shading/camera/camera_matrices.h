#pragma once

#include "shading/shot/camera_settings.h"

namespace ferry {

// A camera as its shutter opens, in the conventions of OpenEXR's header.
struct CameraMatrices {
  // Each row gives one coordinate, from a point's x, y, z and 1.
  using Matrix = std::array<std::array<double, 4>, 4>;

  Matrix to_camera;  // x is to the right, y is up, and z is along the view.
  // After the division by w, the frame runs from 0,0 at its top left to 1,1 at its bottom right.
  Matrix to_ndc;
};

CameraMatrices camera_matrices(const CameraSettings& camera, uint32_t width, uint32_t height);

}  // namespace ferry
