#include "render/shade/light_meeting.h"

#include "render/cast/traits.h"

namespace ferry {
namespace {

AreaLightHit light_of(const Frame& frame, const PathRay& path, const Hit& hit) {
  return {hit.distance, hit.primitive, frame.time_for_lights(path.key)};
}

// As `seen_glow` has it for the object's own glow.
bool withholds_light(const ObjectRules& rules, NameKey object, const PathRay& path) {
  return object != 0 &&
         (!rules.sees(path.sight(), object) || rules.is_left_out(path.caught, object) ||
          (path.kind() == RayKind::kSpread && rules.is_only_sampled(object)));
}

// As the path sees it from where it last scattered.
AreaLightSurface seen_light(const Frame& frame, const PathRay& path, AreaLightHit hit) {
  hit.distance += path.behind;
  AreaLightSurface light =
      frame.lights.surface(frame.receiver_of(path), path.ray.direction, hit, path.kind());
  if (frame.objects.is_counted(frame.lights.traits_of(hit.emitter), path.counted_lights) ||
      withholds_light(frame.objects, frame.lights.areas().object_of(hit.emitter), path))
    light.emission = {};
  return light;
}

// A ray that went on through a light which lies on a wall would start beyond that wall.
bool goes_through(const Frame& frame, const Ray& ray, AreaLightHit light, float next_distance) {
  if (frame.lights.is_opaque(light.emitter)) return false;
  const SurfacePoint point = point_on_light(frame, ray, light);
  const float gap = next_distance - light.distance - frame.lights.margin_of(ray, light);
  return gap * abs(dot(ray.direction, point.normal)) > 2 * point.clearance;
}

// Whether a ray that goes on through one light starts short of its twin, and so will meet that too.
bool meets_next(const Frame& frame, const Ray& ray, AreaLightHit light, AreaLightHit twin) {
  const Ray next = point_on_light(frame, ray, light).spawn(ray.direction, frame.has_fine_rays);
  const SurfacePoint point = point_on_light(frame, ray, twin);
  const double height = dot(next.start() - point.position, to_double(point.normal));
  return height * dot(ray.direction, point.normal) < 0;
}

}  // namespace

void LightMeeting::screen(std::span<const RayEnd> ends) {
  screened_.assign(divide_up(ends.size(), LightProbe::kMostAtOnce), 0);
  if (frame_.lights.areas().size() == 0) return;
  for (uint64_t& met : screened_) {
    std::array<LightProbe, LightProbe::kMostAtOnce> probes;
    const size_t count = min(ends.size(), probes.size());
    for (size_t i = 0; i < count; ++i) {
      const PathRay& path = *ends[i].path;
      probes[i] = {&path.ray, ends[i].hit.distance, frame_.time_for_lights(path.key)};
    }
    met = screen_for_lights(frame_.lights.areas(), {probes.data(), count});
    ends = ends.subspan(count);
  }
}

void LightMeeting::meet_shot_lights(RayEnd& end) const {
  const Hit hit = first_met(*end.path, end.hit);
  if (hit.kind == Hit::Kind::kShotLight && end.hit.is_primitive() &&
      !frame_.lights.is_opaque(hit.primitive)) {
    end.lying_light = light_of(frame_, *end.path, hit);
  } else {
    end.hit = hit;
  }
}

// A ray that shares its light with light sampling meets a shot's light wherever a shadow ray would
// reach it. Any other need not see through what lies just before the light.
Hit LightMeeting::first_met(const PathRay& path, const Hit& in_scene) const {
  if (in_scene.is_shot_light()) return in_scene;  // It has been waiting for a page.
  Hit hit = with_shot_lights(frame_, path.ray, in_scene, path.kind(), path.unlinked,
                             frame_.time_for_lights(path.key));
  if (!hit.is_shot_light()) return hit;
  // No light lies on a collision, however near the two are.
  if (is_collision(in_scene)) {
    if (!frame_.lights.is_opaque(light_of(frame_, path, hit).emitter))
      hit.kind = Hit::Kind::kClearLight;
    return hit.distance <= in_scene.distance ? hit : in_scene;
  }
  if (goes_through(frame_, path.ray, light_of(frame_, path, hit), in_scene.distance))
    hit.kind = Hit::Kind::kClearLight;
  if (!in_scene.is_primitive() || hit.distance < in_scene.distance ||
      path.kind() == RayKind::kSpread)
    return hit;
  source_.release_geometry();
  const HitPrimitive primitive(source_.geometry_of(in_scene), in_scene,
                               ferry::traits_of(frame_, path));
  return hides_shot_light(frame_, path.ray, primitive, light_of(frame_, path, hit)) ? in_scene
                                                                                    : hit;
}

LightTraits LightMeeting::traits_of(const Hit& hit, NameKey object) const {
  return hit.is_primitive() ? frame_.lights.baked().traits(object)
                            : frame_.lights.traits_of(hit.primitive);
}

void LightMeeting::clear() {
  twins_.clear();
  lacking_ = met_ = 0;
}

AreaLightSurface LightMeeting::on_shot_light(const Landing& landing, int lane) {
  const Ray& ray = landing.path->ray;
  const AreaLightHit hit = light_of(frame_, *landing.path, landing.hit);
  AreaLightSurface light = seen_light(frame_, *landing.path, hit);
  if (!frame_.lights.is_opaque(hit.emitter)) {
    const bool had_faced = dot(light.point.normal, ray.direction) < 0;
    light.point = point_on_light(frame_, ray, hit);
    if (had_faced && dot(light.point.normal, ray.direction) > 0) light.emission = {};
  }
  const float margin =
      frame_.lights.margin_of(ray, hit) * abs(dot(ray.direction, light.point.normal));
  add_twin_rows(landing, lane, {.point = light.point, .margin = margin});
  add_twin_lights(landing, lane, hit);
  return light;
}

void LightMeeting::on_primitives(const Packet& packet, const PerLane<HitPrimitive>& primitives,
                                 const PerLane<SurfaceParameters>& surfaces,
                                 SurfacePoints& points) {
  PerLane<float> clearances{};
  for (const int lane : packet.live) {
    const Landing& landing = *packet.landings[lane];
    if (!landing.lying_light && !frame_.lights.has_rows()) continue;
    SurfacePoint point{in_lane(points.position, lane), in_lane(points.normal, lane),
                       points.clearance[lane]};
    if (landing.lying_light) point.clearance = add_lying_light(landing, lane, point);
    const bool transmits =
        surfaces[lane].transmission_weight > 0 || !is_black(surfaces[lane].diffuse_transmission);
    clearances[lane] = add_twin_rows(landing, lane, {point, &primitives[lane], transmits});
  }
  points.clearance = max(points.clearance, gather([&](int lane) { return clearances[lane]; }));
}

void LightMeeting::add_light(const PathRay& path, int lane, AreaLightHit light) {
  const Emission seen = seen_light(frame_, path, light).emission;
  if (!is_black(seen.radiance))
    twins_.push_back({lane, seen, frame_.lights.traits_of(light.emitter)});
}

// Lights that lie in one place do not shade each other, so a ray that ends on one sees them all.
void LightMeeting::add_twin_lights(const Landing& landing, int lane, const AreaLightHit& first) {
  const PathRay& path = *landing.path;
  for (const AreaLightHit twin : frame_.lights.twins_of(path.ray, first)) {
    if (path.kind() != RayKind::kSpread && hides_shot_light(frame_, path.ray, first, twin))
      continue;
    if (path.kind() == RayKind::kCamera &&
        frame_.lights.areas().is_faded_out(path.ray, twin, first.distance))
      continue;
    if (landing.hit.kind != Hit::Kind::kClearLight ||
        !meets_next(frame_, path.ray, light_of(frame_, path, landing.hit), twin))
      add_light(path, lane, twin);
  }
}

// This and the next return the clearance that takes in what they have added.
float LightMeeting::add_twin_rows(const Landing& landing, int lane, const LandingPlace& place) {
  float widest = place.point.clearance;
  for (auto [emission, origin, clearance] :
       twin_emitters(frame_, *landing.path, landing.hit, place)) {
    met_ |= 1U << lane;
    widest = max(widest, clearance);
    if (origin.texture != nullptr) {
      const std::optional<Rgb> texel = texturing_.look_up(lane, origin);
      if (!texel) lacking_ |= 1U << lane;
      emission.radiance = frame_.colors.textured(emission.radiance, texel.value_or(Rgb{}));
    }
    if (!is_black(emission.radiance)) twins_.push_back({lane, emission, origin.traits});
  }
  return widest;
}

float LightMeeting::add_lying_light(const Landing& landing, int lane, const SurfacePoint& point) {
  met_ |= 1U << lane;
  add_light(*landing.path, lane, *landing.lying_light);
  add_twin_lights(landing, lane, *landing.lying_light);
  const SurfacePoint on_light = point_on_light(frame_, landing.path->ray, *landing.lying_light);
  const double gap = dot(on_light.position - point.position, to_double(on_light.normal));
  return to_float(abs(gap) * (1 + 0x1p-10)) + on_light.clearance + point.clearance;
}

}  // namespace ferry
