#include "shading/lights/area_lights.h"

#include <algorithm>

#include "base/bytes.h"
#include "geometry/overlap.h"
#include "shading/lights/triangle_hit.h"

namespace ferry {
namespace {

// What the light tree divides an emitter's intensity by, given the centre and extent of its box.
double assumed_squared_distance(Vec3f center, Vec3f half_extent) {
  const double radius = length(to_double(half_extent));
  const double gap = length(to_double(max(Vec3f{}, abs(center) - half_extent)));
  return max(radius * kLeastGapToBox, gap) * (length(to_double(center)) + radius);
}

bool is_sampled_by(const BeamLobe& lobe, const auto& shape, Vec3f eye) {
  return lobe.solid_angle() < shape.solid_angle(eye);
}

}  // namespace

template <typename Use>
auto AreaLights::with_shape(uint32_t emitter, Use use) const {
  if (emitter < spheres_.size()) return use(spheres_[emitter]);
  const size_t flat = emitter - spheres_.size();
  if (flat < disks_.size()) return use(disks_[flat]);
  return use(triangles_[flat - disks_.size()]);
}

[[gnu::flatten]] std::optional<float> AreaLights::distance_to(uint32_t emitter, const Ray& ray,
                                                              const SlabRay& slab, float limit,
                                                              float time) const {
  if (course_of(emitter) != nullptr) [[unlikely]]
    return intersect_moving(ray, emitter, time);
  if (emitter >= first_triangle()) {
    return hit_emitter(triangles_[emitter - first_triangle()].corners, ray.about(anchor(emitter)),
                       slab, limit);
  }
  return with_shape(emitter, [&](auto& shape) -> std::optional<float> {
    // A shadow ray ends inside the tree's rounded box of its light, but mostly outside this one.
    const Interval inside = slab.cross(about_zero(shape.box(), anchor(emitter)));
    if (inside.empty() || inside.near > limit) return std::nullopt;
    return shape.intersect(ray.about(anchor(emitter)));
  });
}

// Calls `visit(hit)`, which returns a Walk, for at least every hit up to `limit`.
template <typename Visit>
Walk AreaLights::visit_hits(const Ray& ray, float time, const float& limit, Visit visit) const {
  if (bvh_.nodes.empty()) return Walk::kContinue;
  const SlabRay slab(ray);
  return walk_bvh(bvh_.nodes, slab, limit, [&](uint32_t place, uint32_t /*count*/) {
    const uint32_t emitter = bvh_.order[place];
    const std::optional<float> distance = distance_to(emitter, ray, slab, limit, time);
    return distance ? visit(AreaLightHit{*distance, emitter, time}) : Walk::kContinue;
  });
}

AreaLights::AreaLights(std::span<const Light> lights, const LightControls& controls,
                       const BakedGlows& glows, Vec3d scene_origin, AnchorGrid grid,
                       LightFiles& files, const LightImageLoader& load) {
  std::vector<std::pair<const AreaLight*, const Light*>> by_shape;
  for (const Light& light : lights) {
    const auto* area = std::get_if<AreaLight>(&light.source);
    if (area != nullptr && !controls.visibility_of(light).is_hidden)
      by_shape.emplace_back(area, &light);
  }
  std::ranges::stable_sort(by_shape, {}, [](const auto& one) { return one.first->shape.index(); });

  add_balls(lights, controls, scene_origin, grid);
  for (const auto& [area, light] : by_shape) {
    Finish finish{controls.color(area->radiance, *light), area->reflectance, area->two_sided,
                  controls.traits(*light), grid.anchor_of(place_of(*light) - scene_origin)};
    finish.object = object_under(*light);
    if (finish.object != 0) {
      const Rgb of_group = controls.factor_of(LightGroups::name_of(*light));
      finish.radiance =
          controls.color(area->radiance, *light, glows.factor_on(finish.object, of_group));
      finish.traits.group = glows.group_on(finish.object, finish.traits.group);
    }
    const Vec3d origin = scene_origin + to_double(finish.anchor);
    finish.first_emitter = size();
    add_courses(*light, controls, scene_origin, finish);
    std::optional<AreaLight> enlarged;
    if (finish.is_seen_to_vary && changes_shape(*light))
      enlarged = LightCourse::at_rest(*area, courses_.back(), scene_origin);
    const AreaLight& at_rest = enlarged ? *enlarged : *area;
    if (AreaPattern::is_needed(*area)) {
      finish.pattern = static_cast<uint32_t>(patterns_.size());
      patterns_.emplace_back(at_rest, origin, files, load);
    }
    finishes_.push_back(finish);
    std::visit([&](const auto& shape) { add(shape, origin, margin_of_anchor(finish.anchor)); },
               at_rest.shape);
    finish_of_.resize(spheres_.size() + disks_.size() + triangles_.size(),
                      static_cast<uint32_t>(finishes_.size() - 1));
  }

  std::vector<Box> boxes(size());
  for (uint32_t i = 0; i < size(); ++i) {
    const Box box = with_shape(i, [](auto& shape) { return shape.box(); });
    const LightCourse* course = course_of(i);
    boxes[i] = about_zero(course != nullptr ? course->swept(box, anchor(i)) : box, anchor(i));
  }
  bvh_ = build_bvh(boxes, {.leaf_items = 1});
  [](auto&... vectors) { (vectors.shrink_to_fit(), ...); }(
      spheres_, disks_, triangles_, finishes_, finish_of_, patterns_, bvh_.nodes, bvh_.order);
}

void AreaLights::add_courses(const Light& light, const LightControls& controls, Vec3d scene_origin,
                             Finish& finish) {
  std::vector<LightCourse> courses = LightCourse::of_emitters(light, scene_origin);
  if (courses.empty()) return;
  finish.is_seen_to_vary = controls.sees_vary(light);
  finish.has_many_courses = courses.size() > 1;
  finish.course = courses_.emplace_back(std::move(courses)).data();
}

std::optional<LightPose> AreaLights::beam_of(uint32_t emitter, float time) const {
  const LightCourse* course = course_of(emitter);
  return course != nullptr ? course->beam_at(time) : std::nullopt;
}

// A ball's radiance is a mere one. Lights puts that of the lamp in its place.
void AreaLights::add_balls(std::span<const Light> lights, const LightControls& controls,
                           Vec3d scene_origin, AnchorGrid grid) {
  uint32_t lamps = 0;
  for (const Light& light : lights) {
    const auto* spot = std::get_if<SpotLight>(&light.source);
    if (spot != nullptr && spot->has_shown_ball() && !controls.visibility_of(light).is_hidden) {
      LightTraits traits = controls.traits(light);
      traits.visible_to_camera = traits.opaque = false;
      traits.is_only_mirrored = true;
      const Vec3f anchor = grid.anchor_of(spot->position - scene_origin);
      finish_of_.push_back(static_cast<uint32_t>(finishes_.size()));
      finishes_.push_back({Rgb::gray(1), {}, false, traits, anchor, lamps});
      add_courses(light, controls, scene_origin, finishes_.back());
      add(SphereShape{spot->position, spot->radius}, scene_origin + to_double(anchor),
          margin_of_anchor(anchor));
    }
    lamps += spot != nullptr || std::holds_alternative<PointLight>(light.source);
  }
}

void AreaLights::add(const SphereShape& sphere, Vec3d origin, float anchor_margin) {
  spheres_.push_back({sphere.center - origin, sphere.radius, anchor_margin});
}

void AreaLights::add(const DiskShape& disk, Vec3d origin, float anchor_margin) {
  disks_.push_back({disk.center - origin, to_float(normalize(disk.normal)),
                    static_cast<float>(disk.radius), anchor_margin});
}

void AreaLights::add(const RectangleShape& rectangle, Vec3d origin, float anchor_margin) {
  const uint32_t cells = rectangle.image.empty() ? 1 : kImageCells;
  const auto corner = [&](double u, double v) {
    return to_float(rectangle.center - origin + rectangle.edge_u * (u / cells - 0.5) +
                    rectangle.edge_v * (v / cells - 0.5));
  };
  for (uint32_t v = 0; v < cells; ++v) {
    for (uint32_t u = 0; u < cells; ++u) {
      triangles_.push_back({{corner(u, v), corner(u + 1, v), corner(u + 1, v + 1)}, anchor_margin});
      triangles_.push_back({{corner(u + 1, v + 1), corner(u, v + 1), corner(u, v)}, anchor_margin});
    }
  }
}

void AreaLights::add(const MeshShape& mesh, Vec3d origin, float anchor_margin) {
  const auto corner = [&](uint32_t i) { return to_float(mesh.positions[i] - origin); };
  for (const auto [a, b, c] : mesh.triangles) {
    triangles_.push_back({{corner(a), corner(b), corner(c)}, anchor_margin, mesh.slack});
  }
  finishes_.back().slack = mesh.slack;
  finishes_.back().is_faded = mesh.opacity < 1;
}

EmitterBounds AreaLights::bounds(uint32_t emitter) const {
  const Finish& finish = finishes_[finish_of_[emitter]];
  EmitterBounds bounds =
      with_shape(emitter, [&](auto& shape) { return shape.bounds(finish.two_sided); });
  bounds.intensity *= average(finish.radiance);
  if (finish.pattern == kNone) return bounds;
  return patterns_[finish.pattern].bounds(bounds, emitter - finish.first_emitter);
}

// An emitter that looks small is judged by its centre, and a large one by how much of the lobe it
// fills. Either may miss some light, so a share of the mean is kept.
float AreaLights::brightness_toward(uint32_t emitter, Vec3f point) const {
  constexpr int kProbes = 5;
  constexpr float kDoubtOfProbes = 1.0f / 16;
  const AreaPattern& pattern = patterns_[finishes_[finish_of_[emitter]].pattern];
  const BeamLobe& lobe = pattern.lobe();
  return with_shape(emitter, [&](auto& shape) {
    const Box box = shape.box();
    const Vec3f offset = (box.lower + box.upper) / 2.0f - point;
    const Vec3f half = (box.upper - box.lower) / 2.0f;
    const double assumed = shape.bounds(false).intensity / assumed_squared_distance(offset, half);
    if (!(lobe.solid_angle() < assumed)) {
      return judged_by_center(offset, length(half),
                              [&](Vec3f inward) { return pattern.relative_brightness(inward); });
    }
    float sum = kDoubtOfProbes * kProbes;
    for (int i = 0; i < kProbes; ++i) {
      const Vec3f direction = lobe.sample({0.6f, static_cast<float>(i) / kProbes});
      if (shape.intersect({point, direction})) sum += 1;
    }
    const float mean = sum / kProbes * max(pattern.relative_brightness(lobe.sample({})), 1.0f);
    return max(to_float(mean * lobe.solid_angle() / assumed), 0x1p-60f);
  });
}

LightSamples AreaLights::sample(Mask lanes, Words emitters, const Receivers& receivers,
                                WideVec2 u) const {
  const LightSamples plain = sample_shapes(lanes, emitters, receivers, u);
  if (patterns_.empty()) return plain;
  const Mask patterned =
      gather([&](int lane) { return lanes[lane] && has_pattern(emitters[lane]); });
  const auto sample_lane = [&](int lane) {
    return sample_pattern(
        emitters[lane], in_lane(receivers, lane).about(anchor(emitters[lane])), in_lane(u, lane),
        {in_lane(plain.direction, lane), plain.distance[lane], {}, plain.pdf[lane]});
  };
  return select(patterned, sample_each(patterned, sample_lane), plain);
}

std::optional<LightSample> AreaLights::sample_pattern(uint32_t emitter, const Receiver& receiver,
                                                      Vec2f u, LightSample plain) const {
  if (!(plain.pdf > 0)) return std::nullopt;
  const Finish& finish = finishes_[finish_of_[emitter]];
  const AreaPattern& pattern = patterns_[finish.pattern];
  return with_shape(emitter, [&](auto& shape) -> std::optional<LightSample> {
    const std::optional<LightPose> beam = beam_of(emitter, receiver.time);
    LightSample sample = plain;
    Vec3f in_beam = beam ? beam->at_rest(plain.direction) : plain.direction;
    if (is_sampled_by(pattern.lobe(), shape, receiver.position)) {
      in_beam = pattern.lobe().sample(u);
      const Ray ray{receiver.position, beam ? beam->in_world(in_beam) : in_beam};
      const std::optional<float> distance = shape.intersect(ray);
      if (!distance) return std::nullopt;
      sample = {
          ray.direction, shape.shadow_distance(ray, *distance), {}, pattern.lobe().pdf(in_beam)};
      if (beam) sample.pdf = beam->pdf_in_world(sample.pdf, ray.direction);
    }
    sample.radiance =
        pattern.radiance(finish.radiance, receiver.position, sample.direction, in_beam);
    return sample;
  });
}

LightSamples AreaLights::sample_shapes(Mask lanes, Words emitters, const Receivers& receivers,
                                       WideVec2 u) const {
  const Mask spheres = lanes && emitters < static_cast<uint32_t>(spheres_.size());
  const Mask disks = lanes && !spheres && emitters < first_triangle();
  const Mask triangles = lanes && !spheres && !disks;
  LightSamples samples =
      any(triangles) ? sample_triangles(triangles, emitters, receivers, u) : LightSamples{};
  if (any(spheres))
    samples = select(spheres, sample_spheres(spheres, emitters, receivers, u), samples);
  if (!any(disks)) return samples;
  const auto sample_lane = [&](int lane) {
    return sample_disk(emitters[lane], in_lane(receivers, lane).about(anchor(emitters[lane])),
                       in_lane(u, lane));
  };
  return select(disks, sample_each(disks, sample_lane), samples);
}

LightSamples AreaLights::sample_spheres(Mask lanes, Words emitters, const Receivers& receivers,
                                        WideVec2 u) const {
  emitters = select(lanes, emitters, 0);
  PerLane<const EmitterSphere*> spheres;
  PerLane<const Finish*> finishes;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    spheres[lane] = &spheres_[emitters[lane]];
    finishes[lane] = &finishes_[finish_of_[emitters[lane]]];
  }
  const auto points =
      EmitterSphere::sample(spheres, receivers.about(gather(finishes, &Finish::anchor)), u,
                            gather(finishes, &Finish::two_sided));
  return {points.direction, points.distance, gather(finishes, &Finish::radiance), points.pdf};
}

