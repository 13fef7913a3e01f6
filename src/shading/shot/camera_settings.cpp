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

void CameraMotion::add_during(const CameraChange& change, double from, double to) {
  if (!(from < to)) return;
  std::vector<CameraKey> keys;
  if (from > 0) keys.push_back({at(from), from});
  std::ranges::copy_if(via, std::back_inserter(keys),
                       [&](const CameraKey& key) { return key.time > from && key.time < to; });
  if (to < 1) keys.push_back({at(to), to});
  if (from > 0 || to < 1) via = std::move(keys);
  add(change, 1);
  for (CameraKey& key : via) key.add(change, (key.time - from) / (to - from));
}

}  // namespace ferry
