#include "import/usd/textures.h"

#include "import/image_file.h"
#include "import/usd/texel_program.h"

namespace ferry::usd {
namespace {

constexpr size_t kMaxImagesOfAnInput = 16;
constexpr uint64_t kLastUdim = 9999;

Wrap wrap_of(const Json& mode) {
  return choose<Wrap>(mode, {{"repeat", Wrap::kRepeat},
                             {"clamp", Wrap::kClamp},
                             {"mirror", Wrap::kMirror},
                             {"black", Wrap::kClamp}});
}

UvTransform transform_of(const Json& json) {
  const auto column = [&](size_t index) {
    return Vec2f{static_cast<float>(json.at(2 * index).number()),
                 static_cast<float>(json.at(2 * index + 1).number())};
  };
  return {kFlipV.vector(column(0)), kFlipV.vector(column(1)), kFlipV.point(column(2))};
}

Rgb rgb_of(const Json& json) {
  const auto at = [&](size_t index) { return static_cast<float>(json.at(index).number()); };
  return {at(0), at(1), at(2)};
}

}  // namespace

ByteSource open_file(const Json& file) {
  const ByteSource whole = ByteSource::of_file(file["path"].text());
  if (!file["size"]) return whole;
  return whole.slice(file["offset"].integer(), file["size"].integer(), file["name"].text());
}

Input Textures::read(const Json& input, TextureUse use, const std::string& place) {
  const Json images = input["images"];
  Input result{{rgb_of(input["factor"])}};
  if (images.size() == 0) return result;
  if (images.size() > kMaxImagesOfAnInput)
    images.fail("one input may be made from {} images at most", kMaxImagesOfAnInput);

  std::vector<Texture> sources;
  for (const Json& image : images.elements()) sources.push_back(read_image(image));
  Texture texture = sources[0];
  if (const Json steps = input["steps"]) {
    const TexelProgram program(steps, sources.size());
    texture = combine(fmt::format("{:x}", program.hash()), use, program, sources);
  }
  texture.factor = result.texture.factor;

  TextureBinding binding = texture.binding({});
  binding.channel = min<uint64_t>(input["channel"].integer_or(0), 3);
  binding.strength = static_cast<float>(input["strength"].number_or(1));
  if (aligned(sources)) {
    binding.wrap_v = wrap_of(images.at(0)["wraps"].at(1));
  } else {
    warnings_.warn(place,
                   "arithmetic on images with different mappings is resampled over uv from 0 to 1, "
                   "and repeats");
  }
  return {texture, binding};
}

Texture Textures::read_image(const Json& image) {
  const Json file = image["file"];
  Texture texture{Rgb::gray(1), read_pattern(file, image), transform_of(image["transform"])};
  // A set's tiles are always clamped, and sets must be `aligned` whatever their wrap.
  if (!file["tiles"]) texture.wrap = wrap_of(image["wraps"].at(0));
  return texture;
}

std::shared_ptr<const Pattern> Textures::read_pattern(const Json& file, const Json& image) {
  const bool reads_alpha = image["reads_alpha"].boolean_or(false);
  const ImageUse use{reads_alpha                            ? ImageUse::Kind::kBytes
                     : image["is_height"].boolean_or(false) ? ImageUse::Kind::kScalar
                                                            : ImageUse::Kind::kColor,
                     image["srgb"].boolean_or(false)};
  const std::string& name = file["name"].text();
  const Json tiles = file["tiles"];
  const Rgba gap = tiles ? Rgba{rgb_of(image["gap"]), image["gap"].at(3).factor_or(1)} : Rgba{};
  const AssetKey key =
      hash_of(hash_text(name), use.kind, use.srgb, encode_texel(TexelFormat::kLinear8, gap)) | 1;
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