std::optional<LightSample> AreaLights::sample_disk(uint32_t emitter, const Receiver& receiver,
                                                   Vec2f u) const {
  const Finish& finish = finishes_[finish_of_[emitter]];
  const std::optional<ShapeSample> point =
      disks_[emitter - spheres_.size()].sample(receiver, u, finish.two_sided);
  if (!point) return std::nullopt;
  return LightSample{point->direction, point->distance, finish.radiance, point->pdf};
}

LightSamples AreaLights::sample_triangles(Mask lanes, Words emitters, const Receivers& receivers,
                                          WideVec2 u) const {
  emitters = select(lanes, emitters, first_triangle());
  PerLane<const Corners*> corners;
  PerLane<const Finish*> finishes;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    corners[lane] = &triangles_[emitters[lane] - first_triangle()].corners;
    finishes[lane] = &finishes_[finish_of_[emitters[lane]]];
  }
  const WideVec3 anchors = gather(finishes, &Finish::anchor);
  const auto points = EmitterTriangle::sample(
      lanes, corners, receivers.about(anchors), u, gather(finishes, &Finish::two_sided),
      gather(finishes, &Finish::slack), margin_of_anchor(anchors));
  return {points.direction, points.distance, gather(finishes, &Finish::radiance), points.pdf};
}

