#include "import/texture.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "import/padding.h"

namespace ferry {
namespace {

constexpr uint32_t kDrawnSize = 512;
constexpr float kMaxResampledSize = 2048;

using Inputs = std::vector<Texture>;

uint64_t placement_hash(const Texture& texture) {
  return hash_bytes(bytes_of(std::span(&texture.transform, 1)), static_cast<int>(texture.wrap));
}

uint32_t wrap_index(float position, uint32_t size, Wrap wrap) {
  const auto end = static_cast<float>(size);
  if (wrap == Wrap::kRepeat) position -= end * std::floor(position / end);
  return static_cast<uint32_t>(clamp(position, 0.0f, end - 1));
}

Rgba between(Rgba a, Rgba b, float t) {
  return {mix(a.color, b.color, t), mix(a.alpha, b.alpha, t)};
}

Rgba bilinear(const TexelImage& image, Vec2f position, Wrap wrap) {
  const float x = position.x * static_cast<float>(image.width) - 0.5f;
  const float y = position.y * static_cast<float>(image.height) - 0.5f;
  const float left = std::floor(x);
  const float top = std::floor(y);
  const auto row = [&](float at) {
    const uint32_t index = wrap_index(at, image.height, wrap);
    return between(image.at(wrap_index(left, image.width, wrap), index),
                   image.at(wrap_index(left + 1, image.width, wrap), index), x - left);
  };
  return between(row(top), row(top + 1), y - top);
}

Vec2f center_of(uint32_t x, uint32_t y, uint32_t width, uint32_t height) {
  return {(static_cast<float>(x) + 0.5f) / static_cast<float>(width),
          (static_cast<float>(y) + 0.5f) / static_cast<float>(height)};
}

// It goes along each row in turn.
template <typename ColorAt>
TexelImage draw(uint32_t width, uint32_t height, TextureUse use, const ColorAt& color_at) {
  constexpr TexelFormat kTexelFormats[] = {TexelFormat::kRgbe, TexelFormat::kFloat,
                                           TexelFormat::kLinear8, TexelFormat::kWideRgbe};
  TexelImage image{width, height, kTexelFormats[static_cast<int>(use)]};
  image.texels.reserve(size_t{width} * height);
  for (uint32_t y = 0; y < height; ++y) {
    for (uint32_t x = 0; x < width; ++x) {
      const Rgb color = color_at(x, y, center_of(x, y, width, height));
      const Rgb kept = is_finite(color) ? color : Rgb{};
      image.texels.push_back(encode_texel(image.format, {kept, kept.r}));
    }
  }
  return image;
}

TexelImage evaluate(const Inputs& inputs, const TexelFunction& function, TextureUse use,
                    uint32_t width, uint32_t height) {
  const bool in_place = aligned(inputs);
  std::vector<TexelImage> images(inputs.size());
  for (size_t i = 0; i < inputs.size(); ++i) {
    if (inputs[i].pattern) images[i] = inputs[i].pattern->source.load();
  }
  const auto texel = [&](size_t i, uint32_t x, uint32_t y) -> Rgba {
    const Texture& input = inputs[i];
    if (!input.pattern) return {Rgb::gray(1)};
    if (in_place && images[i].width == width && images[i].height == height)
      return images[i].at(x, y);
    const Vec2f center = center_of(x, y, width, height);
    const Vec2f position = in_place ? center : input.transform.point(kFlipV.point(center));
    return bilinear(images[i], position, input.wrap);
  };
  std::vector<Rgba> texels(inputs.size() * width);
  std::vector<Rgb> row(width);
  const auto compute_row = [&](uint32_t y) {
    for (uint32_t x = 0; x < width; ++x) {
      for (size_t i = 0; i < inputs.size(); ++i) {
        const auto [color, alpha] = texel(i, x, y);
        texels[x * inputs.size() + i] = {color * inputs[i].factor, alpha};
      }
    }
    function(texels, row);
  };
  return draw(width, height, use, [&](uint32_t x, uint32_t y, Vec2f) {
    if (x == 0) compute_row(y);
    return row[x];
  });
}

// How many texels keep an image's detail over the unit square, if it is repeated this often.
uint32_t resampled_size(uint32_t size, float repeats) {
  return static_cast<uint32_t>(
      clamp(static_cast<float>(size) * std::abs(repeats), 1.0f, kMaxResampledSize));
}

Texture tile_of(Texture set, UdimNumber number) {
  if (!set.pattern) return set;
  const auto tile = set.pattern->tiles.find(number);
  set.pattern = tile != set.pattern->tiles.end()
                    ? tile->second
                    : std::make_shared<Pattern>(Pattern{set.pattern->source, 1, 1});
  return set;
}

// None, unless some of the inputs are sets.
std::set<UdimNumber> tiles_to_combine(const Inputs& inputs) {
  const auto is_image = [](const Texture& t) { return t.pattern && t.pattern->tiles.empty(); };
  std::set<UdimNumber> numbers;
  for (const Texture& input : inputs) {
    if (!input.pattern || is_image(input)) continue;
    if (std::ranges::any_of(inputs, is_image) || !aligned(inputs)) {
      throw BadInput(
          "{}: a UDIM set can be mixed or multiplied only with constants, and with other sets "
          "that are mapped the same way",
          input.pattern->source.name);
    }
    for (const auto& [number, tile] : input.pattern->tiles) numbers.insert(number);
  }
  return numbers;
}

}  // namespace

uint64_t Texture::hash() const {
  const uint64_t image = pattern ? hash_of(pattern->source.key, placement_hash(*this)) : 0;
  return hash_bytes(bytes_of(std::span(&factor, 1)), image);
}

TextureBinding Texture::binding(TextureTarget target) const {
  return {.texture = pattern ? pattern->source.key : 0,
          .transform = transform,
          .target = target,
          .wrap_u = wrap,
          .wrap_v = wrap};
}

bool aligned(const Inputs& textures) {
  std::set<uint64_t> placements;
  for (const Texture& texture : textures) {
    if (texture.pattern) placements.insert(placement_hash(texture));
  }
  return placements.size() <= 1;
}

Texture combine(std::string_view operation, TextureUse use, const TexelFunction& function,
                const Inputs& inputs) {
  const auto first = std::ranges::find_if(inputs, [](const Texture& t) { return !!t.pattern; });
  if (first == inputs.end()) {
    std::vector<Rgba> constants;
    for (const Texture& input : inputs) constants.push_back({input.factor});
    Rgb result;
    function(constants, {&result, 1});
    return {result};
  }

  const bool in_place = aligned(inputs);
  Pattern result;
  Stamp stamp{1, 1};
  result.source.key = hash_of(hash_text(operation), use);
  for (const Texture& input : inputs)
    result.source.key = hash_of(result.source.key, input.hash()) | 1;
  result.source.name = first->pattern->source.name;
  for (const Texture& input : inputs) {
    if (!input.pattern) continue;
    const Pattern& from = *input.pattern;
    const UvTransform& to = input.transform;
    result.width =
        max(result.width, in_place ? from.width : resampled_size(from.width, to.u_axis.x));
    result.height =
        max(result.height, in_place ? from.height : resampled_size(from.height, to.v_axis.y));
    result.source.memory += from.source.memory;
    result.steps += from.steps;
    stamp = stamp.with(from.source.load.stamp());
  }
  for (const UdimNumber number : tiles_to_combine(inputs)) {
    Inputs tiles;
    for (const Texture& input : inputs) tiles.push_back(tile_of(input, number));
    result.tiles[number] = combine(operation, use, function, tiles).pattern;
  }
  result.source.texels = uint64_t{result.width} * result.height;
  result.source.memory += sizeof(uint32_t) * result.source.texels;
  const auto load = [inputs, function, use, width = result.width, height = result.height] {
    return evaluate(inputs, function, use, width, height);
  };
  result.source.load = {load, stamp};
  return {Rgb::gray(1), std::make_shared<Pattern>(std::move(result)),
          in_place ? first->transform : kFlipV, in_place ? first->wrap : Wrap::kRepeat};
}

Texture combine(std::string_view operation, TextureUse use,
                const std::function<Rgb(Rgb, Rgb, Rgb)>& function, const Texture& a,
                const Texture& b, const Texture& c) {
  const auto of_colors = [function](std::span<const Rgba> texels, std::span<Rgb> results) {
    for (size_t i = 0; i < results.size(); ++i)
      results[i] = function(texels[3 * i].color, texels[3 * i + 1].color, texels[3 * i + 2].color);
  };
  return combine(operation, use, of_colors, {a, b, c});
}

Texture multiply(TextureUse use, const Texture& a, const Texture& b) {
  if (a.pattern && b.pattern) {
    return combine(
        "multiply", use, [](Rgb x, Rgb y, Rgb) { return x * y; }, a, b);
  }
  Texture product = a.pattern ? a : b;
  product.factor = a.factor * b.factor;
  return product;
}

Texture blend(TextureUse use, const Texture& a, const Texture& b, const Texture& amount) {
  if (a.hash() == b.hash() || (!amount.pattern && amount.number() == 0)) return a;
  if (!amount.pattern && amount.number() == 1) return b;
  return combine(
      "blend", use, [](Rgb x, Rgb y, Rgb t) { return mix(x, y, t.g); }, a, b, amount);
}

std::shared_ptr<const Pattern> draw_pattern(AssetKey key, TextureUse use,
                                            std::function<Rgb(Vec2f)> color_at) {
  const auto load = [use, color_at = std::move(color_at)] {
    return draw(kDrawnSize, kDrawnSize, use,
                [&](uint32_t, uint32_t, Vec2f center) { return color_at(center); });
  };
  constexpr uint64_t kTexels = uint64_t{kDrawnSize} * kDrawnSize;
  const ImageSource source{hash_of(key, use) | 1, "a procedural texture",
                           sizeof(uint32_t) * kTexels, load, kTexels};
  return std::make_shared<Pattern>(Pattern{source, kDrawnSize, kDrawnSize});
}

std::shared_ptr<const Pattern> padded(const Pattern& colors, const Pattern& mask) {
  Pattern result = colors;
  if (colors.tiles.empty() != mask.tiles.empty()) return std::make_shared<Pattern>(result);
  result.source = padded(colors.source, mask.source);
  for (auto& [number, tile] : result.tiles) {
    if (mask.tiles.contains(number)) tile = padded(*tile, *mask.tiles.at(number));
  }
  return std::make_shared<Pattern>(std::move(result));
}

bool have_one_mapping(const TextureBinding& a, const TextureBinding& b) {
  return a.transform == b.transform && a.uv_set == b.uv_set && a.wrap_u == b.wrap_u &&
         a.wrap_v == b.wrap_v;
}

void keep_to_mesh_tangents(TextureBinding& normal_map, NormalFrame frame) {
  const auto& [u, v, offset] = normal_map.transform;
  const float along_v = frame == NormalFrame::kOfUvWithVUp ? -v.y : v.y;
  if (u.x <= 0 || along_v <= 0 || u.y != 0 || v.x != 0) normal_map.normal_frame = frame;
}

void add_images(const Pattern& pattern, void (SceneSink::*add)(ImageSource), UdimSink& sink) {
  (sink.*add)(pattern.source);
  if (pattern.tiles.empty()) return;
  UdimSink::Tiles keys;
  for (const auto& [number, tile] : pattern.tiles) {
    (sink.*add)(tile->source);
    keys[number] = tile->source.key;
  }
  sink.add_set(pattern.source.key, std::move(keys));
}

}  // namespace ferry
