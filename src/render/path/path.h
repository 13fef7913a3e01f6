#pragma once

#include "base/math/packing.h"
#include "render/cast/hit.h"
#include "render/film/contribution.h"
#include "render/path/ray_key.h"
#include "render/path/sight.h"
#include "render/path/solid_stack.h"
#include "render/path/vertex_kind.h"
#include "render/path/walk_state.h"
#include "shading/lights/lights.h"

// This file has the whole state of a path between two stages. These records are what travels
// between workers. So any field that the wire would round is rounded when the ray is made, on a
// single machine too, and a hop never changes a bit. Each field has one meaning, and only the codec
// (protocol/wire/ray_record.cpp) packs them. A field that a shot does not use stays zero, and is
// then not sent.
namespace ferry {

// A colour in six bytes, good to one part in 8,000 of its largest channel.
class Throughput {
 public:
  Throughput() = default;
  explicit Throughput(Rgb color) : Throughput(each_of(widen(color))[0]) {}

  // Rounds up or down by a random `u`, so that each channel is right on average.
  static WideRgb rounded_by_chance(const WideRgb& color, Floats u) {
    const Floats step =
        float_of_bits(bits_of(max(max_component(color), 0x1p-100f)) >> 23 << 23) * 0x1p-12f;
    const auto round = [&](Floats channel) {
      const Floats steps = channel / step;
      return (floor(steps) + select(u < steps - floor(steps), Floats(1), Floats(0))) * step;
    };
    return {round(color.r), round(color.g), round(color.b)};
  }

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

// What a shadow ray has to know of its light, beside the colour.
struct LightLabel {
  LightGroup group = 0;
  bool is_indirect = false;       // It will have scattered twice or more on its way to the camera.
  LinkSet blockers = 0;           // The objects that can block it.
  bool has_small_credit = false;  // See Credit.
  // The priority of the solid in which the ray starts. It passes solid glass of a lower one.
  GlassPriority within = kNoGlassPriority;
};

// A ray that is cast for its nearest hit, and shaded there.
struct PathRay {
  enum class Role : uint8_t {
    kPath,     // It is its path: it gathers the light that it meets, and scatters.
    kRetrace,  // It takes a shadow ray's light through panes, and never scatters: see panes.h.
    // It has forked from its path, to gather the light that the path shares with light sampling.
    // It meets what shadow rays meet, and never scatters. See journal/object-visibility.md.
    kDirect,
    kWalk,  // It is its path, on one step of a walk under a surface. It meets no light.
    kCount,
  };

  struct Retrace {
    float distance = 0;  // How far ahead the shadow ray ends.
    LightLabel label;
  };

  // Panes and minor vertices together.
  static constexpr uint32_t kMostPanes = 0xffff - kMaxBounces;

  Ray ray;  // Its direction has unit length.
  RayKey key;
  uint16_t bounce = 0;  // How often the path has scattered or crossed a pane; zero from the camera.
  Throughput throughput;
  // The density of its direction, or zero if light sampling could not have chosen it.
  ShortFloat pdf;
  ShortFloat cone_width;
  ShortFloat cone_spread;
  uint16_t receiver_normal = 0;  // Octahedral<8>, or zero.
  uint16_t panes = 0;            // How many it has gone straight through, in all.
  uint8_t charged_panes = 0;     // Those of them that each used one of its bounces.
  Role role = Role::kPath;
  Sight lobe = Sight::kDiffuse;  // What scattered it, if the shot hides objects from some lobes.
  Caught caught = Caught::kNo;
  LinkClass unlinked = 0;  // That of the object that it left, among the sets of receivers.
  PathStates states;
  CountedLights counted_lights;
  // How far behind its origin it last scattered, if `Frame::needs_last_vertex`. Or else
  // how far behind it left the camera.
  float behind = 0;
  Retrace retrace;
  // In 255ths: the share of its last scattering that was not diffuse, in the channel that had the
  // least. It is zero unless some light has a `diffuse` or a `specular`.
  uint8_t specular_share = 0;
  // How many minor vertices of each kind it has had. `bounce` counts them too.
  uint8_t walks = 0;
  uint16_t fibres = 0;
  uint16_t collisions = 0;
  uint16_t crossings = 0;     // The collisions that it went straight through. They are no vertices.
  bool leaves_fibre = false;  // As in RayTraits.
  bool is_past_cut = false;   // It can no longer end in a light cache: see shade/cuts.h.
  SolidStack solids;          // Those that it is inside.
  WalkState walk;