std::optional<float> AreaLights::intersect_moving(const Ray& ray, uint32_t emitter,
                                                  float time) const {
  const LightPose pose = course_of(emitter)->at(time);
  const Ray at_rest = pose.at_rest(ray).about(anchor(emitter));
  const std::optional<float> distance =
      with_shape(emitter, [&](auto& shape) { return shape.intersect(at_rest); });
  if (!distance) return std::nullopt;
  return *distance / pose.stretch(ray.direction);
}

std::optional<AreaLightHit> AreaLights::intersect(const Ray& ray, float limit, RayKind kind,
                                                  LinkMask unlinked, float time) const {
  AreaLightHit best{limit * kBeyondMargins, size()};
  visit_hits(ray, time, best.distance, [&](AreaLightHit hit) {
    const bool is_nearer =
        std::pair(hit.distance, hit.emitter) < std::pair(best.distance, best.emitter);
    if (is_nearer && traits(hit.emitter).stops(kind, unlinked) &&
        !(kind == RayKind::kCamera && is_faded_out(ray, hit, limit)))
      best = hit;
    return Walk::kContinue;
  });
  if (best.emitter == size() || best.distance == kInfinity || is_shaded(ray, best, limit))
    return std::nullopt;
  return best;
}

bool AreaLights::is_faded_out(const Ray& ray, const AreaLightHit& hit, float surface) const {
  return finishes_[finish_of_[hit.emitter]].is_faded &&
         surface - hit.distance > hit.distance - shadow_distance(ray, hit);
}

