#include "scene/image_blob.h"

#include "base/formats.h"
#include "base/sections.h"
#include "scene/texture.h"

namespace ferry {
namespace {

constexpr std::string_view kReferencePrefix = "blob:";

}  // namespace

Bytes encode_image_blob(const TexelImage& image) {
  SectionWriter writer(kImageTag);
  writer.add_one(TextureShape{image.width, image.height, image.format});
  writer.add(image.texels);
  return std::move(writer).finish();
}

TexelImage decode_image_blob(ByteView blob, const std::string& name) {
  SectionReader reader(blob, kImageTag, name);
  const TextureShape shape = reader.next_one<TextureShape>();
  TexelImage image{shape.width, shape.height, shape.format, reader.next_copy<uint32_t>()};
  reader.require(!image.texels.empty() &&
                     image.texels.size() == size_t{shape.width} * shape.height &&
                     shape.format <= kLastTexelFormat,
                 "its size and its texels disagree");
  return image;
}

std::string blob_reference(const BlobId& id) { return std::string(kReferencePrefix) + id.hex(); }

std::optional<BlobId> parse_blob_reference(std::string_view image) {
  if (!image.starts_with(kReferencePrefix)) return std::nullopt;
  return BlobId::parse(image.substr(kReferencePrefix.size()));
}

}  // namespace ferry
