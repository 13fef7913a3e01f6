#include "render/shade/medium_scattering.h"

#include "render/shade/shadow_rays.h"
#include "shading/lights/light_segment.h"

namespace ferry {
namespace {

// How often a point is chosen by its distance from the light, and not by the medium's density.
constexpr double kEquiangularShare = 0.75;
// How often the direction to a sky is chosen by the phase function, and not by the sky.
constexpr float kPhaseShare = 0.5f;
// The next ray is given this tiny pdf, so that MIS leaves to light sampling every light that it can
// reach.
constexpr float kNoClaim = 0x1p-100f;

}  // namespace

MediumScattering::MediumScattering(const Frame& frame, const Packet& packet, Mask lanes)
    : frame_(frame),
      packet_(packet),
      sampler_(packet.sampler(frame)),
      phase_(frame.media.air().phase()),
      unlinked_(frame.media.unlinked_from_air()),
      scattered_(packet.throughput * widen(frame.colors(frame.media.air().albedo()))) {
  for (const int lane : lanes&& packet.has_bounces_left) {
    if (frame.objects.solids().medium_within(packet.paths[lane]->solids,
                                             ObjectRules::kEveryObject) == 0)
      opacity_[lane] = opacity_of(profile(lane).depth_at(packet.distance[lane]));
  }
  lanes_ = gather([&](int lane) { return opacity_[lane] > 0x1p-40; });
  const Media::ViewOfAir& view = frame.media.view_of_air();
  if (!view.is_seen_by_camera) lanes_ = lanes_ && 0 < packet.bounce;
  shown_ = view.is_holdout && !frame.shot.is_training ? lanes_ && 0 < packet.bounce : lanes_;
  // The fog in front of a shadow catcher is the beauty's.
  if (frame.catches_shadows) {
    shown_ = shown_ && (0 < packet.bounce ||
                        gather([&](int lane) { return packet.paths[lane]->is_held_out(); }));
  }
}

Mask MediumScattering::sample_lights(Texturing& texturing) const {
  // What the fog sends along a ray that is yet to be cut is no part of a cell's light.
  const Mask lanes =
      frame_.shot.is_training ? shown_ && gather(packet_.paths, &PathRay::is_past_cut) : shown_;
  if (!any(lanes)) return false;
  const std::array<Floats, 4> u = sampler_.draw(packet_.numbers(kMediumPlaceNumbers));
  const std::array<Floats, 4> v = sampler_.draw(packet_.numbers(kMediumLightNumbers));
  PerLane<LightSegment> segments;
  const Floats times = packet_.times_for_lights(frame_);
  for (const int lane : lanes) {
    segments[lane] = segment(lane);
    segments[lane].time = times[lane];
  }
  const PerLane<ChosenLight> chosen =
      frame_.lights.choose(lanes, segments, unlinked_, {u[0], u[2]});
  PerLane<Point> points;
  for (const int lane : lanes)
    points[lane] = choose_point(lane, segments[lane], chosen[lane], u[1][lane]);

  const Floats weight = gather(points, &Point::weight);
  const Receivers receivers{gather([&](int lane) { return points[lane].from.origin; }),
                            {},
                            unlinked_,
                            gather([&](int lane) { return points[lane].from.excess; }),
                            times};
  PerLane<LightOrigin> origins;
  LightSamples light = frame_.lights.sample(weight > 0, chosen, receivers, {v[0], v[1]}, origins);
  mix_with_phase(chosen, receivers, u[3] < kPhaseShare, {v[0], v[1]}, light);

  uint32_t lacking = 0;
  for (const int lane : weight > 0 && light.pdf > 0) {
    const PathRay& path = *packet_.paths[lane];
    const Vec3f direction = in_lane(light.direction, lane);
    const Rgb radiance = in_lane(light.radiance, lane);
    const NameKey glowing = origins[lane].object;
    if (glowing != 0 && !frame_.objects.sees(Sight::kMedium, glowing)) continue;
    const double factor = frame_.shot.camera.exposure * weight[lane] *
                          phase_.value(path.ray.direction, direction) /
                          (light.pdf[lane] * chosen[lane].probability);
    const ShadowRay shadow{
        .ray = {points[lane].from.origin, direction, points[lane].from.excess},
        .states = frame_.states_after(path, PathEvent::kVolume),
        .distance = light.distance[lane],
        .light = in_lane(scattered_, lane) * frame_.colors(radiance) * to_float(factor)};
    packet_.result(lane).shadows.push_back(shadow);
    if (!finish_shadow(frame_, path.solids, {origins[lane], radiance}, {texturing, lane},
                       *packet_.landings[lane]))
      lacking |= 1U << lane;
  }
  return Mask::of_bits(lacking);
}

void MediumScattering::sample_phase() const {
  if (!any(lanes_)) return;
  const std::array<Floats, 4> u = sampler_.draw(packet_.numbers(kMediumPhaseNumbers));
  const Floats survival = packet_.survival(scattered_, 1);
  const PerLane<Throughput> throughput = Throughput::each_of(scattered_ / survival);
  for (const int lane : lanes_) {
    Landing& landing = *packet_.landings[lane];
    if (u[2][lane] >= opacity_[lane]) continue;

    landing.scatter.next.reset();
    if (frame_.shot.is_training) landing.scatter.first_hit.reset();
    if (!shown_[lane]) continue;
    const PathRay& path = *landing.path;
    const double distance = profile(lane).distance_at(depth_of(u[2][lane]));
    const std::optional<Ray> from = ray_at(lane, distance);
    if (!from || u[3][lane] >= survival[lane] || is_black(in_lane(scattered_, lane))) continue;
    PathRay& next = landing.scatter_on();
    next.ray = {from->origin, phase_.sample(path.ray.direction, {u[0][lane], u[1][lane]}),
                from->excess};
    next.throughput = throughput[lane];
    next.pdf = ShortFloat(kNoClaim);
    next.cone_width =
        ShortFloat(path.cone_width.value() + footprint_spread(frame_, path) * to_float(distance));
    next.cone_spread = ShortFloat(path.cone_spread.value() + kSpreadPerRoughness);
    next.unlinked = unlinked_;
    next.solids = path.solids;
    next.states = frame_.states_after(path, PathEvent::kVolume);
    if (frame_.has_unshaded_lights) next.counted_lights = CountedLights::just_sampled();
    if (frame_.objects.has_forks()) next.lobe = Sight::kMedium;
  }
}

// Returns nothing if the point lies outside the space in which rays can be traced.
std::optional<Ray> MediumScattering::ray_at(int lane, double distance) const {
  const Ray& ray = packet_.paths[lane]->ray;
  const Vec3d position = ray.start() + to_double(ray.direction) * distance;
  if (!(max_component(abs(position)) < kMaxCoordinate)) return std::nullopt;
  return ray_from(position, ray.direction, frame_.has_fine_rays);
}

LightSegment MediumScattering::segment(int lane) const {
  const Ray& ray = packet_.paths[lane]->ray;
  const FogProfile medium = profile(lane);
  const double median_depth = depth_of(opacity_[lane] / 2);
  return {ray.about(frame_.lights.focus()).origin, ray.direction,
          min(packet_.distance[lane], to_float(min(medium.end(), double{kMaxCoordinate}))),
          to_float(median_depth / medium.distance_at(median_depth)), to_float(opacity_[lane])};
}

// Samples the point by one of two strategies, and weighs it by both (the balance heuristic).
MediumScattering::Point MediumScattering::choose_point(int lane, const LightSegment& segment,
                                                       const ChosenLight& light, float u) const {
  if (light.probability == 0) return {};
  const FogProfile medium = profile(lane);
  const auto by_density = [&](double share) {
    return medium.distance_at(depth_of(share * opacity_[lane]));
  };
  std::optional<EquiangularDistances> by_angle;
  if (light.outline) by_angle.emplace(segment, *light.outline);

  double distance = 0;
  double weight = opacity_[lane];
  if (by_angle && !by_angle->empty()) {
    distance = u < kEquiangularShare
                   ? by_angle->sample(u / kEquiangularShare)
                   : by_density((u - kEquiangularShare) / (1 - kEquiangularShare));
    const double scattering =
        medium.density_at(distance) * elementary::exp(-medium.depth_at(distance));
    if (scattering == 0) return {};
    weight =
        scattering / mix(scattering / opacity_[lane], by_angle->pdf(distance), kEquiangularShare);
  } else {
    distance = by_density(u);
  }
  const std::optional<Ray> from = ray_at(lane, distance);
  return from ? Point{*from, to_float(weight)} : Point{};
}

// A sky is wide, and a medium may scatter in a narrow cone. So the lanes that chose a sky sample
// their direction from either the sky or the phase function, and its pdf is that of the mixture.
void MediumScattering::mix_with_phase(const PerLane<ChosenLight>& chosen,
                                      const Receivers& receivers, Mask by_phase, WideVec2 u,
                                      LightSamples& light) const {
  const Mask skies = gather(chosen, &ChosenLight::is_sky);
  if (!any(skies)) return;
  PerLane<Vec3f> directions;
  PerLane<float> phases{};
  for (const int lane : skies) {
    const Vec3f before = packet_.paths[lane]->ray.direction;
    directions[lane] =
        by_phase[lane] ? phase_.sample(before, in_lane(u, lane)) : in_lane(light.direction, lane);
    phases[lane] = phase_.value(before, directions[lane]);
  }
  const WideVec3 direction = gather([&](int lane) { return directions[lane]; });
  const Mask redrawn = skies && by_phase;
  const Emissions seen = frame_.lights.emission(redrawn, chosen, receivers, direction);
  light = select(redrawn, {direction, kInfinity, seen.radiance, seen.pdf}, light);
  light.pdf =
      select(skies && light.pdf > 0,
             mix(light.pdf, gather([&](int lane) { return phases[lane]; }), Floats(kPhaseShare)),
             light.pdf);
}

}  // namespace ferry
