#pragma once

#include <optional>

#include "base/math/packing.h"
#include "base/math/pixel.h"
#include "base/name_id.h"
#include "render/film/contribution.h"
#include "render/path/ray_extras.h"
#include "scene/scene_map.h"
#include "shading/lights/lights.h"

// This file has the whole state of a path between two stages. These records are what travels
// between workers. So any field that the wire would round is rounded when the ray is made, on a
// single machine too, and a hop never changes a bit.
namespace ferry {

// A colour in six bytes, good to one part in 8,000 of its largest channel.
class Throughput {
 public:
  Throughput() = default;
  explicit Throughput(Rgb color) : Throughput(each_of(widen(color))[0]) {}

  static PerLane<Throughput> each_of(const WideRgb& color) {
    const auto [r, g, b, exponent] = SharedExponent<13>::fields(color);
    const Words low = r | g << 13 | b << 26;
    const Words high = b >> 6 | exponent << 7;
    PerLane<Throughput> each;
    for (int lane = 0; lane < kLaneCount; ++lane) {
      each[lane].low_ = std::bit_cast<Halves>(low[lane]);
      each[lane].high_ = static_cast<uint16_t>(high[lane]);
    }
    return each;
  }

  // Decodes the eight throughputs that `at(lane)` gives.
  static WideRgb values(auto at) {
    const Words low = gather([&](int lane) { return std::bit_cast<uint32_t>(at(lane).low_); });
    const Words high = gather([&](int lane) { return at(lane).high_; });
    return SharedExponent<13>::decode(low, low >> 13, low >> 26 | high << 6, high >> 7);
  }

 private:
  using Halves = std::array<uint16_t, 2>;

  Halves low_{};
  uint16_t high_ = 0;
};

struct PathRay {
  static constexpr uint32_t kMostPanes = 0xffff - kMaxBounces;

  Ray ray;  // Its direction has unit length.
  Pixel pixel;
  uint16_t sample = 0;
  uint16_t bounce = 0;  // How often the path has scattered or crossed a pane; zero from the camera.
  Throughput throughput;
  // The density of its direction, or zero if light sampling could not have chosen it.
  ShortFloat pdf;
  ShortFloat cone_width;
  ShortFloat cone_spread;
  uint16_t receiver_normal = 0;  // Octahedral<8>, or zero.
  uint16_t panes = 0;            // How many it has gone straight through, in all.
  RayExtras extras;

  RayKind kind() const {
    if (bounce == 0) return RayKind::kCamera;
    return pdf.value() > 0 ? RayKind::kSpread : RayKind::kSpecular;
  }

  bool is_retraced_shadow() const { return extras.retraced_group != 0; }
  uint32_t scatterings() const { return bounce - panes; }
  // How many of the shot's `bounces` it has used.
  uint32_t depth() const { return scatterings() + extras.charged_panes; }

  // The lights that it must not find. They were sampled where it last scattered, and it has since
  // gone only through glass that does not shade them.
  UnshadedLights counted_lights() const { return {extras.met_sheets != 0, extras.lift}; }
  void set_counted_lights(UnshadedLights lights) {
    extras.met_sheets = lights.shadowless;
    extras.lift = lights.blockers;
  }

  // The point where it last scattered, as light sampling saw it.
  Receiver receiver() const {
    return receiver_at(from_last_vertex(), uint32_t{receiver_normal}, uint32_t{extras.link});
  }
  Ray from_last_vertex() const { return extras.span == 0 ? ray : advanced(ray, -extras.span); }

  template <Real T>
  static ReceiverOf<T> receiver_at(const RayOf<T>& from, auto packed_normal, auto unlinked) {
    return {from.origin,
            select(packed_normal == 0, Vec3<T>{}, Octahedral<8>::decode(packed_normal)), unlinked,
            from.excess};
  }
};
static_assert(sizeof(PathRay) == 60 + sizeof(RayExtras));

// A shadow ray carries the light that it would add, and never reports back to its path.
struct ShadowRay {
  struct Light {
    Rgb color;
    LightGroup group = 0;
  };

  struct Leg {
    Ray ray;
    float distance;
  };

  Contribution contribution() const {
    return {light.color, light.group, extras.passes, extras.clamped_sample};
  }

  // A ray that was lifted off its surface must not have been lifted through a wall. So it first
  // searches the step back down. See journal/shadow-terminator.md.
  bool is_stepping() const { return extras.lift != 0; }
  // What it has to search next.
  Leg leg() const {
    if (!is_stepping()) return {ray, distance};
    return {{ray.origin, -Octahedral<8>::decode(uint32_t{extras.lift}), ray.excess}, extras.span};
  }
  ShadowRay after_step() const {
    ShadowRay rest = *this;
    rest.extras.lift = 0;
    rest.extras.span = 0;
    return rest;
  }

  Ray ray;
  Pixel pixel;
  float distance = 0;
  Light light;  // Added to the pixel unless something lies before `distance`.
  RayExtras extras;
};
static_assert(sizeof(ShadowRay) == 60 + sizeof(RayExtras));

// The best hit so far: the least (distance, id, shape).
struct Hit {
  static constexpr Site kShotLight = kMaxSites;   // The id is then the light's emitter.
  static constexpr Site kSheets = kMaxSites + 1;  // A shadow ray has met only sheets of glass.
  static constexpr Site kSky = kMaxSites + 2;     // Shading has found that a path met nothing.
  static constexpr uint32_t kNone = ~0U;
  static constexpr uint32_t kClearLight =
      0;  // The `shape` of a shot's light that the ray goes through.

  TriangleId id = 0;
  float distance = kInfinity;
  Site site = kNoSite;
  // Indices into the site's region. If that region is a part of a cut prototype, it lists no
  // instances, and `instance` is a number in the tracer's CarriedInstances.
  uint32_t triangle = kNone;
  uint32_t instance = kNone;
  // Two triangles of one material can share an id, and `shape_of` tells them apart. It is left out
  // of a hit that no other can still replace.
  uint32_t shape = kNone;
  uint32_t padding = 0;

  bool is_triangle() const { return site < kMaxSites; }
};

// What came of shading the end of one ray.
struct Scatter {
  // Not `= default`, which would have every byte cleared first.
  Scatter() {}  // NOLINT(modernize-use-equals-default)

  // Each is rounded by itself, so that the beauty does not depend on how the lights are grouped.
  void add_light(const Contribution& emitted) {
    if (emitted.color == Rgb{}) return;
    if (light.color == Rgb{}) {
      light = emitted;
    } else {
      more_light.push_back(emitted);
    }
  }

  Contribution light;                    // Emitted along the path, for its pixel.
  std::vector<Contribution> more_light;  // If it sees several, or one that casts no shadows.
  std::optional<FirstHit> first_hit;
  std::optional<ShadowRay> shadow;
  std::optional<ShadowRay> fog_shadow;  // From a point in the fog on the ray's way.
  std::optional<PathRay> next;
};

}  // namespace ferry
