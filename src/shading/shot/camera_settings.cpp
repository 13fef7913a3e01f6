#include "shading/shot/camera_settings.h"

#include <algorithm>

namespace ferry {

CameraChange CameraMotion::at(double time) const {
  const auto next = std::ranges::upper_bound(via, time, {}, &CameraKey::time);
  const CameraKey from = next == via.begin() ? CameraKey{} : *std::prev(next);
  const CameraKey to = next == via.end() ? CameraKey{*this, 1} : *next;
  CameraChange step = to;
  step.add(from, -1);
  CameraChange change = from;
  change.add(step, (time - from.time) / (to.time - from.time));
  return change;
}

CameraSettings CameraSettings::during(double from, double to) const {
  if (motion == CameraMotion{} || (from == 0 && to == 1)) return *this;
  const CameraChange start = motion.at(from);
  CameraSettings shown = *this;
  shown.position += start.position;
  shown.look_at += start.look_at;
  shown.up += start.up;
  shown.fov += start.fov;
  shown.orthographic_height += start.orthographic_height;
  shown.lens_radius += start.lens_radius;
  shown.focus_distance += start.focus_distance;
  for (size_t i = 0; i < shift.size(); ++i) shown.shift[i] += start.shift[i];
  shown.motion = {motion.at(to)};
  for (const CameraKey& key : motion.via) {
    if (key.time > from && key.time < to)
      shown.motion.via.push_back({key, (key.time - from) / (to - from)});
  }
  shown.motion.for_each_change([&](CameraChange& change) { change.add(start, -1); });
  return shown;
}

}  // namespace ferry
