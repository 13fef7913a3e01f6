#include "render/shade/texturing.h"

#include "base/system/activity.h"
#include "render/shade/texture_targets.h"

namespace ferry {
namespace {

// How much of the ray's footprint each lookup averages.
Floats footprint_shares(const PerLane<const TextureBinding*>& bindings, Mask is_sharp) {
  using enum TextureTarget;
  const Words targets =
      gather([&](int lane) { return static_cast<uint32_t>(bindings[lane]->target); });
  const auto are = [&](TextureTarget target) { return targets == static_cast<uint32_t>(target); };
  // The mean of many slopes is flat, and does not shade as they do. See journal/textures.md.
  const Floats if_sharp = select(are(kNormal) || are(kBaseNormal) || are(kBump), Floats(0.25f), 1);
  // Light sampling reads emission at its finest, so a ray that competes with it must too.
  return select(is_sharp, if_sharp, select(are(kEmission), Floats(0), 1));
}

}  // namespace

void read_cached(const PageCache& pages, const SceneIndex& scene, std::span<TexelRead> reads) {
  const auto assets = scene.assets();
  for (const TexelRead& read : reads)
    pages.prefetch_entry(assets[read.asset].asset.blob, read.quad);
  for (const TexelRead& read : reads)
    pages.prefetch_texels(assets[read.asset].asset.blob, read.quad);
  for (auto& [asset, quad, texels] : reads) {
    if (!pages.read(assets[asset].asset.blob, quad, texels.emplace())) texels.reset();
  }
}

void Texturing::clear() {
  requested_ = 0;
  begin_packet();
}

void Texturing::begin_packet() {
  reads_.resize(requested_);
  purposes_.resize(requested_);
  tried_ = min(tried_, requested_);
  applied_ = {};
}

Texturing::Request Texturing::request(Mask lanes, const Surfaces& surfaces, const RayCones& cones) {
  const ScopedActivity doing(Activity::kTextures);
  FERRY_ASSERT(reads_.size() == requested_);
  for (const int lane : lanes) {
    for (const TextureBinding& binding : surfaces.bindings[lane])
      purposes_.push_back({&binding, lane});
  }
  if (purposes_.size() == requested_) return {};
  const auto places_in = [&](const UvPoints& uvs) {
    return Places{uvs.uv, footprints_of(cones, surfaces.point.normal, uvs)};
  };
  if (surfaces.has_extras) {
    locate_the_rest(std::array{places_in(surfaces.uvs), places_in(*surfaces.second_uvs)});
  } else {
    locate_the_rest(std::array{places_in(surfaces.uvs)});
  }
  return {std::exchange(requested_, reads_.size()), reads_.size()};
}

Mask Texturing::apply(Request request, Mask lanes, const Surfaces& surfaces,
                      TexturedSurfaces& result) {
  const ScopedActivity doing(Activity::kTextures);
  applied_ = request;
  for (const int lane : lanes) result.parameters[lane] = surfaces.materials[lane]->parameters;
  result.normal = surfaces.smooth_normal;
  result.bulge = surfaces.bulge;
  result.panes = result.strips = result.bumped = result.smoothly_coated = false;
  result.solids = {};
  result.extras.reset();
  if (surfaces.has_extras) {
    PerLane<SurfaceExtras>& extras = result.extras.emplace();
    for (const int lane : lanes) extras[lane] = surfaces.extras(lane);
  }
  if (request.first == request.end) return false;

  read_the_rest();
  uint32_t lacking = 0;
  PerLane<Vec3f> normals;
  for (int lane = 0; lane < kLaneCount; ++lane)
    normals[lane] = in_lane(surfaces.smooth_normal, lane);
  const auto for_each_patch = [&](auto apply) {
    for (size_t i = request.first; i < request.end; ++i) {
      if (!lanes[purposes_[i].lane]) continue;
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

std::optional<Rgb> Texturing::look_up(int lane, const LightOrigin& place) {
  const ScopedActivity doing(Activity::kTextures);
  purposes_.push_back({place.texture, lane});
  locate_the_rest(std::array{Places{widen(place.uv)}});
  read_the_rest();
  if (!reads_.back().texels) return std::nullopt;
  return decode(reads_.back()).value().color;
}

Mask Texturing::look_up(Mask lanes, const PerLane<const TextureBinding*>& bindings,
                        const WideVec2& uv, const Footprints& footprints,
                        PerLane<TexelPatch>& patches) {
  size_t next = purposes_.size();
  for (const int lane : lanes) purposes_.push_back({bindings[lane], lane});
  locate_the_rest(std::array{Places{uv, footprints}});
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
  for (const auto [first, end] : {applied_, Request{requested_, reads_.size()}}) {
    for (size_t i = first; i < end; ++i) {
      if (purposes_[i].lane == lane) reads.push_back(reads_[i]);
    }
  }
  source_.make_room_for(reads);
  return reads;
}

// Here the lanes are lookups, of whichever hits.
void Texturing::locate_the_rest(std::span<const Places> places) {
  const size_t known = reads_.size();
  reads_.resize(purposes_.size());
  for (size_t i = known; i < reads_.size(); ++i) {
    reads_[i].asset = scene_.find_asset(purposes_[i].binding->texture, AssetKind::kTexture);
  }
  for (size_t first = known; first < reads_.size(); first += kLaneCount) {
    const size_t count = min<size_t>(reads_.size() - first, kLaneCount);
    const auto lookup = [&](size_t lane) { return first + min(lane, count - 1); };
    PerLane<const TextureBinding*> bindings;
    PerLane<const TextureShape*> shapes;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      bindings[lane] = purposes_[lookup(lane)].binding;
      shapes[lane] = &scene_.assets()[reads_[lookup(lane)].asset].asset.shape;
    }
    const Words hits =
        gather([&](int lane) { return static_cast<uint32_t>(purposes_[lookup(lane)].lane); });
    const Mask in_second_set =
        places.size() > 1 ? gather([&](int lane) { return bindings[lane]->uv_set != 0; }) : false;
    const auto own = [&](const auto& of_first, const auto& of_second) {
      return select(in_second_set, shuffled(of_second, hits), shuffled(of_first, hits));
    };
    const Footprints& a = places.front().footprints;
    const Footprints& b = places.back().footprints;
    const Mask is_sharp = shuffled(a.is_sharp, hits);
    const Floats share = footprint_shares(bindings, is_sharp);
    const Footprints footprints{
        own(a.side, b.side) * share,
        {own(a.axes[0], b.axes[0]) * share, own(a.axes[1], b.axes[1]) * share},
        is_sharp};
    const Floats widths = footprints.widths_in(
        gather([&](int lane) { return bindings[lane]->transform.u_axis; }),
        gather([&](int lane) { return bindings[lane]->transform.v_axis; }),
        gather(shapes, &TextureShape::width), gather(shapes, &TextureShape::height));
    const PerLane<TexelQuad> quads =
        locate_texels(shapes, bindings, own(places.front().uv, places.back().uv), widths);
    for (size_t lane = 0; lane < count; ++lane) reads_[first + lane].quad = quads[lane];
  }
}

void Texturing::read_the_rest() {
  if (tried_ < reads_.size()) source_.read(std::span(reads_).subspan(tried_));
  tried_ = reads_.size();
}

TexelPatch Texturing::decode(const TexelRead& read) const {
  return TexelPatch::decode(scene_.assets()[read.asset].asset.shape.format, read.quad,
                            *read.texels);
}

}  // namespace ferry
