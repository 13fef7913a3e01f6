#include "import/image_file.h"

#include "base/error.h"
#include "import/image/decoders.h"

namespace ferry {
namespace {

// No format packs a blank image tighter, so a header that claims more is lying.
constexpr uint64_t kMaxTexelsPerByte = 1 << 14;

const ImageDecoder& decoder_for(const ByteSource& file) {
  const Bytes start = file.read(0, min<uint64_t>(file.size(), 4));
  const std::string_view magic = text_of(start);
  if (magic == "v/1\x01") return kExrDecoder;
  if (magic.starts_with("\xff\xd8")) return kJpegDecoder;
  if (magic == "\x89PNG") return kPngDecoder;
  if (magic.starts_with("PF") || magic.starts_with("Pf")) return kPfmDecoder;
  if (magic.starts_with("II") || magic.starts_with("MM")) return kTiffDecoder;
  return kStbDecoder;
}

}  // namespace

ImageHeader probe_image(const ByteSource& file) {
  ImageHeader header = decoder_for(file).probe(file);
  const uint64_t texels = uint64_t{header.width} * header.height;
  if (texels == 0) throw BadInput("{}: the image is empty", file.name());
  if (max(header.width, header.height) > kMaxImageSide || texels > kMaxImageTexels) {
    throw BadInput("{}: {} x {} is too large; the limits are {} a side and {} texels", file.name(),
                   header.width, header.height, kMaxImageSide, kMaxImageTexels);
  }
  if ((texels - min(texels, header.blank_texels)) / kMaxTexelsPerByte > file.size()) {
    throw BadInput("{}: is cut short: {} bytes cannot hold {} x {} texels", file.name(),
                   file.size(), header.width, header.height);
  }
  if (header.space && !header.space->to_rec709()) header.space.reset();
  header.memory += texels * sizeof(uint32_t);
  return header;
}

TexelImage decode_image(const ByteSource& file, ImageUse use) {
  const auto decode = [&](int channel) {
    TexelWriter writer(file.name(), probe_image(file),
                       {use.kind, use.srgb, channel, use.srgb_alpha && channel != ImageUse::kMean,
                        use.divides_by_alpha});
    decoder_for(file).decode(file.held_open(), writer);
    return writer;
  };
  if (use.channel != ImageUse::kAlphaOrMean) return decode(use.channel).finish();
  if (TexelWriter mean = decode(ImageUse::kMean); mean.is_opaque()) return std::move(mean).finish();
  constexpr int kAlpha = 3;
  return decode(kAlpha).finish();
}

TexelImage decode_picture(const ByteSource& file, TexelFormat wide_format) {
  const ImageHeader header = probe_image(file);
  if (!header.space && !header.space_name.empty()) {
    throw BadInput("{}: its colour space, {:?}, is not known; convert it to a linear one",
                   file.name(), header.space_name.substr(0, 80));
  }
  if (!header.space) return decode_image(file, kColorImage);
  SourceSpace space = *header.space;
  const bool srgb = space.curve == kSrgbCurve && !header.holds_light;
  if (srgb) space.curve = {};
  TexelImage image = decode_image(file, {.srgb = srgb});
  if (!space.has_primaries(kRec709Primaries))
    return converted(std::move(image), space, wide_format);
  if (space.curve == TransferCurve{}) return image;
  return converted(std::move(image), space, TexelFormat::kRgbe);
}

ImageSource image_source(AssetKey key, const ByteSource& file, ImageUse use) {
  const ImageHeader header = probe_image(file);
  const auto& [kind, srgb, channel, srgb_alpha, divides_by_alpha] = use;
  const ImageLoader load(
      [file, use] { return decode_image(file, use); },
      file.stamp().with(hash_of(kind, srgb, channel, srgb_alpha, divides_by_alpha)));
  return {key, file.name(), header.memory, load, uint64_t{header.width} * header.height};
}

}  // namespace ferry
