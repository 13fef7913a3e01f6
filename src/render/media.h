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

  // What the shot's `objects` say of the air.
  struct ViewOfAir {
    bool is_hidden = false;
    bool is_seen_by_camera = true;
    bool is_holdout = false;  // It dims the camera's rays, and adds nothing to them.
    bool shows_before_holdouts = false;
  };

  Media(const Shot& shot, const SceneIndex& scene, const MaterialOverrides& materials,
        const ObjectRules& objects)
      : materials_(materials),
        objects_(objects),
        view_of_air_(view_of_fog(shot, objects)),
        fog_(view_of_air_.is_hidden ? FogSettings{} : shot.fog, scene.origin(),
             scene.lasting_hull()) {}

  static bool scatter_in(const Shot& shot) { return shot.fog.density > 0; }
  bool scatter() const { return fog_.is_there(); }
  bool dim() const { return scatter() || materials_.absorbs(); }

  // The medium that is outside every solid, and the name by which lights are linked to it.
  const Fog& air() const { return fog_; }
  const ViewOfAir& view_of_air() const { return view_of_air_; }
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
  static ViewOfAir view_of_fog(const Shot& shot, const ObjectRules& objects) {
    if (!shot.fog_is_an_object) return {};
    const NameKey fog = name_key(kNameOfFog);
    return {.is_hidden = objects.is_hidden(fog),
            .is_seen_by_camera = objects.sees(Sight::kCamera, fog),
            .is_holdout = objects.is_holdout(fog),
            .shows_before_holdouts = true};
  }

  const MaterialOverrides& materials_;
  const ObjectRules& objects_;
  ViewOfAir view_of_air_;
  Fog fog_;
};

}  // namespace ferry