bool AreaLights::is_shaded(const Ray& ray, const AreaLightHit& hit, float blocker) const {
  return blocker < hit.distance && blocker < shadow_distance(ray, hit);
}

float AreaLights::shadow_distance(const Ray& ray, const AreaLightHit& hit) const {
  const auto at_rest = [&](const Ray& own, float distance) {
    return with_shape(hit.emitter, [&](auto& shape) {
      return shape.shadow_distance(own.about(anchor(hit.emitter)), distance);
    });
  };
  if (course_of(hit.emitter) == nullptr) return at_rest(ray, hit.distance);
  const LightPose pose = course_of(hit.emitter)->at(hit.time);
  const float stretch = pose.stretch(ray.direction);
  return at_rest(pose.at_rest(ray), hit.distance * stretch) / stretch;
}

std::vector<AreaLightHit> AreaLights::twins_of(const Ray& ray, const AreaLightHit& first) const {
  const auto shines = [&](const AreaLightHit& hit) {
    return !is_black(surface(receiver_at_start(ray), ray.direction, hit).emission.radiance);
  };
  std::vector<AreaLightHit> twins;
  visit_hits(ray, first.time, first.distance * kBeyondMargins, [&](AreaLightHit hit) {
    if (hit.emitter != first.emitter && !is_shaded(ray, hit, first.distance) && shines(hit))
      twins.push_back(hit);
    return Walk::kContinue;
  });
  // A ray along the edge between two triangles of one light meets both, and must count only one.
  const auto are_neighbours = [&](const AreaLightHit& a, const AreaLightHit& b) {
    if (finish_of_[a.emitter] != finish_of_[b.emitter]) return false;
    const auto corners = [&](auto& hit) {
      return triangles_[hit.emitter - first_triangle()].corners;
    };
    const ExactCorners own = exactly(corners(a));
    const LightCourse* course = course_of(a.emitter);
    const Ray at_rest = course != nullptr ? course->at(a.time).at_rest(ray) : ray;
    const Vec3d point =
        interpolate(own, barycentric_weights(at_rest.about(anchor(a.emitter)), corners(a)));
    return !covers(exactly(corners(b)), well_inside(own, point), doubled_area(own));
  };
  std::ranges::sort(twins, {}, &AreaLightHit::emitter);
  std::vector<AreaLightHit> counted;
  for (const AreaLightHit& twin : twins) {
    const auto is_beside = [&](const AreaLightHit& other) { return are_neighbours(other, twin); };
    if (!(is_beside(first) && shines(first)) && std::ranges::none_of(counted, is_beside))
      counted.push_back(twin);
  }
  return counted;
}

