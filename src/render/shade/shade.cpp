#include "render/shade/shade.h"

#include "base/system/activity.h"
#include "render/shade/collisions.h"
#include "render/shade/cuts.h"
#include "render/shade/hit_details.h"
#include "render/shade/motion_vectors.h"
#include "render/shade/nested_glass.h"
#include "render/shade/networks.h"
#include "render/shade/panes.h"
#include "render/shade/shade_packets.h"
#include "render/shade/tangents.h"
#include "render/shade/vertices.h"
#include "render/shade/walks.h"

namespace ferry {
namespace {

WideRgb weighted_emission(const Frame& frame, const Packet& packet, const Emissions& emission) {
  const Floats weight = select(packet.competes(), mis_weight(packet.pdf, emission.pdf), 1);
  return packet.throughput * frame.colors(emission.radiance) *
         (weight * to_float(frame.shot.camera.exposure) * packet.unscattered);
}

Emissions side_by_side(const PerLane<Emission>& each) {
  return {gather(each, &Emission::radiance), gather(each, &Emission::pdf)};
}

// A path that competes with shadow rays cannot go on as one past an object that stops only it, or
// only them. So it is not shaded there.
void fork(const ObjectRules& rules, const PerLane<NameKey>& objects, Packet& packet) {
  if (!rules.has_forks()) return;
  for (const int lane : Mask(packet.live)) {
    const PathRay& path = *packet.paths[lane];
    if (!path.may_fork() ||
        rules.sees(path.sight(), objects[lane]) == rules.casts_shadows(objects[lane]))
      continue;
    packet.result(lane).forks = true;
    packet.live = packet.live && !Mask::of_bits(1U << lane);
  }
}

// Nor can it through a solid that absorbs only from it.
bool forks_within(const ObjectRules& rules, const PathRay& path) {
  return rules.has_forks() && path.may_fork() &&
         rules.solids().medium_within(path.solids, ObjectRules::kEveryObject) !=
             rules.solids().medium_within(path.solids, 0);
}

void find_strips(Mask lanes, const Surfaces& surfaces, TexturedSurfaces& textured) {
  for (const int lane : lanes) {
    const SurfaceParameters& surface = textured.parameters[lane];
    if (!(surface.transmission_weight > 0) || surface.thin_walled != 0) continue;
    if (!surfaces.is_strip(lane)) continue;
    textured.strips = textured.strips || Mask::of_bits(1U << lane);
  }
}

// A camera ray that ends on a holdout gives its pixel nothing, not even alpha or a medium's glow.
// A training holds nothing out, so that passes which matte each other have one light cache.
// Returns whether any lane is left. Only the lanes that have `stopped` can be caught.
bool drop_held_out(const Frame& frame, const PerLane<NameKey>& objects, Packet& packet,
                   Mask stopped = true) {
  const ObjectRules& rules = frame.objects;
  if (!rules.has_holdouts() || frame.shot.is_training) return any(packet.live);
  const Mask held = gather([&](int lane) {
    return packet.paths[lane]->is_held_out() && rules.is_holdout(objects[lane]);
  });
  if (frame.catches_shadows) {
    for (const int lane : packet.live&& held&& stopped)
      packet.result(lane).is_caught = rules.catches_shadows(objects[lane]);
  }
  packet.live = packet.live && !held;
  return any(packet.live);
}

// All that comes of a caught path is for the same sums as that path, and none of it for the beauty.
void hand_down_catch(Landing& landing) {
  const Caught caught = landing.path->caught;
  if (caught == Caught::kNo) return;
  Scatter& scatter = landing.scatter;
  scatter.first_hit.reset();
  scatter.light.caught = caught;
  for (Contribution& light : scatter.more_light) light.caught = caught;
  for (ShadowRay& shadow : scatter.shadows) shadow.caught = caught;
  if (scatter.next) scatter.next->caught = caught;
}

// Light sampling reads a sheet's textures at their finest, so a ray that competes with it must too.
// Otherwise one would find a pane where the other found rough glass, and both would take the light.
RayCones cones_of(const Frame& frame, const Packet& packet, const Surfaces& surfaces) {
  const ObjectFilter* filter = frame.objects.shadow_filter(0);
  const Mask sheets = gather([&](int lane) { return is_sheet(*surfaces.materials[lane], filter); });
  return {packet.ray.direction, select(packet.competes() && sheets, 0, packet.cone_width),
          !packet.competes()};
}

Words unblocked_by(const Frame& frame, const PerLane<NameKey>& objects) {
  if (!frame.has_unshaded_lights) return 0;
  return gather([&](int lane) { return frame.objects.unblocked(objects[lane]); });
}

// Of a ray from the camera, which starts at the near plane.
Interval visible_span(const Frame& frame, const PathRay& path) {
  if (!frame.camera.clips()) return {0, kInfinity};
  return frame.camera.visible_span(path.ray.direction, frame.time_for_camera(path.key));
}

// Of what a ray from the camera has hit.
float depth_of(const Frame& frame, const PathRay& path, float distance, bool is_planar) {
  const float along_ray = visible_span(frame, path).near + (path.behind + distance);
  if (!is_planar) return along_ray;
  return to_float(along_ray *
                  frame.camera.cosine_to_view(path.ray.direction, frame.time_for_camera(path.key)));
}

}  // namespace

void Shader::shade(std::span<RayEnd> ends, const Taker& take, KeptSurfaces* kept) {
  const ScopedActivity doing(Activity::kShading);
  kept_ = kept;
  samples_bsdfs_ = true;
  for (std::vector<uint32_t>& list : by_stage_) list.clear();
  meeting_.screen(ends);
  for (uint32_t i = 0; i < ends.size(); ++i)
    by_stage_[classify(ends[i], meeting_.may_meet_lights(i))].push_back(i);
  // Instances cost more, so they come together, but they need no packets of their own.
  by_stage_[kPrimitive].insert(by_stage_[kPrimitive].end(), by_stage_[kInstanced].begin(),
                               by_stage_[kInstanced].end());

  using Batch = std::span<Landing* const>;
  const auto run = [&](Stage stage, auto shade_batch) {
    land(ends, by_stage_[stage], take, shade_batch);
  };
  const auto run_by_kind = [&](Stage stage, auto shade_batch) {
    Primitives::by_kind(
        std::span(by_stage_[stage]), [&](uint32_t i) { return ends[i].hit.primitive_kind; },
        [&]<typename>(std::span<uint32_t> own) { land(ends, own, take, shade_batch); });
  };
  run_by_kind(kPrimitive, [this](Batch batch) {
    in_packets<SurfaceHits>(batch, VertexKind::kSurface, [this](SurfaceHits& hits) {
      through_media(hits.packet, [&] { shade_primitives(hits); });
    });
  });
  run_by_kind(kRetraced, [this](Batch batch) {
    in_packets<SurfaceHits>(batch, VertexKind::kSurface,
                            [this](const SurfaceHits& hits) { dim_shadows(hits); });
  });
  run(kFreeStep, [this](Batch batch) { shade_free_steps(batch); });
  run(kFreeReturn, [this](Batch batch) { shade_free_returns(batch); });
  run_by_kind(kStoppedStep, [this](Batch batch) { shade_stopped_steps(batch); });
  run(kCollision, [this](Batch batch) {
    in_packets<Hits>(batch, VertexKind::kCollision, [this](Hits& hits) {
      through_media(hits.packet, [&] { shade_collisions(hits.packet, hits.primitives); });
    });
  });
  run(kShotLight, [this](Batch batch) {
    in_batches(batch, kLaneCount, [this](Batch some) {
      Packet packet(frame_, some);
      through_media(packet, [&] { shade_shot_lights(packet); });
    });
  });
  run(kSky, [this](Batch batch) {
    in_batches(batch, kLaneCount, [this](Batch some) {
      Packet packet(frame_, some);
      through_media(packet, [&] { shade_sky(packet); });
    });
  });
  run(kFork, [](Batch batch) {
    for (Landing* landing : batch) landing->scatter.forks = true;
  });
  run(kPastPanes, [this](Batch batch) {
    for (Landing* landing : batch)
      landing->scatter.add_light(light_of_retraced(frame_, *landing->path));
  });
}

// Makes landings of the ends at those places, a batch at a time.
void Shader::land(std::span<const RayEnd> ends, std::span<const uint32_t> places, const Taker& take,
                  const std::function<void(std::span<Landing* const>)>& shade_batch) {
  in_batches(places, kLandingsAtOnce, [&](std::span<const uint32_t> some) {
    std::array<Landing*, kLandingsAtOnce> batch;
    landings_.clear();
    if (kept_ != nullptr) kept_->clear();
    for (size_t i = 0; i < some.size(); ++i)
      batch[i] = &landings_.emplace_back(ends[some[i]], some[i]);
    shade_batch({batch.data(), some.size()});
    if (frame_.shot.is_training) std::ranges::for_each(landings_, drop_light_before_cut);
    if (frame_.catches_shadows) std::ranges::for_each(landings_, hand_down_catch);
    take({landings_.data(), landings_.size()});
  });
}

inline Shader::Stage Shader::classify(RayEnd& end, bool meets_a_light) const {
  const PathRay& path = *end.path;
  Hit& hit = end.hit;
  if (forks_within(frame_.objects, path)) return kFork;
  if (path.role == PathRay::Role::kWalk) {
    if (hit.is_primitive()) return kStoppedStep;
    return path.walk.leg == WalkState::Leg::kReturn ? kFreeReturn : kFreeStep;
  }
  if (path.role == PathRay::Role::kRetrace)
    return hit.is_primitive() && hit.distance < path.retrace.distance ? kRetraced : kPastPanes;
  if (meets_a_light) meeting_.meet_shot_lights(end);
  if (frame_.camera.clips() && path.bounce == 0) {
    const Interval span = visible_span(frame_, path);
    if (path.behind + hit.distance > span.far - span.near) hit = {};
  }
  if (is_collision(hit)) return kCollision;
  if (hit.is_primitive()) return hit.placement == Hit::Placement::kDirect ? kPrimitive : kInstanced;
  if (hit.is_shot_light()) return kShotLight;
  // If the landing has to wait for a page, this keeps its ray from being cast again.
  hit.kind = Hit::Kind::kSky;
  return kSky;
}

void Shader::shade_sky(const Packet& packet) {
  PerLane<Ray> rays;
  for (int lane = 0; lane < kLaneCount; ++lane) rays[lane] = packet.paths[lane]->from_last_vertex();
  const Receivers from =
      PathRay::receiver_at(WideRay{gather(rays, &Ray::origin), {}, gather(rays, &Ray::excess)},
                           gather(packet.paths, &PathRay::receiver_normal),
                           gather([&](int lane) { return packet.paths[lane]->unlinked; }),
                           packet.times_for_lights(frame_));
  const Mask shown = frame_.shot.transparent_sky ? packet.live && 0 < packet.bounce : packet.live;
  const auto see = [&, this](const Emissions& seen, const LightTraits& traits) {
    const WideRgb light = weighted_emission(frame_, packet, seen);
    for (const int lane : shown && !is_black(light)) {
      if (!frame_.objects.is_counted(traits, packet.paths[lane]->counted_lights))
        add_emission(packet, lane, in_lane(light, lane), traits);
    }
  };
  frame_.lights.look_at_sky(packet.bounce == 0, packet.live && packet.competes(), from,
                            packet.ray.direction, see);
}

void Shader::shade_shot_lights(Packet& packet) {
  static const NameKey kLights = name_key(kNameOfShotLights);
  PerLane<NameKey> objects;
  objects.fill(kLights);
  if (!drop_held_out(frame_, objects, packet)) return;
  PerLane<SurfacePoint> points;
  PerLane<Emission> emissions;
  for (const int lane : packet.live) {
    const Landing& landing = *packet.landings[lane];
    const AreaLightSurface light = meeting_.on_shot_light(landing, lane);
    points[lane] = light.point;
    emissions[lane] = light.emission;
    surfaces_.parameters[lane] = {.base_color = frame_.colors(light.reflectance)};
    if (landing.hit.kind == Hit::Kind::kClearLight) surfaces_.parameters[lane] = kNoGlass;
  }
  surfaces_.normal = gather(points, &SurfacePoint::normal);
  surfaces_.bulge = 0;
  surfaces_.panes = surfaces_.strips = surfaces_.bumped = surfaces_.smoothly_coated = false;
  surfaces_.solids = {};
  surfaces_.extras.reset();
  scatter(packet, meeting_.lacking(),
          {gather(points, &SurfacePoint::position), surfaces_.normal,
           gather(points, &SurfacePoint::clearance)},
          side_by_side(emissions), objects);
  if (frame_.shot.aovs.has_motion()) add_motion_vectors_of_lights(frame_, packet);
  if (frame_.details.any) add_hit_details_of_lights(packet);
}

// Fills in `primitives_`. The spare lanes of the last packet repeat its first.
void Shader::find_primitives(std::span<Landing* const> batch) {
  source_.release_geometry();
  const std::span packets(primitives_.data(), divide_up<size_t>(batch.size(), kLaneCount));
  for (size_t i = 0; i < batch.size(); ++i) {
    std::construct_at(&packets[i / kLaneCount][i % kLaneCount], source_.geometry_of(batch[i]->hit),
                      batch[i]->hit);
  }
  for (size_t i = 0; i < batch.size(); ++i)
    packets[i / kLaneCount][i % kLaneCount].traits = traits_of(frame_, *batch[i]->path);
  for (size_t i = batch.size(); i % kLaneCount != 0; ++i)
    packets.back()[i % kLaneCount] = packets.back()[0];
  prefetch_surfaces(packets);
}

Texturing::Request Shader::request_texels(const Packet& packet, const Surfaces& surfaces) {
  return texturing_.request(packet.live, surfaces, cones_of(frame_, packet, surfaces));
}

// Fills in `surfaces_`, and returns the lanes that lacked a texture page.
Mask Shader::apply_materials(const Packet& packet, const Surfaces& surfaces,
                             Texturing::Request texels) {
  Mask lacking = texturing_.apply(texels, packet.live, surfaces, surfaces_);
  if (const Mask lanes = packet.live && with_networks(surfaces); any(lanes)) {
    const RayCones cones = cones_of(frame_, packet, surfaces);
    lacking =
        lacking || apply_networks(lanes, {frame_, surfaces, packet, cones}, texturing_, surfaces_);
  }
  if (!frame_.materials.empty()) {
    for (const int lane : packet.live)
      frame_.materials.apply(surfaces.materials[lane]->name, surfaces_.parameters[lane]);
  }
  if (surfaces.fibres || surfaces.has_extras) find_strips(packet.live, surfaces, surfaces_);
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
  find_fibres(surfaces, surfaces_);
}

// Nothing opaque is in the way of a retraced shadow ray. It can still land on something that is no
// sheet, such as its own light, since each pane moves it a little. That dims nothing.
void Shader::dim_shadows(const SurfaceHits& hits) {
  const Packet& packet = hits.packet;
  const Surfaces& surfaces = hits.surfaces;
  texturing_.begin_packet();
  const Mask lacking = apply_materials(packet, surfaces, hits.texels);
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

void Shader::shade_primitives(SurfaceHits& hits) {
  Packet& packet = hits.packet;
  const Surfaces& surfaces = hits.surfaces;
  const PerLane<HitPrimitive>& primitives = hits.primitives;
  fork(frame_.objects, surfaces.objects, packet);
  if (!drop_held_out(frame_, surfaces.objects, packet)) return;
  Mask lacking = apply_materials(packet, surfaces, hits.texels);
  if (const Mask hair = surfaces_.extras ? is_hair(*surfaces_.extras) : false; any(hair))
    packet.make_minor(frame_, hair, VertexKind::kFibre);
  if (frame_.shot.regularize) regularize(frame_, packet, surfaces_);
  nest_solids(frame_, packet, lacking, surfaces, surfaces_);

  const Floats facing = -dot(packet.ray.direction, surfaces.point.normal);
  PerLane<Emission> emissions;
  const Mask glowing = !is_black(gather(surfaces_.parameters, &SurfaceParameters::emission));
  for (const int lane : packet.live&& glowing) {
    const SurfaceParameters& parameters = surfaces_.parameters[lane];
    if (!(facing[lane] > 0) && parameters.emits_both_sides == 0) continue;
    const Hit& hit = packet.landings[lane]->hit;
    emissions[lane] = seen_glow(frame_, *packet.paths[lane], hit.distance,
                                {hit.id, surfaces.objects[lane], parameters.emission});
  }
  SurfacePoints point = surfaces.point;
  meeting_.on_primitives(packet, primitives, surfaces_.parameters, point);
  scatter(packet, lacking || meeting_.lacking(), point, side_by_side(emissions), surfaces.objects,
          &surfaces);
  if (frame_.shot.aovs.has_motion()) add_motion_vectors(frame_, packet, primitives);
  if (frame_.details.any) add_hit_details(frame_, packet, primitives, &surfaces_);
  if (kept_ == nullptr) return;
  // What follows these depends on the light cache.
  const Mask cut = gather(
      [&](int lane) { return packet.result(lane).is_cut || packet.result(lane).passes_cut; });
  kept_->add(packet, packet.live && !glowing && !meeting_.met() && !cut,
             {point, surfaces_, surfaces.objects},
             frame_.objects.has_light_links() || frame_.has_unshaded_lights);
}

void Shader::shade_collisions(Packet& packet, const PerLane<HitPrimitive>& bricks) {
  const Collisions collisions(frame_, packet, bricks);
  fork(frame_.objects, collisions.objects, packet);
  const Mask stopped = packet.live && !collisions.go_on();
  const Mask met = packet.live;
  drop_held_out(frame_, collisions.objects, packet, stopped);
  for (const int lane : stopped && !packet.live) packet.result(lane).next.reset();

  // No light sampling finds a glow, so it is the path's alone, and none of its fork's.
  if (const Mask glowing = packet.live && !is_black(collisions.emission); any(glowing)) {
    const BakedGlows& baked = frame_.lights.baked();
    const WideRgb glow = gather([&](int lane) {
      return baked.emission(in_lane(collisions.emission, lane), collisions.objects[lane]);
    });
    const WideRgb light = weighted_emission(frame_, packet, {glow});
    for (const int lane : glowing) {
      if (packet.paths[lane]->role == PathRay::Role::kPath)
        add_emission(packet, lane, in_lane(light, lane), baked.traits(collisions.objects[lane]));
    }
  }
  for (const int lane : stopped&& packet.live&& packet.bounce == 0) {
    const float stopping = max(max_component(in_lane(collisions.extinction, lane)), 0x1p-60f);
    add_first_hit(*packet.landings[lane], in_lane(collisions.position, lane),
                  in_lane(collisions.scattering, lane) / stopping,
                  -in_lane(packet.ray.direction, lane), collisions.objects[lane]);
  }
  if (frame_.shot.aovs.has_motion()) add_motion_vectors(frame_, packet, bricks);
  if (frame_.details.any) add_hit_details(frame_, packet, bricks, nullptr);
  const Mask shown = packet.live;
  if (frame_.cells) {
    const Cuts cuts(frame_, packet);
    const Mask cut = cuts.at_collisions(collisions, unlinked_from(collisions.objects));
    const Mask ended = frame_.shot.is_training ? false : cut;
    for (const int lane : ended) packet.result(lane).next.reset();
    cuts.go_past(cut);
    packet.live = shown && !ended;
  }
  for (const int lane : collisions.sample_lights(texturing_))
    packet.landings[lane]->reads = texturing_.reads_of(lane);
  packet.live = shown || (met && !stopped);  // A holdout that is crossed leaves the fog.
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
    return static_cast<float>(max(path.panes - path.charged_panes, 0) + 2);
  });
  const Floats u = packet.sampler(frame_).draw(packet.numbers(kBsdfNumbers))[0];
  const Mask stays = torn && u * odds < 1;
  vertices.cross_panes(sheets && !stays, select(torn, odds / (odds - 1), Floats(1)));
  return select(torn, select(stays, odds, Floats(0)), Floats(1));
}

