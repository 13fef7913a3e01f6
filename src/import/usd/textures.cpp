#include "import/usd/textures.h"

#include "import/image_file.h"
#include "import/sky_layout.h"
#include "import/usd/programs.h"

namespace ferry::usd {
namespace {

constexpr size_t kMaxImagesOfALayer = 64;
constexpr uint64_t kLastUdim = 9999;

Wrap wrap_of(const Json& mode) {
  return choose<Wrap>(mode, {{"repeat", Wrap::kRepeat},
                             {"clamp", Wrap::kClamp},
                             {"mirror", Wrap::kMirror},
                             {"black", Wrap::kClamp}});
}

UvTransform uv_transform_of(const Json& json) {
  const auto column = [&](size_t index) {
    return Vec2f{static_cast<float>(json.at(2 * index).number()),
                 static_cast<float>(json.at(2 * index + 1).number())};
  };
  return {kFlipV.vector(column(0)), kFlipV.vector(column(1)), kFlipV.point(column(2))};
}

}  // namespace

Rgb rgb_of(const Json& numbers) {
  const auto at = [&](size_t index) { return static_cast<float>(numbers.at(index).number()); };
  return {at(0), at(1), at(2)};
}

ByteSource open_file(const Json& file) {
  const ByteSource whole = ByteSource::of_file(file["path"].text());
  if (!file["size"]) return whole;
  return whole.slice(file["offset"].integer(), file["size"].integer(),
                     fmt::format("{}[{}]", whole.name(), file["name"].text()));
}

TexelImage read_sky(const Json& file) {
  const ByteSource bytes = open_file(file);
  TexelImage image = decode_image(bytes, {.srgb = file["srgb"].boolean_or(true)});
  if (const Json steps = file["steps"]) {
    const std::shared_ptr<const Program> program = read_program(steps);
    const TexelFormat format =
        file["is_wide"].boolean_or(false) ? TexelFormat::kWideRgbe : TexelFormat::kRgbe;
    std::vector<Rgba> row(image.width);
    std::vector<Rgb> results(image.width);
    for (uint32_t y = 0; y < image.height; ++y) {
      for (uint32_t x = 0; x < image.width; ++x) row[x] = image.at(x, y);
      run_on_texels(*program, row, results);
      for (size_t next = size_t{y} * image.width; const Rgb color : results)
        image.texels[next++] = encode_texel(format, {color});
    }
    image.format = format;
  }
  return as_latitude_longitude(std::move(image), file["sky_layout"].text_or(""), bytes.name());
}

Layer Textures::read(const Json& json, TextureUse use) {
  const Json images = json["images"];
  if (images.size() == 0 || images.size() > kMaxImagesOfALayer)
    images.fail("must have from 1 to {} items", kMaxImagesOfALayer);
  std::vector<Texture> sources;
  for (const Json& image : images.elements()) sources.push_back(read_image(image));
  Texture texture = sources[0];
  if (const Json steps = json["steps"]) {
    const std::shared_ptr<const Program> program = read_program(steps);
    const auto run = [program](std::span<const Rgba> texels, std::span<Rgb> results) {
      run_on_texels(*program, texels, results);
    };
    if (json["is_field"].boolean_or(false)) use = TextureUse::kNumber;
    if (json["is_wide"].boolean_or(false)) use = TextureUse::kWideColor;
    texture = combine(fmt::format("{:x}", program->hash()), use, run, sources);
  }

  Layer layer{texture.pattern, texture.binding({})};
  layer.binding.channel = json["channel"].integer_or(0) % 4;
  layer.binding.uv_set = images.at(0)["uv_set"].integer_or(0) % 2;
  layer.binding.strength = static_cast<float>(json["strength"].number_or(1));
  if (aligned(sources)) layer.binding.wrap_v = wrap_of(images.at(0)["wraps"].at(1));
  if (texture.pattern->tiles.empty())
    layer.math.is_black_outside = json["is_black_outside"].boolean_or(false) ? 1 : 0;
  return layer;
}

Texture Textures::read_image(const Json& image) {
  const Json file = image["file"];
  Texture texture{Rgb::gray(1), read_pattern(file, image), uv_transform_of(image["transform"])};
  // A set's tiles are always clamped, and sets must be `aligned` whatever their wrap.
  if (!file["tiles"]) texture.wrap = wrap_of(image["wraps"].at(0));
  return texture;
}

std::shared_ptr<const Pattern> Textures::read_pattern(const Json& file, const Json& image) {
  ImageUse use{.srgb = image["srgb"].boolean_or(false),
               .divides_by_alpha = image["divides_by_alpha"].boolean_or(false)};
  if (const Json channel = image["channel"]) {
    use.kind = ImageUse::Kind::kScalar;
    use.channel = static_cast<int>(channel.integer() % 4);
  } else if (image["reads_alpha"].boolean_or(false)) {
    use.kind = ImageUse::Kind::kBytes;
  }
  const std::string& name = file["name"].text();
  const Json tiles = file["tiles"];
  const Rgba gap = tiles ? Rgba{rgb_of(image["gap"]), image["gap"].at(3).factor_or(1)} : Rgba{};
  AssetKey key = hash_of(hash_text(name), use.kind, use.srgb, use.channel,
                         encode_texel(TexelFormat::kLinear8, gap)) |
                 1;
  if (use.divides_by_alpha) key = hash_of(key) | 1;
  if (const auto found = patterns_.find(key); found != patterns_.end()) return found->second;

  Pattern pattern{udim_gap(key, name, gap), 1, 1};
  if (!tiles) {
    const ByteSource bytes = open_file(file);
    const ImageHeader header = probe_image(bytes);
    pattern = {image_source(key, bytes, use), header.width, header.height};
  }
  for (const Json& tile : tiles.elements()) {
    const uint64_t number = tile["number"].integer();
    if (number < kFirstUdim || number > kLastUdim || tile["tiles"]) tile.fail("is not a UDIM tile");
    pattern.tiles[number] = read_pattern(tile, image);
  }
  return patterns_[key] = std::make_shared<const Pattern>(std::move(pattern));
}

}  // namespace ferry::usd
