#pragma once

#include <functional>
#include <map>
#include <memory>

#include "shading/lights/aim.h"
#include "shading/lights/barn_doors.h"
#include "shading/lights/gobo.h"
#include "shading/lights/ies_profile.h"
#include "shading/shot/light_settings.h"

namespace ferry {

// Gives the image that a light names.
using LightImageLoader = std::function<TexelImage(const std::string& image)>;

// The pictures and the profiles that a shot's lights name, each loaded once.
class LightFiles {
 public:
  // Each is null if the name is empty, and otherwise lasts as long as this does.
  const Gobo* picture(const std::string& name, const LightImageLoader& load);
  const IesProfile* profile(const std::string& name, const LightImageLoader& load);

  size_t resident_bytes() const;

 private:
  std::map<std::string, std::unique_ptr<const Gobo>> pictures_;
  std::map<std::string, std::unique_ptr<const IesProfile>> profiles_;
};

// How a light's brightness depends on the direction in which a ray leaves it: the product of a
// cone, a focus, a profile, a gobo and barn doors, all about one axis. Directions have unit length.
class Beam {
 public:
  Beam() = default;  // It is even in all directions.
  // The files may be null, and must outlive it.
  Beam(const SpotLight& light, const Gobo* gobo, const IesProfile* profile);
  Beam(const AreaLight& light, const IesProfile* profile);

  // The factor on a light is the product of these two.
  float cone_falloff(Vec3f outward) const;
  Rgb shaping(Vec3f outward) const;

  bool has_shaping() const { return shape_ != nullptr; }
  double mean_shaping() const;
  // Makes a profile's peak count as one, if the light asks for that.
  Rgb normalized(Rgb color) const;

  Vec3f axis() const { return axis_; }
  // From the axis, in radians. It is dark beyond the reach, and about half as bright at the other.
  double reach() const;
  double half_way() const;
  // The power of the cosine that bounds its focus in every channel.
  float sharpness() const { return shape_ && is_black(shape_->focus_tint) ? shape_->focus : 0; }

  size_t resident_bytes() const {
    return (shape_ ? sizeof(Shape) : 0) + (doors() != nullptr ? sizeof(BarnDoors) : 0);
  }

 private:
  // Most beams are a bare cone, and have none of this.
  struct Shape {
    Vec3f up;
    float focus;
    Rgb focus_tint;
    bool is_normalized;
    bool stretches_gobo;
    const Gobo* gobo;
    const IesProfile* profile;
    std::unique_ptr<const BarnDoors> doors;
  };

  Beam(const SpotLight& light, const Gobo* gobo, const IesProfile* profile, Vec3d top_of_doors);

  const BarnDoors* doors() const { return shape_ ? shape_->doors.get() : nullptr; }
  const IesProfile* profile() const { return shape_ ? shape_->profile : nullptr; }

  Vec3f axis_{0, 0, 1};
  // The versines of the cone's angles. Two is the whole sphere.
  float inner_ = 2;
  float outer_ = 2;
  bool fades_by_angle_ = false;
  std::unique_ptr<const Shape> shape_;
};

// Where a disk or a rectangle faces. Any other shape faces down.
Vec3d facing_of(const AreaLight& light);
// Whether it is flat, and the axis of its beam is its normal.
bool aims_as_it_faces(const AreaLight& light);
Aim aim_of(const AreaLight& light);

// A guess at a beam's `brightness(direction)` over its mean, along an offset from an emitter's
// centre. That stands for all of it, so the larger the emitter looks, the less it is trusted.
float judged_by_center(Vec3f offset, float radius, auto brightness) {
  constexpr float kLeastDoubt = 1.0f / 256;
  constexpr float kDoubtPerRadian = 4;
  const float distance = length(offset);
  if (!std::isnormal(distance)) return 1;
  const float doubt = min(1.0f, kLeastDoubt + kDoubtPerRadian * radius / distance);
  return mix(brightness(offset / distance), 1.0f, doubt);
}

}  // namespace ferry
