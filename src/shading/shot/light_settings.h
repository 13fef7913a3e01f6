#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/math/rgb.h"
#include "base/math/transform.h"

// The part of a shot that says what shines, and which objects it meets.
namespace ferry {

struct PointLight {
  Vec3d position;
  Rgb intensity;  // Radiant intensity: irradiance at a distance of one.
};

// In degrees: the left, right, top and bottom barn doors, as seen from behind the light.
struct DoorSettings {
  using Angles = std::array<float, 4>;

  Angles angles{90, 90, 90, 90};  // From the axis. It is dark beyond each,
  Angles softness{};              // and fades over this much before it.

  bool are_open() const { return angles == DoorSettings{}.angles && softness == Angles{}; }
};

struct SpotLight {
  Vec3d position;
  Vec3d direction{0, -1, 0};
  Rgb intensity;
  double inner_angle = 25;  // Degrees from the axis: full up to here,
  double outer_angle = 30;  // and dark from here.
  double radius = 0;        // Of the ball that it shines from.
  // These two shape the beam, and are named as an environment's image is.
  std::string ies;
  std::string gobo;
  Vec3d up{0, 1, 0};           // Toward the top of the gobo, and the profile's plane at 90 degrees.
  bool ies_normalized = true;  // If so, the profile's peak counts as one, and not as its candelas.
  bool shows_ball = false;     // In mirrors and through smooth glass. No other ray meets it.
  bool fades_by_angle = false;  // As UsdLux's cone does, and not by the angle's cosine.
  float focus = 0;              // The cosine from the axis, to this power, blends white
  Rgb focus_tint;               // with this.
  DoorSettings doors;
  bool keeps_radiance = false;  // If so, its intensity follows its ball's area as that grows.
  bool stretches_gobo = false;  // If so, both of the gobo's sides span the cone.

  // Whether its `up` has any effect.
  bool has_a_top() const { return !ies.empty() || !gobo.empty() || !doors.are_open(); }
  bool has_shown_ball() const { return shows_ball && radius > 0; }
};

struct DistantLight {
  Vec3d direction{0, -1, 0};  // In which the light travels.
  Rgb irradiance;             // On a surface that faces it.
  double angle = 0;           // Its angular diameter, in degrees.
};

struct EnvironmentLight {
  // kLatitudeLongitude: +y is the top row, -z the middle column, +x three quarters across.
  // kEqualArea: pbrt-v4's octahedral square, +z in the middle.
  enum class Mapping { kLatitudeLongitude, kEqualArea };

  Rgb radiance = Rgb::gray(1);  // Multiplies the image, if there is one.
  std::string image;            // Empty, a file's path, or "blob:" and the id of an image blob.
  Mapping mapping = Mapping::kLatitudeLongitude;
  Matrix3d to_world;
};

struct SphereShape {
  Vec3d center;
  double radius = 1;
};

struct DiskShape {
  Vec3d center;
  Vec3d normal{0, -1, 0};
  double radius = 1;
};

// Its corners are center +- edge_u / 2 +- edge_v / 2. Emits toward edge_u x edge_v.
struct RectangleShape {
  Vec3d center;
  Vec3d edge_u{1, 0, 0};
  Vec3d edge_v{0, 0, 1};
  // It multiplies the radiance. Its right is toward edge_u, unless it is mirrored, and its top is
  // toward edge_v. It is named as an environment's image is.
  std::string image;
  bool mirrored = false;
};

// A rectangle with an image is cut into this many cells each way, which are sampled by brightness.
inline constexpr uint32_t kImageCells = 8;

// Emits toward the side from which a triangle's corners run counter-clockwise.
struct MeshShape {
  std::vector<Vec3d> positions;
  std::vector<std::array<uint32_t, 3>> triangles;
  // The object of the scene that it lies on, if any. What a shot's `objects` and `emitters` say of
  // that holds for the light, as it would for the object's own glow.
  std::string object;
  float opacity = 1;  // That of the object. Below one, the camera sees the light only on that.
  float slack = 0;    // How far it may stray from the object as they move.
  // How far each position has gone, before the light's own motion, at even steps of time.
  std::vector<std::vector<Vec3d>> deformation;
  bool keeps_intensity =
      false;  // When a shot gives it a radius, as the spot that it stands for does.
};

// A factor on an area light's radiance, by the direction in which a ray leaves it.
struct AreaBeam {
  float cone_angle = 180;   // Degrees from the axis. It is dark beyond that,
  float cone_softness = 0;  // and fades over this share of it.
  float focus = 0;          // These four are as a spot's.
  Rgb focus_tint;
  std::string ies;
  bool ies_normalized = true;
  Vec3d ies_up{0, 1, 0};
  Vec3d axis;  // Zero stands for where a disk or a rectangle faces, and for down on other shapes.
  DoorSettings doors;

  // Whether its `ies_up` may have any effect.
  bool has_a_top() const { return !ies.empty() || !doors.are_open(); }
  bool is_even() const {
    return cone_angle == 180 && cone_softness == 0 && focus == 0 && ies.empty() && doors.are_open();
  }
};

// By default it is hit, and casts shadows, like any geometry.
struct AreaLight {
  std::variant<SphereShape, DiskShape, RectangleShape, MeshShape> shape;
  Rgb radiance;
  Rgb reflectance;  // It also reflects this much, diffusely.
  // This lights both sides with one shape. It is off because most lamps face one way, and is for a
  // sign or a shade that glows on both.
  bool two_sided = false;
  bool opaque = true;  // If not, rays take its light and go on through it, and it reflects nothing.
  AreaBeam beam;
  bool keeps_power = false;  // If so, it dims as its area grows while the shutter is open.
};

// Null unless it is a rectangle that has one.
inline const std::string* image_of(const AreaLight& light) {
  const auto* rectangle = std::get_if<RectangleShape>(&light.shape);
  return rectangle != nullptr && !rectangle->image.empty() ? &rectangle->image : nullptr;
}

// How many it counts as, against the limit of a shot.
inline size_t emitter_count(const AreaLight& light) {
  if (const auto* mesh = std::get_if<MeshShape>(&light.shape)) return mesh->triangles.size();
  return image_of(light) != nullptr ? 2 * kImageCells * kImageCells : 1;
}

// Patterns of objects' names (base/name_pattern.h). One that starts with '!' takes objects away,
// and the last that matches decides. If the first takes away, the list starts from every object.
using ObjectPatterns = std::vector<std::string>;

// How far a light is from what it was as the shutter opened.
struct LightKey {
  Vec3d position;
  Matrix3d matrix;  // Turns and stretches it about its `place_of`.

