#include "harbor/shots/sky.h"

#include <algorithm>

#include "harbor/modelling/frame.h"
#include "harbor/modelling/noise.h"
#include "scene/image_blob.h"

namespace ferry::harbor {
namespace {

Rgb radiance(const Sky& sky, Vec3f direction, uint64_t seed) {
  const Vec3f sun = normalize(sky.toward_sun);
  const float height = max(0.0f, direction.y);
  const float sunward = 0.5f + 0.5f * dot(direction, sun);
  const float haze = square(square(1 - height));
  const Rgb glow = sky.glow * (0.25f * square(sunward) * haze + elementary::pow(sunward, 24.0f));
  const Rgb clear = mix(sky.zenith, sky.horizon, haze) + glow;
  // Light from below would only draw shadow rays into the ground.
  if (direction.y <= 0) return clear * ramp(-0.1f, -0.02f, direction.y);

  // A layer of cloud, lit where it thins toward the sun.
  const Vec3f at = direction * (1.5f / (height + 0.12f));
  const float density = fractal_noise(at.x, at.z, 6, seed);
  const float cover = ramp(0.48f, 0.68f, density) * ramp(0.01f, 0.1f, height);
  if (cover == 0) return clear;
  const float beyond = fractal_noise(at.x + 0.2f * sun.x, at.z + 0.2f * sun.z, 3, seed);
  const Rgb cloud = mix(sky.cloud_shade, sky.cloud_light, ramp(-0.1f, 0.08f, density - beyond));
  return mix(clear, cloud + glow, sky.cloud_opacity * cover);
}

}  // namespace

Asset bake_sky(AssetKey key, const Sky& sky, uint32_t width, uint64_t seed, BlobSink& blobs) {
  TexelImage image = {width, width / 2, TexelFormat::kRgbe, {}};
  for (uint32_t y = 0; y < image.height; ++y) {
    const auto [ring, height] = elementary::sin_cos_turns((y + 0.5f) / width);
    for (uint32_t x = 0; x < width; ++x) {
      const auto [s, c] = elementary::sin_cos_turns((x + 0.5f) / width - 0.5f);
      image.texels.push_back(
          encode_texel(image.format, {radiance(sky, {ring * s, height, -ring * c}, seed)}));
    }
  }
  const Bytes blob = encode_image_blob(image);
  return {key, blobs.put(blob), blob.size(), AssetKind::kShotImage};
}

BlobId find_sky(const ScenePart& whole, AssetKey key) {
  const auto sky = std::ranges::find(whole.assets, key, &Asset::key);
  FERRY_ASSERT(sky != whole.assets.end());
  return sky->blob;
}

}  // namespace ferry::harbor