[[gnu::flatten]] bool AreaLights::occludes(const Ray& ray, float distance, float time) const {
  if (bvh_.nodes.empty()) return false;
  // Most shadow rays meet no light, and so must open every box. The order then saves nothing.
  const SlabRay slab(ray);
  std::array<BvhLink, (kMaxBvhDepth + 1) * BvhNode::kWidth> inner;
  inner[0] = {};
  for (int pending = 1; pending > 0;) {
    const BvhNode& node = bvh_.nodes[inner[--pending].index()];
    const CrossedChildren crossed = cross_children(node, slab, distance);
    const uint32_t are_inner = (Words(widen_bytes(node.count.data())) == 0).bits();
    pending += store_lanes(crossed.links, crossed.mask() & are_inner, &inner[pending]);
    for (const int lane : Bits(crossed.mask() & ~are_inner)) {
      const uint32_t emitter = bvh_.order[node.first_item + node.offset[lane]];
      const std::optional<float> hit = distance_to(emitter, ray, slab, distance, time);
      if (hit && *hit < distance && traits(emitter).blocks_light()) return true;
    }
  }
  return false;
}

AreaLightSurface AreaLights::surface(const Receiver& from, Vec3f direction,
                                     const AreaLightHit& hit) const {
  if (course_of(hit.emitter) == nullptr) return surface_at_rest(from, direction, hit);
  const LightPose pose = course_of(hit.emitter)->at(hit.time);
  AreaLightSurface surface =
      surface_at_rest(pose.at_rest(from), pose.at_rest(direction),
                      {hit.distance * pose.stretch(direction), hit.emitter, hit.time});
  surface.point = pose.in_world(surface.point);
  surface.emission.radiance = pose.in_world(surface.emission.radiance);
  surface.emission.pdf = pose.pdf_in_world(surface.emission.pdf, direction);
  return surface;
}

