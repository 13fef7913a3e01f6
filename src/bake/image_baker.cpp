#include "bake/image_baker.h"

#include "bake/part_baker.h"
#include "base/error.h"
#include "base/sampling/random.h"

namespace ferry {
namespace {

uint64_t memory_to_bake_image(const ImageSource& source, AssetKind kind) {
  // The image, its blob and some rows; or the image and its coverage.
  const uint64_t per_texel = kind == AssetKind::kTexture ? 11 : 7;
  return max(source.memory, source.most_texels() * per_texel);
}

TexelImage decode(const ImageSource& source) {
  TexelImage image = source.load();
  if (min(image.width, image.height) == 0 || max(image.width, image.height) > kMaxTextureSide) {
    throw BadInput("{}: is {} x {} texels, and a side must be from 1 to {}", source.name,
                   image.width, image.height, kMaxTextureSide);
  }
  return image;
}

}  // namespace

float estimate_mean(const TexelImage& image) {
  constexpr int kSamples = 1024;
  // The samples may have missed what is bright.
  constexpr float kLeast = 1.0f / kSamples;
  Random random(0);
  float mean = 0;
  for (int sample = 0; sample < kSamples; ++sample) {
    const uint32_t texel = image.texels[random.below(image.texels.size())];
    mean += average(decode_texel(image.format, texel).color) / kSamples;
  }
  return max(kLeast, mean);
}

void ImageBaker::add(ImageSource source, AssetKind kind) {
  const AssetKey key = source.key;
  FERRY_ASSERT(key != 0);
  const std::lock_guard lock(mutex_);
  const Image& image = images_.try_emplace(key, Image{std::move(source), kind}).first->second;
  size_ = images_.size();
  if (image.kind != kind) {
    throw BadInput("{}: has one key as a texture and as a mask", image.source.name);
  }
}

void ImageBaker::require_images_of(const BakedMaterial& material) const {
  const auto require = [&](AssetKey key, AssetKind kind) {
    const auto found = images_.find(key);
    if (found != images_.end() && found->second.kind == kind) return;
    throw BadInput("{} uses the {} {:016x}, which the scene does not have", material.place,
                   kind == AssetKind::kMask ? "mask" : "texture", key);
  };
  for (const TextureBinding& binding : material.bindings) {
    require(binding.texture, AssetKind::kTexture);
  }
  if (material.cut_out && material.cut_out->texture != 0) {
    require(material.cut_out->texture, AssetKind::kMask);
  }
}

// A texture's levels and the borders of its pages add 42%. Masks are far smaller, and are left out.
uint64_t ImageBaker::least_baked_bytes() const {
  uint64_t texels = 0;
  for (const auto& [key, image] : images_)
    texels += image.kind == AssetKind::kTexture ? image.source.texels : 0;
  return texels * sizeof(uint32_t) * 7 / 5;
}

std::vector<AssetKey> ImageBaker::keys() const {
  std::vector<AssetKey> keys;
  keys.reserve(images_.size());
  for (const auto& [key, image] : images_) keys.push_back(key);
  return keys;
}

void ImageBaker::load(std::span<const AssetKey> keys, BakeBudget& budget,
                      const std::function<void(size_t, AssetKind, const TexelImage&)>& visit) {
  const auto describe = [&](size_t index) {
    const Image& image = images_.at(keys[index]);
    return BudgetedTask{memory_to_bake_image(image.source, image.kind), baking(keys[index])};
  };
  run_within(budget, keys.size(), describe, [&](size_t index) {
    Image& image = images_.at(keys[index]);
    const TexelImage texels = decode(image.source);
    image.mean = estimate_mean(texels);
    visit(index, image.kind, texels);
  });
}

std::vector<Asset> ImageBaker::bake(BlobSink& blobs, BakeBudget& budget) {
  const std::vector<AssetKey> all = keys();
  std::vector<Asset> assets(all.size());
  load(all, budget, [&](size_t index, AssetKind kind, const TexelImage& texels) {
    images_.at(all[index]).source.load = {};
    assets[index] = kind == AssetKind::kMask ? bake_mask(all[index], texels, blobs)
                                             : bake_texture(all[index], texels, blobs);
  });
  return assets;
}

}  // namespace ferry
