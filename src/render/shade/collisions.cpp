#include "render/shade/collisions.h"

#include "render/shade/medium_scattering.h"
#include "render/shade/shadow_rays.h"

namespace ferry {

Collisions::Collisions(const Frame& frame, const Packet& packet,
                       const PerLane<HitPrimitive>& bricks)
    : position(packet.ray.start() + to_double(packet.ray.direction) * to_double(packet.distance)),
      frame_(frame),
      packet_(packet),
      sampler_(packet.sampler(frame)),
      onward_(ray_from(position, packet.ray.direction, frame.has_fine_rays)) {
  PerLane<VolumeLook> looks;
  PerLane<Rgb> tints;
  PerLane<float> rates;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    const HitPrimitive& hit = bricks[lane];
    const Region& region = *hit.region;
    const RegionBrick& brick = hit.as<Bricks>();
    const bool is_placed = hit.pose != nullptr;
    objects[lane] =
        region.object_of(region.surfaces[brick.surface], is_placed ? hit.pose->object : 0);
    looks[lane] = Bricks::look(region, region.macrocells[brick.macrocell], frame.materials);
    Ray ray = packet.paths[lane]->ray;
    if (is_placed && (looks[lane].glow_rate > 0 || brick.tints != RegionBrick::kNone))
      ray = hit.pose->in_object_space(ray, hit.excess);
    tints[lane] = Bricks::tint(region, brick, ray.origin + ray.direction * packet.distance[lane]);
    rates[lane] = looks[lane].collision_rate(ray.direction);
  }
  const WideRgb tint = gather([&](int lane) { return tints[lane]; });
  const Floats rate =
      max(gather([&](int lane) { return rates[lane]; }), std::numeric_limits<float>::min());
  const auto share = [&](const WideRgb& of) {
    return WideRgb{of.r / rate, of.g / rate, of.b / rate} * tint;
  };
  const WideRgb scattered = gather(looks, &VolumeLook::scattering);
  emission = share(gather(looks, &VolumeLook::emission));
  scattering = share(scattered);
  extinction = share(gather(looks, &VolumeLook::absorption) + scattered);
  clearness = {1 - extinction.r, 1 - extinction.g, 1 - extinction.b};
  // Only a grey extinction leaves an albedo that another colour space can take.
  scattering = select(is_black(clearness), frame.colors(scattering), scattering);
  anisotropy_ = gather(looks, &VolumeLook::anisotropy);
  if (frame.objects.has_light_links())
    unlinked_ = gather([&](int lane) { return frame.objects.unlinked(objects[lane]); });
}

Mask Collisions::sample_lights(Texturing& texturing) const {
  const Mask lanes = packet_.live && packet_.may_scatter && !is_black(scattering);
  if (!any(lanes)) return false;
  const std::array<Floats, 4> u = sampler_.draw(packet_.numbers(kLightNumbers));
  PerLane<LightOrigin> origins;
  const LightSamples light = frame_.lights.sample(
      lanes, {onward_.origin, {}, unlinked_, onward_.excess, packet_.times_for_lights(frame_)},
      {u[0], u[1]}, {u[2], u[3]}, origins);
  const Floats phase = phase_value(anisotropy_, onward_.direction, light.direction);
  const Floats shared =
      select(light.is_delta, 1, mis_weight(light.pdf, ShortFloat::rounded(phase)));
  const WideRgb arriving =
      packet_.throughput * scattering * frame_.colors(light.radiance) *
      (phase / light.pdf * to_float(frame_.shot.camera.exposure) * packet_.unscattered);

  uint32_t lacking = 0;
  for (const int lane : lanes&& light.pdf > 0) {
    const LightOrigin& origin = origins[lane];
    float weight = origin.traits.is_only_sampled() ? 1 : shared[lane];
    if (origin.object != 0) {
      if (!frame_.objects.sees(Sight::kMedium, origin.object)) continue;
      if (frame_.objects.is_only_sampled(origin.object)) weight = 1;
    }
    // To a light's controls a volume is diffuse. The next ray brings only the shared factor.
    const float shared_factor = origin.traits.shared_factor();
    weight = weight * shared_factor + (origin.traits.diffuse - shared_factor);
    const PathRay& path = *packet_.paths[lane];
    const ShadowRay shadow{.ray = {in_lane(onward_.origin, lane), in_lane(light.direction, lane),
                                   in_lane(onward_.excess, lane)},
                           .states = frame_.states_after(path, PathEvent::kVolume),
                           .distance = light.distance[lane],
                           .light = in_lane(arriving, lane) * weight};
    packet_.result(lane).shadows.push_back(shadow);
    if (!finish_shadow(frame_, path.solids, {origin, in_lane(light.radiance, lane)},
                       {texturing, lane}, *packet_.landings[lane]))
      lacking |= 1U << lane;
  }
  return Mask::of_bits(lacking);
}

Mask Collisions::go_on() const {
  const std::array<Floats, 4> u = sampler_.draw(packet_.numbers(kCollisionNumbers));
  const auto carried_by = [&](const WideRgb& share) {
    const WideRgb light = packet_.throughput * share;
    return light.r + light.g + light.b;
  };
  // What is absorbed counts against crossing, so that a camera ray stops as often as alpha asks.
  const Floats clear = carried_by(clearness);
  const Floats chance = select(clear > 0, clear / (clear + carried_by(extinction)), 0);
  const Mask crosses = packet_.live && u[2] < chance;
  const WideRgb carried = packet_.throughput * select(crosses, clearness, scattering) /
                          select(crosses, chance, 1 - chance);
  const Floats survival = select(crosses, 1, packet_.survival(carried, 1));
  const PerLane<Throughput> throughput = packet_.rounded(frame_, carried / survival);
  for (const int lane : crosses) cross(lane, throughput[lane]);
  scatter(packet_.live && packet_.may_scatter && !crosses && !is_black(carried) && u[3] < survival,
          {u[0], u[1]}, throughput);
  return crosses;
}

void Collisions::scatter(Mask lanes, WideVec2 u, const PerLane<Throughput>& throughput) const {
  const WideRay rays{onward_.origin, sample_phase(anisotropy_, onward_.direction, u),
                     onward_.excess};
  const Floats pdf = phase_value(anisotropy_, onward_.direction, rays.direction);
  const Floats cone_spread = packet_.spread_after(1);
  for (const int lane : lanes) {
    const PathRay& path = *packet_.paths[lane];
    PathRay& next = packet_.scatter_on(lane);
    next.ray = in_lane(rays, lane);
    next.throughput = throughput[lane];
    next.pdf = ShortFloat(pdf[lane]);
    next.cone_width = ShortFloat(packet_.cone_width[lane]);
    next.cone_spread = ShortFloat(cone_spread[lane]);
    next.unlinked = static_cast<LinkClass>(unlinked_[lane]);
    next.states = frame_.states_after(path, PathEvent::kVolume);
    next.solids = path.solids;
    if (frame_.has_unshaded_lights) next.counted_lights = CountedLights::just_sampled();
    if (frame_.objects.has_forks()) next.lobe = Sight::kMedium;
  }
}

void Collisions::cross(int lane, Throughput throughput) const {
  const PathRay& path = *packet_.paths[lane];
  if (path.crossings >= kMostCrossings) return;
  PathRay& next = packet_.result(lane).next.emplace(path);
  next.ray = in_lane(onward_, lane);
  next.throughput = throughput;
  next.cone_width = ShortFloat(packet_.cone_width[lane]);
  ++next.crossings;
  if (path.bounce == 0 || frame_.needs_last_vertex(path)) next.behind += packet_.distance[lane];
}

}  // namespace ferry
