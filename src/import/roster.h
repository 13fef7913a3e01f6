#pragma once

#include <set>
#include <tuple>

#include "scene/scene_names.h"
#include "shading/shot/shot.h"

namespace ferry {

struct SceneDescription;

// What a source has at some frame, of all that is animated in it. It is the same at every frame, so
// the names that a shot may use, the layers of its image and the top of its fog are too. See
// journal/a-value-and-its-course.md.
class Roster {
 public:
  SceneNames names;

  // An id that ends in kMarkOfAnId stands for all that start with it.
  void add_light(const IdleLight& light);
  // A point that something animated reaches at the source's start.
  void add_reach(Vec3d point);
  // A frame at which an emitter that comes and goes is at its brightest.
  void add_glow_frame(double frame);
  // The first few of those.
  const std::set<double>& glow_frames() const { return glow_frames_; }
  bool has_geometry() const { return !reach_.empty(); }

  // Those of its lights that the shot lacks, or has in another group.
  std::vector<IdleLight> lights_idle_in(const Shot& shot) const;
  void add_to(SceneDescription& scene) const;

 private:
  std::set<std::tuple<std::string, std::string, std::string>> lights_;
  std::vector<Vec3d> reach_;
  std::set<double> glow_frames_;
};

}  // namespace ferry
