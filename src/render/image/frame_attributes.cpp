#include "render/image/frame_attributes.h"

#include <ImfFramesPerSecond.h>

#include "shading/camera/camera_matrices.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

Matrix44 in_floats(const CameraMatrices::Matrix& matrix) {
  Matrix44 floats{};
  for (size_t i = 0; i < floats.size(); ++i) floats[i] = to_float(matrix[i % 4][i / 4]);
  return floats;
}

}  // namespace

void add_frame_attributes(const Shot& shot, Image& header) {
  auto& attributes = header.attributes;
  const auto [opens, closes] = shot.shutter_range;
  const CameraSettings camera = shot.camera.during(opens, closes);
  const CameraMatrices matrices = camera_matrices(camera, shot.width, shot.height);
  attributes["ferry:camera"] = camera_to_json(camera);
  attributes["worldToCamera"] = in_floats(matrices.to_camera);
  attributes["worldToNDC"] = in_floats(matrices.to_ndc);

  const ExrSettings& exr = shot.exr;
  if (exr.source) attributes["ferry:source"] = *exr.source;
  if (exr.frame) attributes["ferry:frame"] = to_float(*exr.frame);
  if (exr.rate) {
    const Imf::Rational rate = Imf::guessExactFps(*exr.rate);
    attributes["framesPerSecond"] = Ratio(rate.n, rate.d);
  }
  if (!shot.source_shutter && !exr.shutter) return;
  const double whole = shot.source_shutter > 0 ? *shot.source_shutter : exr.shutter.value_or(0);
  attributes["ferry:shutter_open"] = to_float(shot.source_shutter_open + opens * whole);
  attributes["ferry:shutter_close"] = to_float(shot.source_shutter_open + closes * whole);
  if (exr.rate) attributes["expTime"] = to_float((closes - opens) * whole / *exr.rate);
}

}  // namespace ferry
