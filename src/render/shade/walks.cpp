#include "render/shade/walks.h"

namespace ferry {
namespace {

constexpr float kAnisotropyUnit = 0x1p-15f;
// A walk that promises less than this plays roulette.
constexpr float kLeastPromise = 0.2f;
// A walk starts a clearance deep, which must be little beside its steps.
constexpr float kClearancesInAPath = 128;

using ShortRgb = std::array<ShortFloat, 3>;

ShortRgb shortened(Rgb c) { return {ShortFloat(c.r), ShortFloat(c.g), ShortFloat(c.b)}; }
Rgb value_of(const ShortRgb& c) { return {c[0].value(), c[1].value(), c[2].value()}; }

WideRgb mean_free_paths(const WalkStarts& starts) {
  const WideRgb stated = saturate(gather(starts.extras, &SurfaceExtras::subsurface_radius_scale)) *
                         clamp(gather(starts.extras, &SurfaceExtras::subsurface_radius), 0, 1e6f);
  const Floats least =
      max(max(kClearancesInAPath * starts.point.least_clearance, max_component(stated) * 0x1p-10f),
          1e-12f);
  return {max(stated.r, least), max(stated.g, least), max(stated.b, least)};
}

// What has faded beside the other channels must not become subnormal, which is slow.
WideRgb without_traces(const WideRgb& c) {
  const auto kept = [](Floats channel) { return select(channel > 0x1p-24f, channel, 0); };
  return {kept(c.r), kept(c.g), kept(c.b)};
}

// The back of a cut-out is seen from within the body, by a ray that has passed its front.
uint8_t marks_of(const HitPrimitive& entry, bool is_strip, bool by_the_back) {
  const bool is_opaque = entry.surface().cut_out == RegionSurface::kOpaque;
  uint8_t marks = 0;
  if (by_the_back) marks |= WalkState::kInsideOut;
  if (is_strip || (by_the_back && !is_opaque)) marks |= WalkState::kAlone;
  if (is_opaque) marks |= WalkState::kInOpaqueBody;
  return marks;
}

// Begins the next ray of a walk, unless `path` is that ray already.
PathRay& next_ray(Landing& landing, const PathRay& path) {
  return landing.scatter.next ? *landing.scatter.next : landing.scatter.next.emplace(path);
}

}  // namespace

void Walks::begin(const Frame& frame, const Packet& packet, Mask lanes, const WalkStarts& starts) {
  const WideRgb free_paths = mean_free_paths(starts);
  const SubsurfaceMedium medium = SubsurfaceMedium::that_reflects(
      gather(starts.extras, &SurfaceExtras::subsurface_color), free_paths,
      gather(starts.extras, &SurfaceExtras::subsurface_anisotropy));
  const Mask by_the_back = dot(packet.ray.direction, starts.point.normal) > 0;
  const WideVec3 outward = select(by_the_back, -starts.point.normal, starts.point.normal);
  const Words packed_outward = Octahedral<16>::encode(outward);
  SurfacePoints entry = starts.point;
  const Floats shortest = min(min(free_paths.r, free_paths.g), free_paths.b);
  entry.clearance = min(entry.clearance, shortest / kClearancesInAPath);
  const WideRay start = entry.spawn(-outward, true);
  PerLane<const PathRay*> paths;
  paths.fill(&*packet.result(*lanes.begin()).next);
  for (const int lane : lanes) {
    PathRay& next = *packet.result(lane).next;
    paths[lane] = &next;
    next.role = PathRay::Role::kWalk;
    next.ray.origin = in_lane(start.origin, lane);
    next.ray.excess = in_lane(start.excess, lane);
    next.walk = {.start = next.ray.origin,
                 .start_excess = next.ray.excess,
                 .outward = packed_outward[lane],
                 .body = starts.surfaces.body(lane),
                 .extinction = shortened(in_lane(medium.extinction, lane)),
                 .absorbed = shortened(in_lane(medium.absorbed, lane)),
                 .anisotropy = static_cast<int16_t>(medium.anisotropy[lane] / kAnisotropyUnit),
                 .enclosures = 1,
                 .marks = marks_of(starts.surfaces.hits[lane], starts.surfaces.is_strip(lane),
                                   by_the_back[lane])};
  }
  const Walks walks(frame, packet.landings, paths);
  walks.step_on(lanes, walks.ray_, WideRgb::gray(1), false);
}

[[gnu::flatten]] Walks::Walks(const Frame& frame, const PerLane<Landing*>& landings,
                              const PerLane<const PathRay*>& paths)
    : frame_(frame),
      landings_(landings),
      paths_(paths),
      ray_{gather([&](int lane) { return paths[lane]->ray.origin; }),
           gather([&](int lane) { return paths[lane]->ray.direction; }),
           gather([&](int lane) { return paths[lane]->ray.excess; })},
      way_out_{each(&WalkState::start), Octahedral<16>::decode(each(&WalkState::outward)),
               each(&WalkState::start_excess)},
      medium_{gather([&](int lane) { return value_of(paths[lane]->walk.extinction); }),
              gather([&](int lane) { return value_of(paths[lane]->walk.absorbed); }),
              gather([&](int lane) { return static_cast<float>(paths[lane]->walk.anisotropy); }) *
                  kAnisotropyUnit},
      step_(each(&WalkState::step)),
      length_(each(&WalkState::length)) {}

Floats Walks::height_of(const WideRay& ray) const {
  return dot(ray.origin - way_out_.origin - (ray.excess - way_out_.excess), way_out_.direction);
}

Floats Walks::distance_to_plane() const {
  return clamp(-height_of(ray_) / dot(ray_.direction, way_out_.direction), 0, length_);
}

WideRgb Walks::weight_at(Floats distance, Mask collides) const {
  const WideRgb weight = each(&WalkState::weight);
  const Mask turned =
      gather([&](int lane) { return paths_[lane]->walk.leg == WalkState::Leg::kScattered; });
  const WalkStep step(medium_.at_step(step_), weight, way_out_.direction, height_of(ray_), turned);
  return without_traces(weight * step.weigh(ray_.direction, distance, collides));
}

WideRay Walks::at_collisions() const {
  return ray_from(ray_.start() + to_double(ray_.direction) * to_double(length_), ray_.direction,
                  true);
}

void Walks::step_on(Mask lanes, const WideRay& from, const WideRgb& weight, Mask turns) const {
  lanes = lanes && is_finite(weight) && !is_black(weight);
  const Mask may_go_on =
      step_ < WalkState::kMostSteps && max_component(abs(from.origin)) < kMaxCoordinate;
  turn_back(lanes && !may_go_on, weight);

  const Floats height = height_of(from);
  const WalkStep step(medium_.at_step(step_ + 1), weight, way_out_.direction, height, turns);
  std::array<Floats, 4> u = sampler_of(frame_, paths_)
                                .draw(numbers_at(gather(paths_, &PathRay::bounce), kWalkNumbers) +
                                      (step_ << kBitsOfAPathsNumbers));
  const Floats survival = min(1, step.promise() / kLeastPromise);
  u[2] = u[2] / survival;
  const auto [direction, length] = step.sample(from.direction, u);
  const WideRgb carried = weight / survival;
  const WideRay rays{from.origin, direction, from.excess};
  const Mask rises = height <= 0 && height + length * dot(direction, way_out_.direction) > 0;
  for (const int lane : lanes&& may_go_on&& u[2] < 1 && isfinite(length)) {
    PathRay& next = next_ray(*landings_[lane], *paths_[lane]);
    copy_lane(rays, lane, next.ray);
    WalkState& walk = next.walk;
    walk.weight = in_lane(carried, lane);
    walk.length = length[lane];
    ++walk.step;
    walk.leg = turns[lane] ? WalkState::Leg::kScattered : WalkState::Leg::kStraight;
    walk.looks_beyond = static_cast<uint8_t>(rises[lane]);
  }
}

void Walks::turn_back(Mask lanes, const WideRgb& weight) const {
  for (const int lane : lanes) {
    PathRay& next = next_ray(*landings_[lane], *paths_[lane]);
    next.ray = in_lane(way_out_, lane);
    WalkState& walk = next.walk;
    walk.weight = in_lane(weight, lane);
    walk.length = 1 / max_component(value_of(walk.extinction));
    walk.leg = WalkState::Leg::kReturn;
    walk.looks_beyond = 0;
  }
}

}  // namespace ferry
