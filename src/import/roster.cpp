#include "import/roster.h"

#include <map>

#include "bake/hull/hull.h"
#include "scene/scene_index.h"
#include "shading/lights/light_groups.h"
#include "shading/shot/light_identity.h"

namespace ferry {

void Roster::add_light(const IdleLight& light) {
  if (LightGroups::is_a_name(light.group)) lights_.emplace(light.name, light.id, light.group);
}

void Roster::add_reach(Vec3d point) {
  constexpr size_t kMostPoints = 1 << 14;
  if (!is_finite(point) || max_component(abs(point)) > kMaxCoordinate) return;
  reach_.push_back(point);
  if (reach_.size() == kMostPoints) reach_ = hull_of(reach_);
}

void Roster::add_glow_frame(double frame) {
  constexpr size_t kMostFrames = 4;  // The source may be read once more for each.
  if (std::isfinite(frame)) glow_frames_.insert(frame);
  if (glow_frames_.size() > kMostFrames) glow_frames_.erase(std::prev(glow_frames_.end()));
}

std::vector<IdleLight> Roster::lights_idle_in(const Shot& shot) const {
  std::vector<IdleLight> idle;
  if (lights_.empty()) return idle;
  std::set<std::pair<std::string, std::string>> shown;
  std::map<std::string, std::set<std::string>> instanced;
  const auto end_of = [](const std::string& name) { return name.substr(name.rfind('/') + 1); };
  for (const Light& light : shot.lights) {
    shown.emplace(key_of(light), light.group);
    if (!light.id.empty()) instanced[end_of(light.name)].insert(light.name);
  }
  for (const auto& [name, id, group] : lights_) {
    if (shown.contains({id.empty() ? name : id, group})) continue;
    // Copies of a light are not named after a prototype that no point instancer now places. A
    // change by such a name would miss them, so it must not pass.
    const auto kin = id.ends_with(kMarkOfAnId) ? instanced.find(end_of(name)) : instanced.end();
    const bool has_passed_on = kin != instanced.end() && !kin->second.contains(name);
    idle.push_back({has_passed_on ? "" : name, id, group});
  }
  return idle;
}

void Roster::add_to(SceneDescription& scene) const {
  scene.whole.names.objects.join(names.objects);
  scene.whole.names.materials.join(names.materials);
  if (reach_.empty()) return;
  for (const Vec3d point : reach_) scene.lasting_hull.push_back(point - scene.origin);
  scene.lasting_hull = hull_of(scene.lasting_hull);
}

}  // namespace ferry
