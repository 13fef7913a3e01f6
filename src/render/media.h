#pragma once

#include "render/cast/object_rules.h"
#include "scene/scene_index.h"
#include "shading/media/fog.h"

namespace ferry {

// All that lies between a frame's surfaces: the insides of its solids, which absorb, and the medium
// around them, which scatters. No other stage knows what kinds of media there are.
class Media {
 public:
  // The shares of a ray's light that get through.
  struct Passage {
    Rgb unabsorbed = Rgb::gray(1);
    float unscattered = 1;
  };

  Media(const Shot& shot, const SceneIndex& scene, const MaterialOverrides& materials,
        const ObjectRules& objects)
      : materials_(materials),
        objects_(objects),
        fog_(shot.fog, scene.origin(), scene.lasting_hull()) {}

  static bool scatter_in(const Shot& shot) { return shot.fog.density > 0; }
  bool scatter() const { return fog_.is_there(); }
  bool dim() const { return scatter() || materials_.absorbs(); }

  // The medium that is outside every solid, and the name by which lights are linked to it.
  const Fog& air() const { return fog_; }
  LinkClass unlinked_from_air() const { return objects_.unlinked(name_key(kNameOfFog)); }

  // For a ray that starts within `solids`, and leaves none of those that are among `blockers`. The
  // others take nothing from it. That holds for a shadow ray that reaches its light, so its whole
  // attenuation is known when it is made.
  Passage along(const Ray& ray, float distance, const SolidStack& solids, LinkSet blockers) const {
    if (const Medium medium = objects_.solids().medium_within(solids, blockers); medium != 0)
      return {.unabsorbed = materials_.transmittance(medium, distance)};
    if (!scatter() || !objects_.fog_blocks(blockers)) return {};
    return {.unscattered = fog_.transmittance(ray, distance)};
  }

 private:
  const MaterialOverrides& materials_;
  const ObjectRules& objects_;
  Fog fog_;
};

}  // namespace ferry
