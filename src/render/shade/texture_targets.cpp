#include "render/shade/texture_targets.h"

namespace ferry {
namespace {

template <typename T>
T blended(TextureBlend blend, T parameter, T value, float weight) {
  if (blend == TextureBlend::kAdd) return parameter + value;
  if (blend == TextureBlend::kMix) return parameter + (value - parameter) * weight;
  return parameter * value;
}

bool is_outside(Vec2f place) { return min(place.x, place.y) < 0 || max(place.x, place.y) > 1; }

}  // namespace

void TextureStack::apply(const TextureBinding& binding, const TextureMath& math,
                         const TexelPatch& patch, const UvPoints& uvs) {
  const bool is_black =
      math.is_black_outside != 0 && is_outside(binding.transform.point(in_lane(uvs.uv, lane)));
  const Rgba texel = is_black ? Rgba{{}, 0} : patch.value();
  const float number = texel[binding.channel] * math.scale.r + math.bias.r;
  const Rgb color =
      (math.is_gray != 0 ? Rgb::gray(texel[binding.channel]) : texel.color) * math.scale +
      math.bias;
  const auto blend = [&]<typename T>(T& parameter) {
    parameter = blended(math.blend, parameter, std::get<T>(std::tuple(color, number)), mix_weight);
  };
  switch (binding.target) {
    case TextureTarget::kNormal:
    case TextureTarget::kBaseNormal:
      normal =
          normal_mapped(normal, {uvs, lane, frame_of(binding), normal}, color, binding.strength);
      break;
    case TextureTarget::kBump:
      if (is_black) break;
      normal = bumped(normal, {uvs, lane, binding.transform, normal},
                      patch.gradient(binding.channel) * (binding.strength * math.scale.r));
      break;
    case TextureTarget::kAnisotropyDirection:
      // Green is toward the top of the image, where glTF's v is least.
      extras.anisotropy_rotation += elementary::atan2(1 - 2 * color.g, 2 * color.r - 1) / (2 * kPi);
      break;
    case TextureTarget::kMixWeight: mix_weight = saturate(number); break;
    default:
      visit_target(binding.target, parameters, blend);
      visit_target(binding.target, extras, blend);
  }
}

}  // namespace ferry
