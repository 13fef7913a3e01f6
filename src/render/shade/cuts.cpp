#include "render/shade/cuts.h"

#include "shading/bsdf/bsdf.h"

namespace ferry {
namespace {

// A path may be cut once the GGX alphas of its bounces add up to this, which a diffuse one passes.
constexpr float kLeastAlphas = 0.8f;
// A metal that is smoother than this is a mirror, and what it shows is traced.
constexpr float kLeastMetalRoughness = 0.35f;
// A surface that is both darker and smoother than these shows mostly its highlights.
constexpr float kDarkColor = 0.15f;
constexpr float kSmoothRoughness = 0.5f;
// What a black surface still reflects.
constexpr float kLeastColor = 0.04f;

// Rounds down to a multiple of which any number can be taken from `whole`, and leave a float. A
// film's sums hold such multiples exactly too.
float exact_part_of(float whole, float part) {
  const float step = max(float_of_bits(bits_of(whole) >> 23 << 23) * 0x1p-23f, 0x1p-39f);
  return std::floor(part / step) * step;
}

}  // namespace

Mask Cuts::at_surfaces(Mask lanes, const SurfacePoints& point, const TexturedSurfaces& surfaces,
                       Words unlinked) const {
  const float from_camera = ShortFloat(frame_.camera.pixel_spread()).value();
  lanes = lanes && packet_.competes() &&
          packet_.cone_spread - from_camera > kLeastAlphas * kSpreadPerRoughness &&
          gather([&](int lane) { return !packet_.paths[lane]->is_past_cut; });
  if (!any(lanes)) return false;
  const auto of = [&](auto member) { return gather(surfaces.parameters, member); };
  const Floats roughness = of(&SurfaceParameters::roughness);
  const Mask metal = of(&SurfaceParameters::metalness) > 0.5f;
  lanes = lanes && !(of(&SurfaceParameters::transmission_weight) > 0) &&
          (!metal || roughness > kLeastMetalRoughness);
  if (!any(lanes)) return false;

  const WideRgb color = albedo(surfaces.parameters, surfaces.extras);
  const Mask glossy =
      metal || packet_.minor || (max_component(color) < kDarkColor && roughness < kSmoothRoughness);
  const WideVec3& direction = packet_.ray.direction;
  const WideVec3 facing = select(
      glossy, direction, select(dot(point.normal, direction) <= 0, point.normal, -point.normal));
  PerLane<Site> sites;
  for (const int lane : lanes) {
    sites[lane] = far_site(lane, in_lane(point.position, lane),
                           glossy[lane] ? CacheCell::Kind::kGlossy : CacheCell::Kind::kMatte,
                           in_lane(facing, lane), unlinked[lane]);
  }
  return cut(lanes, sites, color + WideRgb::gray(kLeastColor));
}

// A ray that is shorter than a cell would show the cell's edges, and so goes on.
Cuts::Site Cuts::far_site(int lane, Vec3d position, CacheCell::Kind kind, Vec3f facing,
                          uint32_t unlinked) const {
  const float side = frame_.cells->side_at(position);
  const float cells = packet_.distance[lane] / side;
  if (!(cells > 1)) return {};
  return {frame_.cells->cell_at(position, side, kind, facing, unlinked),
          min(static_cast<int>(bits_of(cells) >> 23) - 126, CacheCell::kRanks)};
}

Mask Cuts::cut(Mask lanes, const PerLane<Site>& sites, const WideRgb& color) const {
  lanes = lanes && gather([&](int lane) { return sites[lane].ranks > 0; });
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
    if (!entry || entry->is_barred()) continue;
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

// The slots only divide the light, and do so exactly. So the beauty has the same bits with any
// layers.
void Cuts::add_light(int lane, Rgb weight, const LightCache::Entry& entry) const {
  const LightCache& cache = *frame_.light_cache;
  const PathRay& path = *packet_.paths[lane];
  Scatter& scatter = packet_.result(lane);
  Contribution whole{weight * entry.light(), 0, frame_.states_after(path, PathEvent::kDiffuse),
                     frame_.clamp.mark(path.key.sample, true)};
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