void Shader::add_emission(const Packet& packet, int lane, Rgb light,
                          const LightTraits& traits) const {
  Landing& landing = *packet.landings[lane];
  const PathRay& path = *landing.path;
  const auto add = [&](float factor, PathStates states) {
    if (!traits.is_of_the_shot) states.end_in_glow();
    landing.scatter.add_light({light * factor, traits.group, states, path.caught,
                               frame_.clamp.mark(path.key.sample, path.scatterings() >= 2)});
  };
  add(traits.factor_along(path.kind()), path.states);
  if (path.specular_share == 0) return;
  add(traits.specular_surplus() * static_cast<float>(path.specular_share) / 255,
      path.scatterings() == 1 ? path.states.without_diffuse() : path.states);
}

// For a landing of a ray from the camera.
void Shader::add_first_hit(Landing& landing, Vec3d in_scene, Rgb albedo, Vec3f normal,
                           NameKey object) const {
  if (frame_.shot.is_training) return;
  const Vec3d position =
      frame_.scene->origin() + (frame_.has_fine_rays ? in_scene : to_double(to_float(in_scene)));
  const auto depth = [&](bool is_planar) {
    return depth_of(frame_, *landing.path, landing.hit.distance, is_planar);
  };
  landing.scatter.first_hit = {albedo, normal, depth(frame_.shot.planar_depth), id_of(object),
                               to_float(position)};
  if (frame_.shot.aovs.deep) landing.scatter.first_hit->view_depth = depth(true);
}

