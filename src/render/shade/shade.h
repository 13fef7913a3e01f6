#pragma once

#include <functional>

#include "render/shade/kept_surfaces.h"
#include "render/shade/light_meeting.h"
#include "render/shade/path_starts.h"

// The stages that carry a path on. Each is a pure function of the frame and the ray.
namespace ferry {

// Shades eight landings of a kind at once, so it is best given hundreds. What comes of each does
// not depend on the others. Each thread has its own.
class Shader {
 public:
  // Takes some landings that have been shaded. They last only until it returns, since the next few
  // take their place, and so stay in the processor's cache. See journal/ordinary-paths.md.
  using Taker = std::function<void(std::span<Landing>)>;

  Shader(const Frame& frame, ShadingSource& source)
      : frame_(frame), source_(source), texturing_(*frame.scene, source) {}

  // Gives `take` one landing for each end, in any order. If `kept` is given, it has the surfaces of
  // those among them that met no light of any kind. Their next rays would be the same under other
  // lights.
  void shade(std::span<RayEnd> ends, const Taker& take, KeptSurfaces* kept = nullptr);
  // Shades such landings again, each from its kept surface and its hit's distance. None of the
  // shot's lights may be in their way. Their `scatter.next` is left to the caller.
  void relight(std::span<const RayEnd> ends, std::span<const uint8_t* const> kept,
               const Taker& take);

 private:
  // `classify` sends each end to one stage. The stage of a minor vertex is a member that is
  // defined in a file of its own, and makes its packets with that VertexKind (shade_packets.h).
  enum Stage : uint8_t {
    kSky,
    kShotLight,
    kPrimitive,
    kInstanced,
    kFreeStep,
    kFreeReturn,
    kStoppedStep,
    kRetraced,
    kCollision,
    kFork,
    kPastPanes,
    kStageCount,
  };

  struct Hits;
  struct SurfaceHits;

  static constexpr size_t kLandingsAtOnce = kPacketsAtOnce * kLaneCount;

  Stage classify(RayEnd& end, bool meets_a_light) const;
  void land(std::span<const RayEnd> ends, std::span<const uint32_t> places, const Taker& take,
            const std::function<void(std::span<Landing* const>)>& shade_batch);
  template <typename Shade>
  void through_media(Packet& packet, Shade shade_landings);
  void shade_free_steps(std::span<Landing* const> landings) const;
  void shade_stopped_steps(std::span<Landing* const> landings);
  void meet_boundaries(Packet& packet, const PerLane<HitPrimitive>& primitives);
  void shade_free_returns(std::span<Landing* const> landings);
  Mask come_out(const Packet& packet, Mask lanes, SurfacePoints point, Words unlinked);
  void shade_sky(const Packet& packet);
  void shade_shot_lights(Packet& packet);
  template <typename Prepared, typename Shade>
  void in_packets(std::span<Landing* const> batch, VertexKind kind, Shade shade_packet);
  void find_primitives(std::span<Landing* const> batch);
  Texturing::Request request_texels(const Packet& packet, const Surfaces& surfaces);
  Mask apply_materials(const Packet& packet, const Surfaces& surfaces, Texturing::Request texels);
  void finish_extras(const Packet& packet, const Surfaces& surfaces,
                     PerLane<SurfaceExtras>& extras);
  void dim_shadows(const SurfaceHits& hits);
  void shade_primitives(SurfaceHits& hits);
  void relight(Packet& packet, const PerLane<const uint8_t*>& kept);
  void shade_collisions(Packet& packet, const PerLane<HitPrimitive>& bricks);
  // These two need `hit` if any of `surfaces_` may begin a walk.
  void scatter(const Packet& packet, Mask lacking, const SurfacePoints& point,
               const Emissions& emission, const PerLane<NameKey>& objects,
               const Surfaces* hit = nullptr);
  Mask bounce(const Packet& packet, Mask lanes, const SurfacePoints& point,
              const PerLane<NameKey>& objects, Mask glowing, const Surfaces* hit = nullptr);
  Words unlinked_from(const PerLane<NameKey>& objects) const;
  Floats cross_last_panes(const Packet& packet, Mask lanes, Mask glowing,
                          const SurfacePoints& point) const;
  void add_emission(const Packet& packet, int lane, Rgb light, const LightTraits& traits) const;
  void add_first_hit(Landing& landing, Vec3d in_scene, Rgb albedo, Vec3f normal,
                     NameKey object) const;

  const Frame& frame_;
  ShadingSource& source_;
  Texturing texturing_;
  LightMeeting meeting_{frame_, source_, texturing_};
  std::array<PerLane<HitPrimitive>, kPacketsAtOnce> primitives_;
  TexturedSurfaces surfaces_;
  KeptSurfaces* kept_ = nullptr;
  bool samples_bsdfs_ = true;
  std::array<std::vector<uint32_t>, kStageCount> by_stage_;  // The places of the ends.
  boost::container::static_vector<Landing, kLandingsAtOnce> landings_;
};

}  // namespace ferry