  // Its matrix neither mirrors, nor is singular or nearly so.
  bool is_regular() const;
  friend bool operator==(const LightKey&, const LightKey&) = default;
};
inline constexpr size_t kMaxLightKeys = 64;

// It dims one light, and is otherwise not there.
struct LightBlocker {
  // A box dims what is in it. The next two lie in their own x and y: a card dims the rays that go
  // through it, and a window those that cross its plane beside it. A range has no place and no
  // size: it dims the light that has come no farther than its radius.
  enum class Shape { kBox, kCard, kWindow, kRange };

  Shape shape = Shape::kBox;
  Vec3d center;
  Vec3d size{1, 1, 1};
  double radius = 0;  // It reaches this far beyond its size,
  double edge = 0;    // and then fades over this much.
  Matrix3d matrix;
  Vec3d rotation;  // Degrees about x, y and z in turn, after the matrix.
  float density = 1;
  Rgb tint;  // What it leaves of the light.
  bool inverted = false;

  friend bool operator==(const LightBlocker&, const LightBlocker&) = default;
};
inline constexpr size_t kMaxLightBlockers = 64;

struct Light {
  std::string name;
  std::variant<PointLight, SpotLight, DistantLight, EnvironmentLight, AreaLight> source;
  std::string group;                 // Empty for the default.
  float exposure = 0;                // In stops: each one doubles its brightness.
  std::optional<float> temperature;  // In kelvin. It is tinted as a black body that hot glows.
  bool visible_to_camera = true;
  bool casts_shadows = true;  // If not, nothing blocks its light, and its shape blocks no other's.
  bool visible_in_reflections = true;  // If not, only diffuse lobes scatter its light.
  // Linking confines a light or its shadows to some objects with no new bake. It is off because it
  // is not physical, and each list of receivers needs a light tree. Use it to light one object
  // apart from the rest. See journal/linking.md.
  std::optional<ObjectPatterns> illuminates;  // Every object, if it is not given.
  std::optional<ObjectPatterns> shadowed_by;
  float diffuse = 1;             // Multiplies the light that diffuse lobes and fog scatter,
  float specular = 1;            // and this that of all other lobes. The camera sees neither.
  std::vector<LightKey> motion;  // At even steps of time. The last is as the shutter closes.
  std::vector<LightBlocker> blockers;
  // Tells it from others of its name, at every frame. It is empty if its name does that.
  std::string id;
  std::vector<std::array<double, 2>> dark;  // The parts of the shutter in which it gives no light.
  // If not, no ray meets it after the camera's, so it is in no mirror and behind no smooth glass.
  bool visible_in_mirrors = true;
};

// A light that only other frames have. A shot may name it, and its group has its layers.
struct IdleLight {
  std::string name;
  std::string id;
  std::string group;

  friend bool operator==(const IdleLight&, const IdleLight&) = default;
};

// Null unless it is a mesh.
const MeshShape* mesh_of(const Light& light);
// Whether it may differ from one time of the shutter to another.
bool varies(const Light& light);
// Whether it deforms, or is stretched to over twice or under half its size.
bool changes_shape(const Light& light);

// Its position or its centre, which for a mesh is the mean of its positions; or else zero.
Vec3d place_of(const Light& light);
// Gives it the motion of a space that it is fixed in, from that space's keys.
void carry(Light& light, std::span<const Transform> keys);

// Multiplies all the light of one group.
struct GroupSetting {
  std::string name;
  float gain = 1;
  Rgb tint = Rgb::gray(1);
};

// Each value that is given applies to the baked glow of the objects that match the name.
struct EmitterSetting {
  std::string name;
  std::optional<float> gain;
  std::optional<Rgb> tint;
  std::optional<std::string> group;

  // Takes the values that it lacks.
  void fall_back_on(const EmitterSetting& earlier) {
    if (!gain) gain = earlier.gain;
    if (!tint) tint = earlier.tint;
    if (!group) group = earlier.group;
  }
  friend bool operator==(const EmitterSetting&, const EmitterSetting&) = default;
};
inline constexpr size_t kMaxEmitterSettings = 1 << 16;

// Each value that is given applies to the objects that match the name, which is a pattern.
struct ObjectSetting {
  std::string name;
  std::optional<bool> visible;
  std::optional<bool> visible_to_camera;
  std::optional<bool> holdout;
  std::optional<bool> shadow_catcher;
  // These do not apply to the shot's own lights, which have keys of their own.
  std::optional<bool> casts_shadows;
  std::optional<bool> visible_in_diffuse;
  std::optional<bool> visible_in_translucency;
  std::optional<bool> visible_in_reflections;
  std::optional<bool> visible_in_refractions;
  std::optional<bool> visible_in_media;

  bool makes_catchers() const { return shadow_catcher.value_or(false); }
};
inline constexpr size_t kMaxObjectSettings = 1 << 18;

}  // namespace ferry
