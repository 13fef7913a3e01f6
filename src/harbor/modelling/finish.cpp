#include "harbor/modelling/finish.h"

#include "harbor/modelling/noise.h"
#include "harbor/modelling/patterns.h"

namespace ferry::harbor {
namespace {

struct Recipe {
  const char* name;
  float specular_weight;
  float roughness;
  Rgba (*pattern)(const patterns::Texel&) = nullptr;
  float period = 0;  // Metres after which the texture repeats.
  float relief = 0;  // Metres from its lowest to its highest.
  float weight = 0;
};

// In the order of Finish.
constexpr auto kRecipes = std::to_array<Recipe>({
    {"plaster", 0, 0.9f, patterns::plaster, 9, 0.025f, 1},
    {"limewash", 0, 0.9f, patterns::limewash, 12, 0.01f, 2},
    {"brick", 0, 0.9f, patterns::brick, 5, 0.012f, 1.2f},
    {"ashlar", 0, 0.8f, patterns::ashlar, 7, 0.025f, 1},
    {"roof tiles", 0, 0.7f, patterns::roof_tiles, 7.2f, 0.04f, 0.6f},
    {"cobbles", 1, 0.32f, patterns::cobbles, 5, 0.012f, 2},
    {"flagstones", 0.7f, 0.45f, patterns::flagstones, 8, 0.012f, 2},
    {"planks", 0.4f, 0.5f, patterns::planks, 4.4f, 0.008f, 0.6f},
    {"steel", 0.6f, 0.45f, patterns::steel, 9, 0.004f, 0.8f},
    {"canvas", 0, 0.9f, patterns::canvas, 8, 0.01f, 0.4f},
    {"scrub", 0, 1, patterns::scrub, 240, 2.5f, 1.5f},
    {"water", 1, 0.09f, patterns::ripples, 12, 0, 1.5f},
    {"matte", 0, 0.8f},
    {"gloss", 1, 0.3f},
    {"glass", 1, 0.12f},
    {"leaves", 0, 0.6f},
    {"leaf", 0.6f, 0.4f},
    {"skin", 0.6f, 0.42f},
    {"eye", 1, 0.08f},
    {"fur", 0, 0},
    {"brass", 1, 0.3f},
});
static_assert(kRecipes.size() == static_cast<size_t>(Finish::kBrass) + 1);

const Recipe& recipe_of(Finish finish) { return kRecipes[static_cast<size_t>(finish)]; }

std::vector<TextureBinding> bind_texture(Finish finish, AssetKey texture) {
  const Recipe& recipe = recipe_of(finish);
  if (finish == Finish::kLeaves)
    return {{.texture = kLeafMaskKey, .target = TextureTarget::kAlpha}};
  if (!recipe.pattern) return {};

  const float scale = 1 / recipe.period;
  const UvTransform transform = finish == Finish::kPlanks ? UvTransform{{0, scale}, {scale, 0}}
                                                          : UvTransform{{scale, 0}, {0, scale}};
  if (finish == Finish::kWater) return {{texture, transform, 0.13f, TextureTarget::kNormal}};
  return {{texture, transform, 1, TextureTarget::kBaseColor},
          {texture, transform, recipe.relief, TextureTarget::kBump, 3}};
}

SurfaceExtras extras_of(const Look& look) {
  if (look.finish == Finish::kFur) {
    return {
        .hair = 1, .hair_color = look.tint, .hair_roughness = 0.4f, .hair_radial_roughness = 0.6f};
  }
  if (look.finish != Finish::kSkin) return {};
  return {.subsurface_weight = 1,
          .subsurface_color = look.tint,
          .subsurface_radius = 0.004f,
          .subsurface_radius_scale = {1, 0.4f, 0.3f}};
}

}  // namespace

float texture_weight(Finish finish) { return recipe_of(finish).weight; }

TexelFormat texture_format(Finish finish) {
  return finish == Finish::kWater ? TexelFormat::kLinear8 : TexelFormat::kSrgb8;
}

std::shared_ptr<const Material> make_material(const Look& look, AssetKey texture) {
  const Recipe& recipe = recipe_of(look.finish);
  SurfaceParameters surface = {.base_color = look.tint,
                               .roughness = recipe.roughness,
                               .specular_weight = recipe.specular_weight};
  if (look.finish == Finish::kWater) surface.ior = 1.33f;
  if (look.finish == Finish::kGlass) surface.ior = 2;  // Two panes reflect as much as this.
  if (look.finish == Finish::kCanvas || look.finish == Finish::kLeaves) {
    surface.base_color = look.tint * 0.8f;
    surface.diffuse_transmission = look.tint * look.tint * 0.2f;
  }
  if (look.finish == Finish::kLeaf) {
    surface.base_color = look.tint * 0.55f;
    surface.diffuse_transmission = look.tint * Rgb{0.45f, 0.45f, 0.3f};
  }
  if (look.finish == Finish::kBrass) surface.metalness = 1;
  return std::make_shared<Material>(
      Material{recipe.name, surface, bind_texture(look.finish, texture), {}, extras_of(look)});
}

TexelImage paint_texture(const Swatch& swatch, uint32_t side) {
  const auto pattern = recipe_of(swatch.finish).pattern;
  // A hillside runs across many parts, so its bushes must stand in the same places in all of their
  // textures. Only the faint streaks are each part's own.
  const uint64_t layout = swatch.finish == Finish::kScrub ? 0 : swatch.key;
  NoiseRows broad_rows(side, {4, 4, 5, 0.65f}, hash_of(layout, 0));
  NoiseRows fine_rows(side, {29, 29, 6, 0.65f}, hash_of(layout, 1));
  NoiseRows streak_rows(side, {23, 2, 4, 0.7f}, hash_of(swatch.key, 2));

  TexelImage image = {side, side, texture_format(swatch.finish), {}};
  image.texels.reserve(size_t{side} * side);
  const auto extent = static_cast<float>(side);
  for (uint32_t y = 0; y < side; ++y) {
    const std::span<const float> broad = broad_rows.row(y);
    const std::span<const float> fine = fine_rows.row(y);
    const std::span<const float> streaks = streak_rows.row(y);
    for (uint32_t x = 0; x < side; ++x) {
      const Rgba value = pattern({(x + 0.5f) / extent, (y + 0.5f) / extent, extent, swatch.key,
                                  broad[x], fine[x], streaks[x]});
      image.texels.push_back(encode_texel(image.format, value));
    }
  }
  return image;
}

}  // namespace ferry::harbor