  // What it is to a light.
  RayKind kind() const {
    if (bounce == 0) return RayKind::kCamera;
    return pdf.value() > 0 ? RayKind::kSpread : RayKind::kSpecular;
  }

  // Whether other rays of its sample may have indirect light, besides those that come of this one.
  bool may_share_indirect_light() const {
    return role == Role::kRetrace ? retrace.label.is_indirect : bounce > (crossings > 0 ? 0 : 1);
  }

  // Whether it is no longer just what `start_path` makes of its key.
  constexpr bool has_gone_on() const {
    return bounce > 0 || crossings > 0 || caught != Caught::kNo;
  }
  // Whether it takes nothing from a holdout that it ends on.
  bool is_held_out() const { return bounce == 0 && caught == Caught::kNo; }
  Sight sight() const { return bounce == 0 ? Sight::kCamera : lobe; }
  // It both sees for its path and competes with shadow rays, so it forks where the two disagree.
  bool may_fork() const { return role == Role::kPath && counted_lights.are_shared(); }

  uint32_t scatterings() const { return bounce - panes - walks; }
  // How many of the shot's `bounces` it has used.
  uint32_t depth() const { return scatterings() - fibres - collisions + charged_panes; }
  // What `depth_limit` limits.
  uint32_t depth(VertexKind kind) const {
    if (kind == VertexKind::kFibre) return fibres;
    return kind == VertexKind::kCollision ? collisions : depth();
  }
  uint32_t minor_vertices() const { return fibres + collisions + walks; }
  // Whether `bounce` could count another pane or minor vertex.
  bool has_room_to_count() const { return panes + minor_vertices() < kMostPanes; }

  // The point where it last scattered, as light sampling saw it, but for its time.
  Receiver receiver() const {
    return receiver_at(from_last_vertex(), uint32_t{receiver_normal}, uint32_t{unlinked}, 0.0f);
  }
  Ray from_last_vertex() const { return behind == 0 ? ray : advanced(ray, -behind); }

  template <Real T>
  static ReceiverOf<T> receiver_at(const RayOf<T>& from, auto packed_normal, auto unlinked,
                                   T time) {
    return {from.origin,
            select(packed_normal == 0, Vec3<T>{}, Octahedral<8>::decode(packed_normal)), unlinked,
            from.excess, time};
  }
};

// A ray that is cast for any hit. It carries the light that it would add, and never reports back to
// its path.
struct ShadowRay {
  // A ray that was lifted off its surface must not have been lifted through a wall. So it first
  // searches the step back down. See journal/shadow-terminator.md.
  struct Step {
    uint16_t lift =
        0;  // The direction, as Octahedral<8>. It is zero if there is no step to search.
    float length = 0;
  };

  struct Leg {
    Ray ray;
    float distance;
  };

  bool may_share_indirect_light() const { return label.is_indirect; }
  bool is_stepping() const { return step.lift != 0; }
  // What it has to search next.
  Leg leg() const {
    if (!is_stepping()) return {ray, distance};
    return {{ray.origin, -Octahedral<8>::decode(uint32_t{step.lift}), ray.excess}, step.length};
  }

  Ray ray;
  RayKey key;
  PathStates states;
  float distance = 0;
  Rgb light;  // Added to the pixel unless something lies before `distance`.
  LightLabel label;
  bool met_sheets = false;  // In the regions that it has searched so far: see panes.h.
  bool leaves_fibre = false;
  Caught caught = Caught::kNo;
  Step step;
  uint32_t cut_threads = 0;  // By the volumes in those regions: see scene/primitives/bricks.h.
};

}  // namespace ferry
