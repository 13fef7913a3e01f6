#include "render/shade/texturing.h"

#include "base/system/activity.h"
#include "render/shade/texture_targets.h"

namespace ferry {
namespace {

// How much of the ray's footprint one lookup averages.
float footprint_share(TextureTarget target, bool is_sharp) {
  switch (target) {
    // Light sampling reads emission at its finest, so a ray that competes with it must too.
    case TextureTarget::kEmission: return is_sharp ? 1 : 0;
    // The mean of many slopes is flat, and does not shade as they do. See journal/textures.md.
    case TextureTarget::kNormal:
    case TextureTarget::kBaseNormal:
    case TextureTarget::kBump: return is_sharp ? 0.25f : 1;
    default: return 1;
  }
}

}  // namespace

void Texturing::clear() {
  reads_.clear();
  purposes_.clear();
}

Mask Texturing::apply(Mask lanes, const Surfaces& surfaces, const RayCones& cones,
                      TexturedSurfaces& result) {
  const ScopedActivity doing(Activity::kTextures);
  FERRY_ASSERT(reads_.empty());
  const PerLane<Footprint> footprint = footprints_of(cones, surfaces.point.normal, surfaces.uvs);
  for (const int lane : lanes) {
    result.parameters[lane] = surfaces.materials[lane]->parameters;
    for (const TextureBinding& binding : surfaces.bindings[lane]) {
      purposes_.push_back(
          {&binding, lane, in_lane(surfaces.uvs.uv, lane),
           footprint[lane].scaled(footprint_share(binding.target, cones.is_sharp[lane]))});
    }
  }
  result.normal = surfaces.smooth_normal;
  result.bulge = surfaces.bulge;
  result.panes = result.bumped = result.smoothly_coated = false;
  result.extras.reset();
  if (surfaces.has_extras) start_extras(lanes, surfaces, cones, result);
  if (purposes_.empty()) return false;

  read_the_rest();
  uint32_t lacking = 0;
  PerLane<Vec3f> normals;
  for (int lane = 0; lane < kLaneCount; ++lane)
    normals[lane] = in_lane(surfaces.smooth_normal, lane);
  const auto for_each_patch = [&](auto apply) {
    for (size_t i = 0; i < reads_.size(); ++i) {
      if (reads_[i].texels) {
        apply(*purposes_[i].binding, decode(reads_[i]), purposes_[i].lane);
      } else {
        lacking |= 1U << purposes_[i].lane;
      }
    }
  };
  if (surfaces.has_extras) {
    PerLane<float> mix_weights{};
    uint32_t under_coat = 0;
    for_each_patch([&](const TextureBinding& binding, const TexelPatch& patch, int lane) {
      TextureStack{lane, result.parameters[lane], (*result.extras)[lane], normals[lane],
                   mix_weights[lane]}
          .apply(binding, surfaces.math(lane, binding), patch,
                 binding.uv_set == 0 ? surfaces.uvs : *surfaces.second_uvs);
      if (binding.target == TextureTarget::kBaseNormal) under_coat |= 1U << lane;
    });
    result.smoothly_coated = Mask::of_bits(under_coat);
    result.coat_normal = surfaces.smooth_normal;
  } else {
    for_each_patch([&](const TextureBinding& binding, const TexelPatch& patch, int lane) {
      apply_plainly(binding, patch, surfaces.uvs, lane, result.parameters[lane], normals[lane]);
    });
  }
  result.normal = gather([&](int lane) { return normals[lane]; });
  result.bumped = length_squared(result.normal - surfaces.smooth_normal) > 0;
  return Mask::of_bits(lacking);
}

// Takes each lane's extras, and points the lookups that need them at the second coordinates.
void Texturing::start_extras(Mask lanes, const Surfaces& surfaces, const RayCones& cones,
                             TexturedSurfaces& result) {
  PerLane<SurfaceExtras>& extras = result.extras.emplace();
  for (const int lane : lanes) extras[lane] = surfaces.extras(lane);
  const UvPoints& second = *surfaces.second_uvs;
  const PerLane<Footprint> footprint = footprints_of(cones, surfaces.point.normal, second);
  for (auto& [binding, lane, uv, its_footprint] : purposes_) {
    if (binding->uv_set == 0) continue;
    uv = in_lane(second.uv, lane);
    its_footprint = footprint[lane].scaled(footprint_share(binding->target, cones.is_sharp[lane]));
  }
}

std::optional<Rgb> Texturing::look_up(int lane, const LightOrigin& place) {
  const ScopedActivity doing(Activity::kTextures);
  purposes_.push_back({place.texture, lane, place.uv, {}});
  read_the_rest();
  if (!reads_.back().texels) return std::nullopt;
  return decode(reads_.back()).value().color;
}

Mask Texturing::look_up(Mask lanes, const PerLane<const TextureBinding*>& bindings,
                        const WideVec2& uv, const PerLane<Footprint>& footprints,
                        PerLane<TexelPatch>& patches) {
  size_t next = purposes_.size();
  for (const int lane : lanes)
    purposes_.push_back({bindings[lane], lane, in_lane(uv, lane), footprints[lane]});
  read_the_rest();
  uint32_t lacking = 0;
  for (const int lane : lanes) {
    if (const TexelRead& read = reads_[next++]; read.texels) {
      patches[lane] = decode(read);
    } else {
      lacking |= 1U << lane;
    }
  }
  return Mask::of_bits(lacking);
}

std::vector<TexelRead> Texturing::reads_of(int lane) const {
  std::vector<TexelRead> reads;
  for (size_t i = 0; i < reads_.size(); ++i) {
    if (purposes_[i].lane == lane) reads.push_back(reads_[i]);
  }
  return reads;
}

void Texturing::read_the_rest() {
  const size_t known = reads_.size();
  reads_.resize(purposes_.size());
  for (size_t i = known; i < reads_.size(); ++i) {
    reads_[i].asset = scene_.find_asset(purposes_[i].binding->texture, AssetKind::kTexture);
  }
  for (size_t first = known; first < reads_.size(); first += kLaneCount) {
    const size_t count = min<size_t>(reads_.size() - first, kLaneCount);
    PerLane<const Purpose*> purposes;
    PerLane<const TextureBinding*> bindings;
    PerLane<const TextureShape*> shapes;
    PerLane<float> widths;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const size_t i = first + min(lane, count - 1);
      purposes[lane] = &purposes_[i];
      bindings[lane] = purposes_[i].binding;
      shapes[lane] = &scene_.assets()[reads_[i].asset].asset.shape;
      widths[lane] = lane < count
                         ? purposes_[i].footprint.width_in(bindings[lane]->transform, *shapes[lane])
                         : 0;
    }
    const PerLane<TexelQuad> quads = locate_texels(shapes, bindings, gather(purposes, &Purpose::uv),
                                                   gather([&](int lane) { return widths[lane]; }));
    for (size_t lane = 0; lane < count; ++lane) reads_[first + lane].quad = quads[lane];
  }
  source_.read(std::span(reads_).subspan(known));
}

TexelPatch Texturing::decode(const TexelRead& read) const {
  return TexelPatch::decode(scene_.assets()[read.asset].asset.shape.format, read.quad,
                            *read.texels);
}

}  // namespace ferry