void Shader::scatter(const Packet& packet, Mask lacking, const SurfacePoints& point,
                     const Emissions& emission, const PerLane<NameKey>& objects,
                     const Surfaces* hit) {
  const Mask emits = packet.live && !is_black(emission.radiance);
  Mask glowing = emits;
  for (const auto& twin : meeting_.twins()) glowing = glowing || Mask::of_bits(1U << twin.lane);
  const Mask bouncing = packet.live && !lacking && packet.may_scatter;
  const Mask last = packet.live && !lacking && !bouncing;
  const Floats glow = any(last) ? cross_last_panes(packet, last, glowing, point) : 1;
  if (const Mask emitting = emits && glow > 0; any(emitting)) {
    const WideRgb light = weighted_emission(frame_, packet, emission) * glow;
    for (const int lane : emitting)
      add_emission(packet, lane, in_lane(light, lane),
                   meeting_.traits_of(packet.landings[lane]->hit, objects[lane]));
  }
  for (const auto& [lane, seen, traits] : meeting_.twins()) {
    const WideRgb light = weighted_emission(frame_, packet, {widen(seen.radiance), seen.pdf});
    if (glow[lane] > 0) add_emission(packet, lane, in_lane(light * glow, lane), traits);
  }
  if (const Mask first = packet.live && packet.bounce == 0; any(first)) {
    const WideRgb color = albedo(surfaces_.parameters, surfaces_.extras);
    const WideVec3 normal =
        select(dot(point.normal, packet.ray.direction) <= 0, surfaces_.normal, -surfaces_.normal);
    for (const int lane : first) {
      add_first_hit(*packet.landings[lane], in_lane(point.position, lane), in_lane(color, lane),
                    in_lane(normal, lane), objects[lane]);
    }
  }

  if (any(bouncing)) lacking = lacking || bounce(packet, bouncing, point, objects, glowing, hit);
  for (const int lane : lacking) packet.landings[lane]->reads = texturing_.reads_of(lane);
}

