#include "render/shade/cuts.h"

#include "shading/bsdf/bsdf.h"

namespace ferry {
namespace {

// A path has been diffused once the GGX alphas of its bounces add up to this, which a diffuse one
// passes.
constexpr float kLeastAlphas = 0.8f;
// A metal that is smoother than this is a mirror, and what it shows is traced.
constexpr float kLeastMetalRoughness = 0.35f;
// A surface that is both darker and smoother than these shows mostly its highlights.
constexpr float kDarkColor = 0.15f;
constexpr float kSmoothRoughness = 0.5f;
// What a black surface still reflects.
constexpr float kLeastColor = 0.04f;

// See `is_too_bright`.
constexpr float kMostContrast = 16;

// Odds need a hundred paths or more, so their cells are wide.
constexpr float kCubesAcrossOdds = 8;

// With `deep`, a path is cut once it has scattered at so many fibres, or collisions.
constexpr uint32_t kFibresBeforeCut = 3;
constexpr uint32_t kCollisionsBeforeCut = 8;

// Rounds down to a multiple of which any number can be taken from `whole`, and leave a float. A
// film's sums hold such multiples exactly too.
float exact_part_of(float whole, float part) {
  const float step = max(float_of_bits(bits_of(whole) >> 23 << 23) * 0x1p-23f, 0x1p-39f);
  return std::floor(part / step) * step;
}

Mask is_opaque_and_rough(const TexturedSurfaces& surfaces) {
  const auto of = [&](auto member) { return gather(surfaces.parameters, member); };
  return !(of(&SurfaceParameters::transmission_weight) > 0) &&
         (!(of(&SurfaceParameters::metalness) > 0.5f) ||
          of(&SurfaceParameters::roughness) > kLeastMetalRoughness);
}

// The cache knows only the whole scene. So neither path of a shadow catcher uses it, and their
// ratio is still exactly one wherever the two meet the same things.
Mask without_caught(const Frame& frame, const Packet& packet, Mask lanes) {
  if (!frame.catches_shadows) return lanes;
  return lanes && gather([&](int lane) { return packet.paths[lane]->caught == Caught::kNo; });
}

}  // namespace

Mask Cuts::at_surfaces(Mask lanes, const SurfacePoints& point, const TexturedSurfaces& surfaces,
                       Words unlinked) const {
  lanes = lanes && !gather(packet_.paths, &PathRay::is_past_cut);
  const Mask deep = deep_among(lanes && packet_.minor, &PathRay::fibres, kFibresBeforeCut);
  const float from_camera = ShortFloat(frame_.camera.pixel_spread()).value();
  const Floats alphas = (packet_.cone_spread - from_camera) / kSpreadPerRoughness;
  const Mask diffused = alphas > kLeastAlphas;
  lanes = lanes && !deep && (diffused || packet_.competes());
  if (any(lanes)) lanes = lanes && is_opaque_and_rough(surfaces);
  if (!any(lanes || deep)) return false;

  // A narrow lobe must go farther before it covers several cells.
  const Floats reach = packet_.distance / select(diffused, 1, max(1, packet_.pdf * kPi));
  const auto of = [&](auto member) { return gather(surfaces.parameters, member); };
  const WideRgb color = albedo(surfaces.parameters, surfaces.extras);
  const Mask glossy =
      packet_.minor || of(&SurfaceParameters::metalness) > 0.5f ||
      (max_component(color) < kDarkColor && of(&SurfaceParameters::roughness) < kSmoothRoughness);
  const WideVec3& direction = packet_.ray.direction;
  const WideVec3 facing = select(
      glossy, direction, select(dot(point.normal, direction) <= 0, point.normal, -point.normal));
  // A path that has spent bounces in glass or mirrors has fewer left, and so has cells of its own.
  const Mask late = gather([&](int lane) {
                      return static_cast<float>(packet_.paths[lane]->depth());
                    }) > alphas + 1.5f;
  PerLane<Site> sites;
  for (const int lane : lanes) {
    sites[lane] = far_site(reach[lane], in_lane(point.position, lane),
                           glossy[lane] ? CacheCell::Kind::kGlossy : CacheCell::Kind::kMatte,
                           in_lane(facing, lane), unlinked[lane]);
    sites[lane].cell = sites[lane].cell.for_paths(late[lane]);
  }
  for (const int lane : deep)
    sites[lane] = deep_site(lane, in_lane(point.position, lane), unlinked[lane]);
  return cut(lanes || deep, sites, color + WideRgb::gray(kLeastColor));
}

Mask Cuts::probes(Mask lanes, const SurfacePoints& point, const TexturedSurfaces& surfaces,
                  Words unlinked) const {
  lanes = lanes && !packet_.minor && gather([&](int lane) {
            const PathRay& path = *packet_.paths[lane];
            return path.scatterings() == 0 &&
                   (path.key.pixel.x + 2 * path.key.pixel.y) % CellLayout::kPathsForAProbe == 0;
          });
  if (!any(lanes)) return false;
  lanes = lanes && is_opaque_and_rough(surfaces);
  const Floats choice = packet_.sampler(frame_).draw(packet_.numbers(kLightNumbers))[2];
  PerLane<Site> sites;
  for (const int lane : lanes)
    sites[lane] = {
        cell_of_odds(lane, point, unlinked[lane]).with_bin(LightOdds::bin_of(choice[lane])), 1};
  return cut(lanes, sites,
             albedo(surfaces.parameters, surfaces.extras) + WideRgb::gray(kLeastColor));
}

LearnedOdds Cuts::odds_at(Mask lanes, const SurfacePoints& point, Words unlinked) const {
  LearnedOdds learned;
  uint32_t known = 0;
  for (const int lane : without_caught(frame_, packet_, lanes && !packet_.minor)) {
    if (const auto entry = frame_.light_cache->find(cell_of_odds(lane, point, unlinked[lane]))) {
      learned.odds[lane] = entry->odds();
      known |= 1U << lane;
    }
  }
  learned.lanes = Mask::of_bits(known);
  return learned;
}

CacheCell Cuts::cell_of_odds(int lane, const SurfacePoints& point, uint32_t unlinked) const {
  const Vec3d position = in_lane(point.position, lane);
  const Vec3f normal = in_lane(point.normal, lane);
  const bool is_in_front = dot(normal, packet_.paths[lane]->ray.direction) <= 0;
  return frame_.cells->cell_at(position, frame_.cells->side_at(position) * kCubesAcrossOdds,
                               CacheCell::Kind::kOdds, is_in_front ? normal : -normal, unlinked);
}

Mask Cuts::at_collisions(const Collisions& collisions, Words unlinked) const {
  const Mask lanes = deep_among(
      packet_.live && packet_.may_scatter && !gather(packet_.paths, &PathRay::is_past_cut),
      &PathRay::collisions, kCollisionsBeforeCut);
  if (!any(lanes)) return false;
  PerLane<Site> sites;
  for (const int lane : lanes)
    sites[lane] = deep_site(lane, in_lane(collisions.position, lane), unlinked[lane]);
  return cut(lanes, sites, collisions.scattering + collisions.clearness);
}

Mask Cuts::deep_among(Mask lanes, uint16_t PathRay::*vertices, uint32_t least) const {
  if (frame_.shot.light_cache != LightCacheMode::kDeep) return false;
  return lanes && gather([&](int lane) { return packet_.paths[lane]->*vertices >= least; });
}

// All of a pixel's paths come to the same few cells here, which would show as blocks. So each looks
// a random step away, and the pixel blends the cells about it.
Cuts::Site Cuts::deep_site(int lane, Vec3d position, uint32_t unlinked) const {
  const Vec3f direction = packet_.paths[lane]->ray.direction;
  const uint64_t bits = hash_of(bits_of(direction.x), bits_of(direction.y), bits_of(direction.z));
  const auto step = [&](int axis) {
    const uint64_t sum = (bits >> 20 * axis & 1023) + (bits >> (20 * axis + 10) & 1023);
    return static_cast<double>(sum) / 1023 - 1;
  };
  position += Vec3d{step(0), step(1), step(2)} * to_double(frame_.cells->reach_at(position));
  const float side = frame_.cells->side_at(position);
  return {frame_.cells->cell_at(position, side, CacheCell::Kind::kDeep, {}, unlinked),
          CacheCell::kRanks};
}

// A ray that is shorter than a cell would show the cell's edges, and so goes on.
Cuts::Site Cuts::far_site(float reach, Vec3d position, CacheCell::Kind kind, Vec3f facing,
                          uint32_t unlinked) const {
  const float side = frame_.cells->side_at(position);
  const float cells = reach / side;
  if (!(cells > 1)) return {};
  return {frame_.cells->cell_at(position, side, kind, facing, unlinked),
          min(static_cast<int>(bits_of(cells) >> 23) - 126, CacheCell::kRanks)};
}

Mask Cuts::cut(Mask lanes, const PerLane<Site>& sites, const WideRgb& color) const {
  lanes = without_caught(frame_, packet_, lanes) &&
          gather([&](int lane) { return sites[lane].ranks > 0; });
  const WideRgb weight = packet_.throughput * color * packet_.unscattered;
  if (frame_.shot.is_training) {
    for (const int lane : lanes) {
      // The vertex's own glow is not cached, since the frame's paths find it themselves.
      drop_light_before_cut(*packet_.landings[lane]);
      packet_.result(lane).first_hit = {.albedo = in_lane(weight, lane),
                                        .cell = sites[lane].cell.key()};
    }
    return lanes;
  }
  for (const int lane : lanes) frame_.light_cache->prefetch(sites[lane].cell);
  uint32_t ended = 0;
  for (const int lane : lanes) {
    const std::optional<LightCache::Entry> entry = look_up(sites[lane]);
    if (!entry || !entry->has_light() || is_too_bright(lane, *entry)) {
      // One fibre or collision more, of hundreds, adds no light that matters.
      packet_.result(lane).passes_cut = sites[lane].cell.kind() != CacheCell::Kind::kDeep;
      continue;
    }
    add_light(lane, in_lane(weight, lane), *entry);
    packet_.result(lane).is_cut = true;
    ended |= 1U << lane;
  }
  return Mask::of_bits(ended);
}

std::optional<LightCache::Entry> Cuts::look_up(const Site& site) const {
  for (int rank = 0; rank < site.ranks; ++rank) {
    if (const auto entry = frame_.light_cache->find(site.cell.at_rank(rank))) return entry;
  }
  return std::nullopt;
}

// Some thin walls are found by no rule. But light leaks through one only in a cell that was also
// trained by paths from the bright side. So a place uses no cell whose paths came from far brighter
// places, and a black room gets nothing. The cell's own light has no say, because to pass over the
// cells that happen to be bright would darken the place.
bool Cuts::is_too_bright(int lane, const LightCache::Entry& entry) const {
  const auto share = [](uint32_t pixel, uint32_t margin, uint32_t pixels) {
    return (static_cast<float>(pixel) - static_cast<float>(margin) + 0.5f) /
           static_cast<float>(pixels);
  };
  const Shot& shot = frame_.shot;
  const auto [left, top] = shot.overscan_in_use();
  const Pixel pixel = packet_.paths[lane]->key.pixel;
  const Vec2f place{share(pixel.x, left, shot.width), share(pixel.y, top, shot.height)};
  return entry.surroundings() > kMostContrast * frame_.light_cache->light_about(place);
}

// The slots only divide the light, and do so exactly. So the beauty has the same bits with any
// layers.
void Cuts::add_light(int lane, Rgb weight, const LightCache::Entry& entry) const {
  const LightCache& cache = *frame_.light_cache;
  const PathRay& path = *packet_.paths[lane];
  Scatter& scatter = packet_.result(lane);
  Contribution whole{weight * entry.light(), 0, frame_.states_after(path, PathEvent::kDiffuse),
                     path.caught, frame_.clamp.mark(path.key.sample, true)};
  if (whole.clamped_sample != 0) whole.color = frame_.clamp.under_limit(whole.color);
  if (cache.slots() == 0) return scatter.add_light(whole);

  std::array<Rgb, CellLayout::kMostSlots> parts;
  for (uint32_t slot = 0; slot < cache.slots(); ++slot) parts[slot] = entry.slot(slot);
  for (int channel = 0; channel < 3; ++channel) {
    const auto of_channel = [&](Rgb& part) -> float& { return part[channel]; };
    const std::span used(parts.data(), cache.slots());
    float& largest = of_channel(*std::ranges::max_element(used, {}, of_channel));
    float total = 0;
    for (Rgb& part : used) total += part[channel];
    const float light = whole.color[channel];
    float rest = light;
    for (Rgb& part : used) {
      if (&part[channel] == &largest || part[channel] == 0) continue;
      part[channel] = exact_part_of(light, light * (part[channel] / total));
      rest -= part[channel];
    }
    largest = rest;
  }
  for (uint32_t slot = 0; slot < cache.slots(); ++slot) {
    Contribution part = whole;
    part.color = parts[slot];
    if (slot < cache.groups()) {
      part.group = static_cast<LightGroup>(slot);
    } else {
      part.states.end_in_glow();
    }
    scatter.add_light(part);
  }
}

void Cuts::go_past(Mask lanes) const {
  for (const int lane : lanes) {
    if (std::optional<PathRay>& next = packet_.result(lane).next) next->is_past_cut = true;
  }
}

void drop_light_before_cut(Landing& landing) {
  const PathRay& path = *landing.path;
  Scatter& scatter = landing.scatter;
  if (path.is_past_cut || path.role == PathRay::Role::kRetrace || scatter.first_hit) return;
  scatter.light = {};
  scatter.more_light.clear();
  scatter.shadows.clear();
}

}  // namespace ferry
