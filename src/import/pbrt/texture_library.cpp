#include "import/pbrt/texture_library.h"

#include "base/math/elementary.h"
#include "import/image_file.h"
#include "import/parse_number.h"

namespace ferry::pbrt {
namespace {

constexpr int kMaxTextureDepth = 32;
constexpr uint64_t kPatternMemory = 450;  // With its loader.
constexpr uint64_t kMaxSteps = 256;
constexpr std::string_view kResampled =
    " of images with different mappings is resampled over uv from 0 to 1, and repeats";

// Zero where pbrt shows tex1. The image holds two checks each way.
Texture checks(UvTransform mapping) {
  const auto parity = [](Vec2f at) { return Rgb::gray((at.x < 0.5f) == (at.y < 0.5f) ? 0 : 1); };
  return {Rgb::gray(1),
          draw_pattern(hash_text("checkerboard"), TextureUse::kNumber, parity),
          {mapping.u_axis * 0.5f, mapping.v_axis * 0.5f, mapping.offset * 0.5f}};
}

// Puts the coverage in the colour too, where `combine` looks for it.
TexelImage spread_alpha(TexelImage image) {
  for (uint32_t& texel : image.texels) texel = (texel >> 24) * 0x01010101;
  return image;
}

std::shared_ptr<const Pattern> read_pattern(AssetKey key, const std::filesystem::path& path,
                                            const Place& place, TextureUse use, bool srgb) {
  constexpr ImageUse::Kind kKinds[] = {ImageUse::Kind::kColor, ImageUse::Kind::kScalar,
                                       ImageUse::Kind::kCoverage};
  const ByteSource file = place.blame([&] { return ByteSource::of_file(path); });
  const ImageHeader header = place.blame([&] { return probe_image(file); });
  // pbrt drops the alpha of any other file, and decodes this one as it does the colour.
  const bool reads_alpha = use == TextureUse::kNumber && header.is_rgba;
  const int channel = reads_alpha ? ImageUse::kAlphaOrMean : ImageUse::kMean;
  // It heeds the colour space of a file of floats, and takes the curve of any other from the scene.
  const bool heeds_header = use == TextureUse::kColor && header.holds_light;
  const auto load = [=] {
    TexelImage image = place.blame([&] {
      if (heeds_header) return decode_picture(file, TexelFormat::kRgbe);
      return decode_image(file, {kKinds[static_cast<int>(use)], srgb, channel, reads_alpha});
    });
    return use == TextureUse::kCoverage ? spread_alpha(std::move(image)) : std::move(image);
  };
  const ImageSource source{key,
                           file.name(),
                           header.memory,
                           {load, file.stamp().with(hash_of(use, srgb))},
                           uint64_t{header.width} * header.height};
  return std::make_shared<Pattern>(Pattern{source, header.width, header.height});
}

// A UDIM set goes by its first tile.
bool holds_light(const std::filesystem::path& path) {
  const std::filesystem::path file =
      names_udim_set(path) ? find_udim_tiles(path).begin()->second : path;
  return probe_image(ByteSource::of_file(file)).holds_light;
}

Texture raise(const Texture& texture, TextureUse use, float gamma) {
  const auto curve = [gamma](Rgb c, Rgb, Rgb) {
    return Rgb{elementary::pow(c.r, gamma), elementary::pow(c.g, gamma),
               elementary::pow(c.b, gamma)};
  };
  return combine(fmt::format("gamma {}", gamma), use, curve, texture);
}

Rgb invert(Rgb c, Rgb, Rgb) { return {max(0.0f, 1 - c.r), max(0.0f, 1 - c.g), max(0.0f, 1 - c.b)}; }

}  // namespace

std::optional<Texture> TextureLibrary::find(Statement& statement, std::string_view name,
                                            TextureUse use, SpectrumUse spectrum_use) {
  const Parameter* parameter = statement.find(name);
  if (!parameter) return std::nullopt;
  if (parameter->type == "texture") return named(statement.string(name), parameter->place, use);
  const Rgb value = to_rgb(*parameter, spectrum_use, context_);
  return Texture{use == TextureUse::kColor ? value : Rgb::gray(value.g)};
}

Texture TextureLibrary::named(const std::string& name, const Place& place, TextureUse use) {
  using enum Definitions::Kind;
  const bool is_color = use == TextureUse::kColor;
  Statement* statement = definitions_.find(is_color ? kSpectrumTexture : kFloatTexture, name);
  if (!statement) statement = definitions_.find(is_color ? kFloatTexture : kSpectrumTexture, name);
  if (!statement) place.fail("the texture \"{}\" is not defined", printable(name));
  if (const auto found = built_.find({statement, use}); found != built_.end()) return found->second;

  if (++depth_ > kMaxTextureDepth) {
    place.fail("the texture \"{}\" is made from itself, or nested too deeply", printable(name));
  }
  const Texture texture = build(*statement, use);
  --depth_;
  if (texture.pattern && texture.pattern->steps > kMaxSteps) {
    place.fail("the texture \"{}\" is made from too many others", printable(name));
  }
  context_.count_entry(place, sizeof(texture) + (texture.pattern ? kPatternMemory : 0));
  return built_[{statement, use}] = texture;
}

Texture TextureLibrary::build(Statement& statement, TextureUse use) {
  const std::string& type = statement.type();
  Texture result;
  if (type == "imagemap") {
    result = image_map(statement, use);
  } else if (type == "constant") {
    result = get(statement, "value", use, 1);
  } else if (type == "scale") {
    const Texture texture = get(statement, "tex", use, 1);
    const Texture scale =
        get(statement, "scale", use == TextureUse::kColor ? TextureUse::kNumber : use, 1);
    if (!aligned({texture, scale}))
      statement.unsupported(context_, Unsupported::kTextures, kResampled);
    result = multiply(use, texture, scale);
  } else if (type == "mix" || type == "directionmix") {
    if (type != "mix")
      statement.unsupported(context_, Unsupported::kTextures, " is approximated by an even mix");
    statement.accept({"dir"});
    // The one that has no share is not looked at.
    statement.accept({"tex1", "tex2"});
    const Texture amount = get(statement, "amount", TextureUse::kNumber, 0.5f);
    const Texture a = amount.is_constant(1) ? Texture{} : get(statement, "tex1", use, 0);
    const Texture b = amount.is_constant(0) ? Texture{} : get(statement, "tex2", use, 1);
    result = mixture(statement, use, a, b, amount);
  } else if (type == "checkerboard") {
    if (statement.number("dimension", 2) != 2) {
      statement.unsupported(context_, Unsupported::kTextures,
                            " in three dimensions is approximated by one in uv");
    }
    const Texture a = get(statement, "tex1", use, 1);
    const Texture b = get(statement, "tex2", use, 0);
    result = mixture(statement, use, a, b, checks(mapping(statement)));
  } else if (type == "bilerp") {
    result = bilinear(statement, use);
  } else {
    statement.unsupported(context_, type == "ptex" ? Unsupported::kPtex : Unsupported::kTextures,
                          " is approximated by a constant");
    const bool is_noise = type == "fbm" || type == "windy";
    return get(statement, "outside", use, is_noise || type == "dots" ? 0 : 0.5f);
  }
  statement.report_unused(context_, Unsupported::kTextures);
  return result;
}

Texture TextureLibrary::mixture(Statement& statement, TextureUse use, const Texture& a,
                                const Texture& b, const Texture& amount) const {
  if (!aligned({a, b, amount})) statement.unsupported(context_, Unsupported::kTextures, kResampled);
  return blend(use, a, b, amount);
}

Texture TextureLibrary::image_map(Statement& statement, TextureUse use) {
  const std::string file_name = statement.string("filename");
  if (file_name.empty()) statement.place().fail("an imagemap needs a \"string filename\"");
  statement.accept({"maxanisotropy"});
  if (statement.string("filter") == "point")
    statement.unsupported(context_, Unsupported::kTextures,
                          ": filter \"point\" is read as \"bilinear\"");

  const std::string encoding = statement.string("encoding", "sRGB");
  Texture texture = image(file_name, statement.find("filename")->place, use, encoding == "sRGB")
                        .value_or(Texture::constant(use == TextureUse::kCoverage ? 1 : 0.5f));
  if (encoding != "sRGB" && encoding != "linear") {
    const auto gamma = encoding.starts_with("gamma ")
                           ? parse_number<float>(std::string_view(encoding).substr(6))
                           : std::nullopt;
    if (!gamma) statement.place().fail("unknown encoding \"{}\"", printable(encoding));
    if (!texture.pattern || !holds_light(context_.resolve(file_name, statement.place())))
      texture = raise(texture, use, *gamma);
  }

  const UvTransform to_st = mapping(statement);
  texture.transform = {kFlipV.vector(to_st.u_axis), kFlipV.vector(to_st.v_axis),
                       kFlipV.point(to_st.offset)};
  const std::string wrap = statement.string("wrap", "repeat");
  // A set's tiles are always clamped, and sets must be `aligned` whatever this says.
  if (wrap != "repeat" && texture.pattern && texture.pattern->tiles.empty())
    texture.wrap = Wrap::kClamp;
  if (wrap != "repeat" && wrap != "clamp") {
    statement.unsupported(context_, Unsupported::kTextures,
                          fmt::format(": wrap \"{}\" is read as \"clamp\"", printable(wrap)));
  }
  texture.factor *= static_cast<float>(statement.number("scale", 1));
  return statement.flag("invert", false) ? combine("invert", use, invert, texture) : texture;
}

Texture TextureLibrary::bilinear(Statement& statement, TextureUse use) {
  const std::array corners = {
      get(statement, "v00", use, 0).factor, get(statement, "v10", use, 0).factor,
      get(statement, "v01", use, 1).factor, get(statement, "v11", use, 1).factor};
  const auto color_at = [c = corners](Vec2f at) {
    return mix(mix(c[0], c[1], at.x), mix(c[2], c[3], at.x), at.y);
  };
  const AssetKey key = hash_bytes(bytes_of(std::span<const Rgb>(corners)));
  return {Rgb::gray(1), draw_pattern(key, use, color_at), mapping(statement), Wrap::kClamp};
}

UvTransform TextureLibrary::mapping(Statement& statement) const {
  if (const std::string kind = statement.string("mapping", "uv"); kind != "uv") {
    statement.accept({"v1", "v2"});
    statement.unsupported(context_, Unsupported::kTextures,
                          fmt::format(": mapping \"{}\" is read as \"uv\"", printable(kind)));
  }
  const auto number = [&](const char* name, float fallback) {
    return static_cast<float>(statement.number(name, fallback));
  };
  return {{number("uscale", 1), 0},
          {0, number("vscale", 1)},
          {number("udelta", 0), number("vdelta", 0)}};
}

std::optional<Texture> TextureLibrary::image(const std::string& file_name, const Place& place,
                                             TextureUse use, bool srgb, Rgba gap) {
  const std::optional<std::filesystem::path> found = context_.find_image(file_name, place);
  if (!found) return std::nullopt;
  const std::filesystem::path& path = *found;
  const AssetKey key = hash_of(file_key(path, place), use, srgb) | 1;
  if (!names_udim_set(path))
    return Texture{Rgb::gray(1), read_pattern(key, path, place, use, srgb), kFlipV};

  Pattern set{udim_gap(key, path, use == TextureUse::kCoverage ? Rgba{Rgb::gray(1)} : gap), 1, 1};
  for (const auto& [number, file] : place.blame([&] { return find_udim_tiles(path); }))
    set.tiles[number] = read_pattern(hash_of(key, number) | 1, file, place, use, srgb);
  return Texture{Rgb::gray(1), std::make_shared<Pattern>(std::move(set)), kFlipV};
}

// From the file's own name and not its folder's, so that it is the same wherever the scene is.
AssetKey TextureLibrary::file_key(const std::filesystem::path& path, const Place& place) {
  const bool goes_up = std::ranges::count(path, "..") > 0;  // After a link, that leads elsewhere.
  const auto [entry, is_new] = file_keys_.try_emplace(goes_up ? path : path.lexically_normal());
  const std::string name = path.filename().string();
  if (is_new) {
    entry->second = hash_of(hash_text(name), namesakes_[name]++);
    // A path is kept both whole and in parts, here and in its image's loader.
    const uint64_t parts = std::distance(path.begin(), path.end()) * sizeof(path);
    context_.count_entry(place, 4 * (path.native().size() + parts));
  }
  return entry->second;
}

}  // namespace ferry::pbrt