Words Shader::unlinked_from(const PerLane<NameKey>& objects) const {
  if (!frame_.objects.has_light_links()) return 0;
  return gather([&](int lane) { return frame_.objects.unlinked(objects[lane]); });
}

// Casts the shadow rays and the next rays from `surfaces_`. Returns the lanes that lacked a page.
Mask Shader::bounce(const Packet& packet, Mask lanes, const SurfacePoints& point,
                    const PerLane<NameKey>& objects, Mask glowing, const Surfaces* hit) {
  const Words unlinked = unlinked_from(objects);
  const auto cast_rays = [&](Mask from, const LearnedOdds* odds) {
    const Vertices vertices(frame_, packet, from, point, surfaces_, unlinked,
                            unblocked_by(frame_, objects));
    const Mask lacking = vertices.sample_lights(texturing_, odds);
    if (!samples_bsdfs_) return lacking;
    if (const Mask entering = vertices.sample_bsdfs(glowing); any(entering)) {
      FERRY_ASSERT(hit != nullptr);
      Walks::begin(frame_, packet, entering, {point, *surfaces_.extras, *hit});
    }
    return lacking;
  };
  if (!frame_.cells) return cast_rays(lanes, nullptr);

  const Cuts cuts(frame_, packet);
  const Mask cut = cuts.at_surfaces(lanes, point, surfaces_, unlinked);
  if (frame_.shot.is_training) {
    const Mask probes = cuts.probes(lanes && !cut, point, surfaces_, unlinked);
    const Mask lacking = cast_rays(lanes, nullptr);
    cuts.go_past(cut);
    for (const int lane : probes) packet.result(lane).next.reset();
    return lacking;
  }
  if (!any(lanes && !cut)) return false;
  const LearnedOdds odds = cuts.odds_at(lanes && !cut, point, unlinked);
  return cast_rays(lanes && !cut, any(odds.lanes) ? &odds : nullptr);
}

}  // namespace ferry
