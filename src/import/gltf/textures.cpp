#include "import/gltf/textures.h"

#include "base/math/elementary.h"
#include "import/gltf/extensions.h"
#include "import/gltf/unique_keys.h"
#include "import/padding.h"
#include "import/texture.h"

namespace ferry::gltf {
namespace {

constexpr uint64_t kNearest = 9728;
constexpr uint64_t kRepeat = 10497;
constexpr uint64_t kClampToEdge = 33071;
constexpr uint64_t kMirroredRepeat = 33648;

Wrap wrap_of(const Json& mode) {
  switch (mode.integer_or(kRepeat)) {
    case kRepeat: return Wrap::kRepeat;
    case kClampToEdge: return Wrap::kClamp;
    case kMirroredRepeat: return Wrap::kMirror;
    default: mode.fail("{} is not a wrap mode", mode.integer());
  }
}

// The rotation is counter-clockwise as the image is seen, with v downward.
UvTransform uv_transform(const Json& json) {
  const std::vector<double> offset = json["offset"].numbers_or({0, 0});
  const std::vector<double> scale = json["scale"].numbers_or({1, 1});
  const auto [sin, cos] = elementary::sin_cos(json["rotation"].number_or(0));
  const auto vector = [](double u, double v) {
    return Vec2f{static_cast<float>(u), static_cast<float>(v)};
  };
  return {vector(cos * scale[0], -sin * scale[0]), vector(sin * scale[1], cos * scale[1]),
          vector(offset[0], offset[1])};
}

bool is_color(TextureTarget target) {
  return target == TextureTarget::kBaseColor || target == TextureTarget::kEmission ||
         target == TextureTarget::kSpecularColor || target == TextureTarget::kDiffuseTransmission ||
         target == TextureTarget::kSheenColor;
}

ImageSource recoded(ImageSource source, const Textures::Recoding& recoding) {
  if (!recoding.apply) return source;
  const auto recode = [load = source.load, recoding] {
    TexelImage image = load();
    for (uint32_t& texel : image.texels) texel = recoding.apply(texel);
    image.format = recoding.format.value_or(image.format);
    return image;
  };
  source.load = {recode, source.load.stamp().with(recoding.id)};
  return source;
}

}  // namespace

Textures::Textures(const Document& document, UdimSink& sink, Warnings& warnings)
    : document_(document), sink_(sink), warnings_(warnings) {
  UniqueKeys keys;
  for (const Json& image : document["images"].elements()) {
    const std::string file = UriResolver::file_name(image["uri"]);
    image_keys_.push_back(keys.next(hash_text(image.name_or(file))));
  }
}

uint64_t Textures::uv_set(const Json& info) {
  const uint64_t set = info["texCoord"].integer_or(0);
  return info.extension("KHR_texture_transform")["texCoord"].integer_or(set);
}

bool Textures::share_an_image(const Json& info, const Json& other) const {
  const auto source = [&](const Json& one) {
    return one["index"].element_of(document_["textures"])["source"];
  };
  return info && other && source(info) && source(other) &&
         source(info).integer() == source(other).integer();
}

std::optional<TextureBinding> Textures::bind(const Json& info, TextureTarget target,
                                             uint8_t channel, const Recoding& recoding,
                                             const std::optional<Recoding>& cut_out) {
  const Json texture = info["index"].element_of(document_["textures"]);
  if (!texture["source"]) {
    warnings_.unsupported(Unsupported::kTextures, texture.place(),
                          "textures that have no PNG or JPEG image are left out");
    return std::nullopt;
  }
  const size_t image = texture["source"].index_into(document_["images"]);
  if (const Json uri = document_["images"].at(image)["uri"]; document_.uris().is_missing(uri)) {
    warnings_.unsupported(
        Unsupported::kMissingFiles, uri.place(),
        fmt::format("{:.400} is missing, so its texture is left out", uri.text()));
    return std::nullopt;
  }
  for (const Json& owner : {info, texture, document_["images"].at(image)})
    report_unread_extensions(document_, owner, Unsupported::kTextures, warnings_);
  const bool is_mask = target == TextureTarget::kAlpha;
  AssetKey key = hash_of(image_keys_[image], is_color(target), is_mask, recoding.id) | 1;
  if (cut_out) key = hash_of(key, cut_out->id) | 1;
  if (added_.insert(key).second)
    add_image(key, document_["images"].at(image), target, recoding, cut_out);

  TextureBinding binding{.texture = key, .target = target, .channel = channel};
  if (const Json transform = info.extension("KHR_texture_transform")) {
    binding.transform = uv_transform(transform);
  }
  if (texture["sampler"]) {
    const Json sampler = texture["sampler"].element_of(document_["samplers"]);
    report_unread_extensions(document_, sampler, Unsupported::kTextures, warnings_);
    binding.wrap_u = wrap_of(sampler["wrapS"]);
    binding.wrap_v = wrap_of(sampler["wrapT"]);
    if (sampler["magFilter"].integer_or(0) == kNearest) {
      warnings_.unsupported(Unsupported::kTextures, texture.place(),
                            "nearest-texel filtering is approximated as bilinear");
    }
  }
  return binding;
}

void Textures::add_image(AssetKey key, const Json& image, TextureTarget target,
                         const Recoding& recoding, const std::optional<Recoding>& cut_out) {
  const auto add = [&](const ImageSource& source) {
    if (target == TextureTarget::kAlpha) {
      sink_.add_mask(source);
    } else {
      sink_.add_texture(source);
    }
  };
  const bool keeps_range = is_color(target) && !recoding.apply;
  const ImageUse use{.kind = keeps_range ? ImageUse::Kind::kColor : ImageUse::Kind::kBytes,
                     .srgb = is_color(target),
                     .divides_by_alpha = cut_out.has_value()};
  const auto read = [&](AssetKey its_key, const ByteSource& file) {
    ImageSource source = recoded(image_source(its_key, file, use), recoding);
    if (!cut_out) return source;
    source = padded(
        source, recoded(image_source(its_key, file, {ImageUse::Kind::kBytes, false}), *cut_out));
    source.key = its_key;
    return source;
  };
  const std::string name = UriResolver::file_name(image["uri"]);
  if (!names_udim_set(name)) return add(read(key, document_.bytes_of_image(image)));

  UdimSink::Tiles tiles;
  for (const auto& [number, file] : document_.uris().resolve_set(image["uri"])) {
    tiles[number] = hash_of(key, number) | 1;
    add(read(tiles[number], file));
  }
  add(udim_gap(key, name, target == TextureTarget::kNormal ? kFlatNormal : Rgba{}));
  sink_.add_set(key, std::move(tiles));
}

}  // namespace ferry::gltf
