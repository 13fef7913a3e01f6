#pragma once

#include "harbor/modelling/model.h"
#include "shading/shot/shot.h"

// Makes a shot's lights from the places that a model has marked for them.
namespace ferry::harbor {

// To the millimetre, which keeps a shot's text short enough to read.
inline Vec3d rounded(Vec3f v) {
  const auto round = [](double x) { return std::floor(x * 1000 + 0.5) / 1000; };
  return {round(v.x), round(v.y), round(v.z)};
}

// `name` is also its group.
inline Light lamp(const char* name, const Bulb& bulb, Rgb intensity) {
  const SphereShape sphere = {rounded(bulb.center), rounded({bulb.radius, 0, 0}).x};
  return {name, AreaLight{sphere, intensity / (kPi * square(bulb.radius))}, name};
}

inline Light lit_window(const Pane& pane, Rgb radiance) {
  const RectangleShape shape = {rounded(pane.center), rounded(pane.across), rounded(pane.up)};
  return {"windows", AreaLight{shape, radiance}, "windows"};
}

}  // namespace ferry::harbor
