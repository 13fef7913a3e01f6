#include "render/shade/shade.h"

#include "base/system/activity.h"
#include "render/shade/fog_scattering.h"
#include "render/shade/panes.h"
#include "render/shade/tangents.h"
#include "render/shade/vertices.h"

namespace ferry {
namespace {

// Whose surfaces are fetched from memory together.
constexpr size_t kPacketsAtOnce = 4;

// A pane that lets all light through.
constexpr SurfaceParameters kNoGlass{.base_color = Rgb::gray(1),
                                     .roughness = 0,
                                     .ior = 1,
                                     .transmission_weight = 1,
                                     .thin_walled = 1};

void in_batches(std::span<Landing* const> list, size_t size, auto use) {
  for (size_t first = 0; first < list.size(); first += size)
    use(list.subspan(first, min(list.size() - first, size)));
}

WideRgb weighted_emission(const Frame& frame, const Packet& packet, const Emissions& emission) {
  const Floats weight = select(packet.competes(), mis_weight(packet.pdf, emission.pdf), 1);
  return packet.throughput * frame.colors(emission.radiance) *
         (weight * to_float(frame.shot.camera.exposure) * packet.through_fog);
}

Emissions side_by_side(const PerLane<Emission>& each) {
  return {gather(each, &Emission::radiance), gather(each, &Emission::pdf)};
}

AreaLightSurface seen_light(const Frame& frame, const PathRay& path, const AreaLightHit& hit) {
  AreaLightSurface light =
      frame.lights.surface(path.receiver(), path.ray.direction, hit, path.kind());
  if (frame.lights.is_among(hit.emitter, path.counted_lights())) light.emission = {};
  return light;
}

// A camera ray that ends on a holdout gives its pixel nothing, not even alpha or the fog's glow.
// Returns whether any lane is left.
bool drop_held_out(const ObjectRules& rules, const PerLane<NameKey>& objects, Packet& packet) {
  if (!rules.has_holdouts()) return true;
  const Mask held = gather([&](int lane) { return rules.is_holdout(objects[lane]); });
  packet.live = packet.live && !(held && packet.bounce == 0);
  return any(packet.live);
}

// Light sampling reads a sheet's textures at their finest, so a ray that competes with it must too.
// Otherwise one would find a pane where the other found rough glass, and both would take the light.
Mask competing_on_sheets(const Frame& frame, const Packet& packet, const Surfaces& surfaces) {
  return packet.competes() && gather([&](int lane) {
           const auto& [region, triangle, pose, excess] = surfaces.hits[lane];
           return is_sheet(*region, region->surfaces[triangle->surface],
                           frame.objects.shadow_filter(0));
         });
}

Words unlinked_from(const ObjectRules& rules, const PerLane<NameKey>& objects) {
  if (!rules.has_light_links()) return 0;
  return gather([&](int lane) { return rules.unlinked(objects[lane]); });
}

Words unblocked_by(const Frame& frame, const PerLane<NameKey>& objects) {
  if (!frame.has_unshaded_lights) return 0;
  return gather([&](int lane) { return frame.objects.unblocked(objects[lane]); });
}

AreaLightHit light_of(const Hit& hit) { return {hit.distance, static_cast<uint32_t>(hit.id)}; }

// As the ray finds it from where it now starts, which may be within a sphere that it has entered.
SurfacePoint point_on_light(const Frame& frame, const Ray& ray, const Hit& hit) {
  const AreaLightHit light = light_of(hit);
  return frame.lights.surface(receiver_at_start(ray), ray.direction, light).point;
}

// A ray that went on through a light which lies on a wall would start beyond that wall.
bool goes_through(const Frame& frame, const PathRay& path, const Hit& hit, float next_distance) {
  const AreaLightHit light = light_of(hit);
  if (frame.lights.is_opaque(light.emitter)) return false;
  const SurfacePoint point = point_on_light(frame, path.ray, hit);
  const float gap = next_distance - hit.distance - frame.lights.margin_of(path.ray, light);
  return gap * abs(dot(path.ray.direction, point.normal)) > 2 * point.clearance;
}

// Whether a ray that goes on through one light starts short of its twin, and so will meet that too.
bool meets_next(const Frame& frame, const Ray& ray, const Hit& hit, const AreaLightHit& twin) {
  const Ray next = point_on_light(frame, ray, hit).spawn(ray.direction, frame.has_fine_rays);
  const SurfacePoint point =
      frame.lights.surface(receiver_at_start(ray), ray.direction, twin).point;
  const double height = dot(next.start() - point.position, to_double(point.normal));
  return height * dot(ray.direction, point.normal) < 0;
}

float shutter_time(const Frame& frame, const Sampler& sampler) {
  return frame.camera.moves() ? sampler.draw(kShutterNumbers)[0] : 0;
}

float shutter_time(const Frame& frame, const PathRay& path) {
  const auto [x, y] = frame.sampler_pixel(path.pixel);
  return shutter_time(frame, Sampler(frame.shot.seed, x, y, path.sample));
}

// Of a ray from the camera, which starts at the near plane.
Interval visible_span(const Frame& frame, const PathRay& path) {
  if (!frame.camera.clips()) return {0, kInfinity};
  return frame.camera.visible_span(path.ray.direction, shutter_time(frame, path));
}

// Of what a ray from the camera has hit.
float depth_of(const Frame& frame, const PathRay& path, float distance) {
  const float along_ray = visible_span(frame, path).near + distance;
  if (!frame.shot.planar_depth) return along_ray;
  return to_float(along_ray *
                  frame.camera.cosine_to_view(path.ray.direction, shutter_time(frame, path)));
}

}  // namespace

PathRay start_path(const Frame& frame, Pixel pixel, uint32_t sample) {
  const ScopedActivity doing(Activity::kShading);
  const auto [x, y] = frame.sampler_pixel(pixel);
  const Sampler sampler(frame.shot.seed, x, y, sample);
  const std::array<float, 4> u = sampler.draw(kCameraNumbers);
  const float time = shutter_time(frame, sampler);
  Ray ray = frame.camera.ray(pixel.x, pixel.y, {u[0], u[1]}, {u[2], u[3]}, time);
  float width = frame.camera.pixel_width();
  if (frame.camera.clips()) {
    const float near = frame.camera.visible_span(ray.direction, time).near;
    ray = advanced(ray, near);
    width += frame.camera.pixel_spread() * near;
  }
  return {.ray = ray,
          .pixel = pixel,
          .sample = static_cast<uint16_t>(sample),
          .throughput = Throughput(Rgb::gray(1)),
          .cone_width = ShortFloat(width),
          .cone_spread = ShortFloat(frame.camera.pixel_spread())};
}

void Shader::shade(std::span<Landing> landings) {
  const ScopedActivity doing(Activity::kShading);
  for (std::vector<Landing*>& list : by_kind_) list.clear();
  for (Landing& landing : landings) {
    const PathRay& path = *landing.path;
    if (!path.is_retraced_shadow()) {
      by_kind_[classify(landing)].push_back(&landing);
    } else if (landing.hit.is_triangle() && landing.hit.distance < path.extras.span) {
      by_kind_[kRetraced].push_back(&landing);
    } else {
      landing.scatter.add_light(light_of_retraced(path));
    }
  }
  // Instances cost more, so they come together, but they need no packets of their own.
  by_kind_[kTriangle].insert(by_kind_[kTriangle].end(), by_kind_[kInstanced].begin(),
                             by_kind_[kInstanced].end());

  in_batches(by_kind_[kTriangle], kPacketsAtOnce * kLaneCount, [&, this](auto batch) {
    with_triangles(batch, [this](Packet packet, const auto& triangles) {
      through_media(packet, [&] { shade_triangles(packet, triangles); });
    });
  });
  in_batches(by_kind_[kRetraced], kPacketsAtOnce * kLaneCount, [&, this](auto batch) {
    with_triangles(batch, [this](const Packet& packet, const auto& triangles) {
      dim_shadows(packet, triangles);
    });
  });
  in_batches(by_kind_[kShotLight], kLaneCount, [&](auto batch) {
    Packet packet(frame_, batch);
    through_media(packet, [&] { shade_shot_lights(packet); });
  });
  in_batches(by_kind_[kSky], kLaneCount, [&](auto batch) {
    Packet packet(frame_, batch);
    through_media(packet, [&] { shade_sky(packet); });
  });
}

// Shades a packet's landings, and whatever its rays met on their way there.
template <typename Shade>
void Shader::through_media(Packet& packet, Shade shade_landings) {
  texturing_.clear();
  twins_.clear();
  if (frame_.has_media) packet.cross_media(frame_);
  shade_landings();
  const Mask live = packet.live;  // Less those that were held out.
  if (!frame_.fog.is_there()) return;
  const FogScattering fog(frame_, packet, live);
  const Mask lacking = fog.sample_lights(texturing_);
  fog.sample_phase();
  for (const int lane : live) {
    Landing& landing = *packet.landings[lane];
    if (lacking[lane] || landing.lacks_page()) landing.reads = texturing_.reads_of(lane);
  }
}

// A ray that shares its light with light sampling meets a shot's light wherever a shadow ray would
// reach it. Any other need not see through what lies just before the light.
Hit Shader::first_met(const PathRay& path, const Hit& in_scene) const {
  if (in_scene.site == Hit::kShotLight) return in_scene;  // It has been waiting for a page.
  Hit hit = with_shot_lights(frame_, path.ray, in_scene, path.kind(), path.extras.link);
  if (hit.site == Hit::kShotLight && goes_through(frame_, path, hit, in_scene.distance))
    hit.shape = Hit::kClearLight;
  if (hit.site != Hit::kShotLight || !in_scene.is_triangle() || hit.distance < in_scene.distance ||
      path.kind() == RayKind::kSpread) {
    return hit;
  }
  source_.release_geometry();
  const HitTriangle triangle(source_.geometry_of(in_scene), in_scene);
  const AreaLightHit light = light_of(hit);
  return hides_shot_light(frame_, path.ray, triangle, light) ? in_scene : hit;
}

Shader::Kind Shader::classify(Landing& landing) const {
  const Hit in_scene = landing.hit;
  const Hit& hit = landing.hit = first_met(*landing.path, in_scene);
  if (hit.site == Hit::kShotLight && hit.shape != Hit::kClearLight && in_scene.is_triangle() &&
      !frame_.lights.is_opaque(light_of(hit).emitter)) {
    landing.lying_light = light_of(hit);
    landing.hit = in_scene;
  }
  if (frame_.camera.clips() && landing.path->bounce == 0) {
    const Interval span = visible_span(frame_, *landing.path);
    if (hit.distance > span.far - span.near) landing.hit = {};
  }
  if (hit.is_triangle()) return hit.instance == Hit::kNone ? kTriangle : kInstanced;
  if (hit.site == Hit::kShotLight) return kShotLight;
  // If the landing has to wait for a page, this keeps its ray from being cast again.
  landing.hit.site = Hit::kSky;
  return kSky;
}

template <typename Shade>
void Shader::with_triangles(std::span<Landing* const> batch, Shade shade_packet) {
  source_.release_geometry();
  std::array<HitTriangle, kPacketsAtOnce * kLaneCount> triangles;
  for (size_t i = 0; i < batch.size(); ++i)
    triangles[i] = HitTriangle(source_.geometry_of(batch[i]->hit), batch[i]->hit);
  prefetch_surfaces(std::span(triangles).first(batch.size()));
  const HitTriangle* next = triangles.data();
  in_batches(batch, kLaneCount, [&](auto some) {
    PerLane<HitTriangle> own;
    for (size_t lane = 0; lane < kLaneCount; ++lane)
      own[lane] = next[lane < some.size() ? lane : 0];
    next += kLaneCount;
    shade_packet(Packet(frame_, some), own);
  });
}

void Shader::shade_sky(const Packet& packet) {
  PerLane<Ray> rays;
  for (int lane = 0; lane < kLaneCount; ++lane) rays[lane] = packet.paths[lane]->from_last_vertex();
  const Receivers from =
      PathRay::receiver_at(WideRay{gather(rays, &Ray::origin), {}, gather(rays, &Ray::excess)},
                           gather(packet.paths, &PathRay::receiver_normal),
                           gather([&](int lane) { return packet.paths[lane]->extras.link; }));
  const Mask shown = frame_.shot.transparent_sky ? packet.live && 0 < packet.bounce : packet.live;
  const auto see = [&, this](const Emissions& seen, const LightTraits& traits) {
    const WideRgb light = weighted_emission(frame_, packet, seen);
    for (const int lane : shown && !is_black(light)) {
      if (!traits.is_among(packet.paths[lane]->counted_lights()))
        add_emission(packet, lane, in_lane(light, lane), traits.group);
    }
  };
  frame_.lights.look_at_sky(packet.bounce == 0, packet.live && packet.competes(), from,
                            packet.ray.direction, see);
}

void Shader::shade_shot_lights(Packet& packet) {
  static const NameKey kLights = name_key(kNameOfShotLights);
  PerLane<NameKey> objects;
  objects.fill(kLights);
  if (!drop_held_out(frame_.objects, objects, packet)) return;
  PerLane<SurfacePoint> points;
  PerLane<Emission> emissions;
  uint32_t lacking = 0;
  for (const int lane : packet.live) {
    const PathRay& path = *packet.paths[lane];
    const Hit& hit = packet.landings[lane]->hit;
    AreaLightSurface light =
        seen_light(frame_, path, {path.extras.span + hit.distance, static_cast<uint32_t>(hit.id)});
    if (!frame_.lights.is_opaque(static_cast<uint32_t>(hit.id))) {
      const bool had_faced = dot(light.point.normal, path.ray.direction) < 0;
      light.point = point_on_light(frame_, path.ray, hit);
      if (had_faced && dot(light.point.normal, path.ray.direction) > 0) light.emission = {};
    }
    points[lane] = light.point;
    emissions[lane] = light.emission;
    surfaces_.parameters[lane] = {.base_color = frame_.colors(light.reflectance)};
    if (hit.shape == Hit::kClearLight) surfaces_.parameters[lane] = kNoGlass;
    const float margin =
        frame_.lights.margin_of(path.ray, {hit.distance, static_cast<uint32_t>(hit.id)}) *
        abs(dot(path.ray.direction, light.point.normal));
    LandingPlace place{.point = light.point, .margin = margin};
    if (!find_twins(packet, lane, place)) lacking |= 1U << lane;
    find_twin_lights(packet, lane, light_of(hit));
  }
  surfaces_.normal = gather(points, &SurfacePoint::normal);
  surfaces_.bulge = 0;
  surfaces_.panes = surfaces_.bumped = surfaces_.smoothly_coated = false;
  surfaces_.solids = {};
  surfaces_.extras.reset();
  scatter(packet, Mask::of_bits(lacking),
          {gather(points, &SurfacePoint::position), surfaces_.normal,
           gather(points, &SurfacePoint::clearance)},
          side_by_side(emissions), objects);
}

// Adds to `twins_`, and widens the clearance to take them in. Returns false if a page was lacking.
bool Shader::find_twins(const Packet& packet, int lane, LandingPlace& place) {
  bool has_pages = true;
  for (auto [emission, origin, clearance] :
       twin_emitters(frame_, *packet.paths[lane], packet.landings[lane]->hit, place)) {
    place.point.clearance = max(place.point.clearance, clearance);
    if (origin.texture != nullptr) {
      const std::optional<Rgb> texel = texturing_.look_up(lane, origin);
      has_pages = has_pages && texel;
      emission.radiance *= texel.value_or(Rgb{});
    }
    if (!is_black(emission.radiance)) twins_.push_back({lane, emission});
  }
  return has_pages;
}

// Lights that lie in one place do not shade each other, so a ray that ends on one sees them all.
void Shader::find_twin_lights(const Packet& packet, int lane, const AreaLightHit& first) {
  const PathRay& path = *packet.paths[lane];
  const Hit& hit = packet.landings[lane]->hit;
  for (AreaLightHit twin : frame_.lights.twins_of(path.ray, first)) {
    if (path.kind() != RayKind::kSpread && hides_shot_light(frame_, path.ray, first, twin))
      continue;
    if (hit.shape == Hit::kClearLight && meets_next(frame_, path.ray, hit, twin)) continue;
    twin.distance += path.extras.span;
    const Emission seen = seen_light(frame_, path, twin).emission;
    if (!is_black(seen.radiance))
      twins_.push_back({lane, seen, frame_.lights.group_of(twin.emitter)});
  }
}

// Adds them to `twins_`. Returns the clearance with which no ray that goes on will meet them again.
Floats Shader::take_lying_lights(const Packet& packet, const SurfacePoints& points) {
  PerLane<float> clearances{};
  for (const int lane : packet.live) {
    const Landing& landing = *packet.landings[lane];
    if (!landing.lying_light) continue;
    const PathRay& path = *landing.path;
    const auto [distance, emitter] = *landing.lying_light;
    const AreaLightSurface light = seen_light(frame_, path, {path.extras.span + distance, emitter});
    if (!is_black(light.emission.radiance))
      twins_.push_back({lane, light.emission, frame_.lights.group_of(emitter)});
    find_twin_lights(packet, lane, *landing.lying_light);
    const SurfacePoint on_light =
        frame_.lights.surface(receiver_at_start(path.ray), path.ray.direction, *landing.lying_light)
            .point;
    const double gap =
        dot(on_light.position - in_lane(points.position, lane), to_double(on_light.normal));
    clearances[lane] =
        to_float(abs(gap) * (1 + 0x1p-10)) + on_light.clearance + points.clearance[lane];
  }
  return gather([&](int lane) { return clearances[lane]; });
}

// Fills in `surfaces_`, and returns the lanes that lacked a texture page.
Mask Shader::apply_materials(const Packet& packet, const Surfaces& surfaces) {
  const Floats width = select(competing_on_sheets(frame_, packet, surfaces), 0, packet.cone_width);
  const Mask lacking = texturing_.apply(
      packet.live, surfaces, {packet.ray.direction, width, !packet.competes()}, surfaces_);
  if (!frame_.materials.empty()) {
    for (const int lane : packet.live) {
      const Medium medium =
          frame_.materials.apply(surfaces.materials[lane]->name, surfaces_.parameters[lane]);
      surfaces_.solids[lane] = frame_.objects.solid_of(medium, surfaces.objects[lane]);
    }
  }
  frame_.colors.convert_reflectances(surfaces_.parameters);
  if (surfaces_.extras) finish_extras(packet, surfaces, *surfaces_.extras);
  return lacking;
}

void Shader::finish_extras(const Packet& packet, const Surfaces& surfaces,
                           PerLane<SurfaceExtras>& extras) {
  if (frame_.materials.sets_extras()) {
    for (const int lane : packet.live)
      frame_.materials.apply(surfaces.materials[lane]->name, extras[lane]);
  }
  frame_.colors.convert_reflectances(extras);
  surfaces_.tangent = find_tangents(surfaces.uvs, surfaces_.normal, extras);
}

// Nothing opaque is in the way of a retraced shadow ray. It can still land on something that is no
// sheet, such as its own light, since each pane moves it a little. That dims nothing.
void Shader::dim_shadows(const Packet& packet, const PerLane<HitTriangle>& triangles) {
  texturing_.clear();
  const Surfaces surfaces(triangles, packet.ray, frame_.grid, frame_.materials.sets_extras());
  const Mask lacking = apply_materials(packet, surfaces);
  for (const int lane : packet.live) {
    SurfaceParameters& surface = surfaces_.parameters[lane];
    if (surface.thin_walled != 0 || surfaces.materials[lane]->parameters.thin_walled != 0) continue;
    surface = kNoGlass;
    if (surfaces_.extras) (*surfaces_.extras)[lane] = {};
  }
  Vertices(frame_, packet, packet.live, surfaces.point, surfaces_)
      .cross_panes(packet.live && !lacking);
  for (const int lane : lacking) packet.landings[lane]->reads = texturing_.reads_of(lane);
}

void Shader::shade_triangles(Packet& packet, const PerLane<HitTriangle>& triangles) {
  const Surfaces surfaces(triangles, packet.ray, frame_.grid, frame_.materials.sets_extras());
  if (!drop_held_out(frame_.objects, surfaces.objects, packet)) return;
  Mask lacking = apply_materials(packet, surfaces);
  if (frame_.shot.regularize) regularize(frame_, packet, surfaces_);

  const Floats facing = -dot(packet.ray.direction, surfaces.point.normal);
  PerLane<Emission> emissions;
  const Mask glowing = !is_black(gather(surfaces_.parameters, &SurfaceParameters::emission));
  for (const int lane : packet.live&& glowing) {
    const SurfaceParameters& parameters = surfaces_.parameters[lane];
    if (!(facing[lane] > 0) && parameters.emits_both_sides == 0) continue;
    emissions[lane].radiance = frame_.lights.baked_emission(parameters.emission);
    if (!packet.competes()[lane]) continue;
    const PathRay& path = *packet.paths[lane];
    const Hit& hit = packet.landings[lane]->hit;
    emissions[lane].pdf = frame_.lights.triangle_pdf(path.receiver(), path.ray.direction,
                                                     path.extras.span + hit.distance, hit.id);
  }
  SurfacePoints point = surfaces.point;
  point.clearance = max(point.clearance, take_lying_lights(packet, point));
  if (frame_.lights.has_rows()) lacking = find_twins(packet, triangles, point) || lacking;
  scatter(packet, lacking, point, side_by_side(emissions), surfaces.objects);
}

// Finds the twins of a packet of triangles. Returns the lanes that lacked a page.
Mask Shader::find_twins(const Packet& packet, const PerLane<HitTriangle>& triangles,
                        SurfacePoints& points) {
  uint32_t lacking = 0;
  PerLane<float> clearances{};
  for (const int lane : packet.live) {
    const SurfaceParameters& parameters = surfaces_.parameters[lane];
    LandingPlace place{
        {in_lane(points.position, lane), in_lane(points.normal, lane), points.clearance[lane]},
        &triangles[lane],
        parameters.transmission_weight > 0 || !is_black(parameters.diffuse_transmission)};
    if (!find_twins(packet, lane, place)) lacking |= 1U << lane;
    clearances[lane] = place.point.clearance;
  }
  points.clearance = gather([&](int lane) { return clearances[lane]; });
  return Mask::of_bits(lacking);
}

// A path goes on through panes after its last bounce, since light sampling leaves it a share of the
// light beyond. It has only one credit by then, and any light that it gives takes that home. So on
// a pane that glows it does one or the other, by chance. It is the less likely to stay the more
// panes it has crossed, so that its weight does not grow exponentially in a stack. Returns the
// weight of the glow.
Floats Shader::cross_last_panes(const Packet& packet, Mask lanes, Mask glowing,
                                const SurfacePoints& point) const {
  const Mask solid = gather(surfaces_.parameters, &SurfaceParameters::thin_walled) == 0;
  const Mask sheets = lanes && !solid;
  if (!any(sheets)) return 1;
  const Vertices vertices(frame_, packet, sheets, point, surfaces_);
  const Mask torn = sheets && vertices.panes() && glowing && 0 < packet.bounce;
  const Floats odds = gather([&](int lane) {
    const PathRay& path = *packet.paths[lane];
    return static_cast<float>(max(path.panes - path.extras.charged_panes, 0) + 2);
  });
  const Floats u = packet.sampler(frame_).draw(packet.numbers(kBsdfNumbers))[0];
  const Mask stays = torn && u * odds < 1;
  vertices.cross_panes(sheets && !stays, select(torn, odds / (odds - 1), Floats(1)));
  return select(torn, select(stays, odds, Floats(0)), Floats(1));
}

void Shader::add_emission(const Packet& packet, int lane, Rgb light, LightGroup group) const {
  Landing& landing = *packet.landings[lane];
  const PathRay& path = *landing.path;
  landing.scatter.add_light({light, group,
                             path.bounce == 0 ? PassSplit::emission() : path.extras.passes,
                             frame_.clamp.mark(path.sample, path.scatterings())});
}

LightGroup Shader::group_of(const Hit& hit) const {
  return hit.is_triangle() ? 0 : frame_.lights.group_of(static_cast<uint32_t>(hit.id));
}

void Shader::scatter(const Packet& packet, Mask lacking, const SurfacePoints& point,
                     const Emissions& emission, const PerLane<NameKey>& objects) {
  const Mask emits = packet.live && !is_black(emission.radiance);
  Mask glowing = emits;
  for (const auto& twin : twins_) glowing = glowing || Mask::of_bits(1U << twin.lane);
  const Mask bouncing = packet.live && !lacking && packet.depth < frame_.shot.bounces;
  const Mask last = packet.live && !lacking && !bouncing;
  const Floats glow = any(last) ? cross_last_panes(packet, last, glowing, point) : 1;
  if (const Mask emitting = emits && glow > 0; any(emitting)) {
    const WideRgb light = weighted_emission(frame_, packet, emission) * glow;
    for (const int lane : emitting)
      add_emission(packet, lane, in_lane(light, lane), group_of(packet.landings[lane]->hit));
  }
  for (const auto& [lane, seen, group] : twins_) {
    const WideRgb light = weighted_emission(frame_, packet, {widen(seen.radiance), seen.pdf});
    if (glow[lane] > 0) add_emission(packet, lane, in_lane(light * glow, lane), group);
  }
  if (const Mask first = packet.live && packet.bounce == 0; any(first)) {
    const WideRgb color = albedo(surfaces_.parameters);
    const WideVec3 normal =
        select(dot(point.normal, packet.ray.direction) <= 0, surfaces_.normal, -surfaces_.normal);
    for (const int lane : first) {
      const Vec3d in_scene = in_lane(point.position, lane);
      const Vec3d position = frame_.scene->origin() +
                             (frame_.has_fine_rays ? in_scene : to_double(to_float(in_scene)));
      const float depth = depth_of(frame_, *packet.paths[lane], packet.distance[lane]);
      packet.result(lane).first_hit = {in_lane(color, lane), in_lane(normal, lane), depth,
                                       id_of(objects[lane]), to_float(position)};
    }
  }

  if (any(bouncing)) {
    const Vertices vertices(frame_, packet, bouncing, point, surfaces_,
                            unlinked_from(frame_.objects, objects), unblocked_by(frame_, objects));
    lacking = lacking || vertices.sample_lights(texturing_);
    vertices.sample_bsdfs(glowing);
  }
  for (const int lane : lacking) packet.landings[lane]->reads = texturing_.reads_of(lane);
}

}  // namespace ferry