AreaLightSurface AreaLights::surface_at_rest(const Receiver& from, Vec3f direction,
                                             const AreaLightHit& hit) const {
  const Finish& finish = finishes_[finish_of_[hit.emitter]];
  const Receiver near = from.about(finish.anchor);
  return with_shape(hit.emitter, [&](auto& shape) {
    AreaLightSurface surface{shape.surface({near.position, direction}), finish.reflectance};
    if (finish.anchor != Vec3f{}) {
      surface.point.position += to_double(finish.anchor);
      surface.point.clearance += shape.anchor_margin * kFineness;
    }
    if (!finish.two_sided && !(dot(surface.point.normal, direction) < 0)) return surface;
    const float shape_pdf = shape.pdf(near, direction, hit.distance);
    // Within its slack lies its own surface, which it would otherwise light from just above.
    if (finish.slack > 0 && shape_pdf == 0) return surface;
    surface.emission = {finish.radiance, shape_pdf};
    if (finish.pattern == kNone) return surface;
    const AreaPattern& pattern = patterns_[finish.pattern];
    const std::optional<LightPose> beam = beam_of(hit.emitter, hit.time);
    const Vec3f in_beam = beam ? beam->at_rest(direction) : direction;
    surface.emission.radiance =
        pattern.radiance(finish.radiance, near.position, direction, in_beam);
    if (!is_sampled_by(pattern.lobe(), shape, near.position)) return surface;
    const float pdf = pattern.lobe().pdf(in_beam);
    surface.emission.pdf = beam ? beam->pdf_in_world(pdf, direction) : pdf;
    return surface;
  });
}

size_t AreaLights::resident_bytes() const {
  size_t bytes = allocated_bytes(spheres_, disks_, triangles_, finishes_, finish_of_, patterns_,
                                 courses_, bvh_.nodes, bvh_.order);
  for (const std::vector<LightCourse>& courses : courses_) {
    for (const LightCourse& course : courses) bytes += course.resident_bytes();
  }
  return bytes;
}

}  // namespace ferry
