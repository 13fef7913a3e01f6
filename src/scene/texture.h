#pragma once

#include "base/bytes.h"
#include "base/math/lanes.h"
#include "base/texel_image.h"
#include "scene/blobs.h"
#include "shading/material/texture_binding.h"

// A texture's blob is its MIP levels, finest first, each cut into pages. A page repeats the first
// column and row of its neighbours, so that a bilinear lookup needs one page, and ends with its own
// checksum, so that it can be read and sent alone.
namespace ferry {

inline constexpr uint32_t kPageSide = 32;
inline constexpr uint32_t kMaxPageBytes = ((kPageSide + 1) * (kPageSide + 1) + 1) * 4;
inline constexpr uint32_t kMaxTextureSide = 16384;

struct TextureShape {
  uint32_t width = 0;
  uint32_t height = 0;
  TexelFormat format = TexelFormat::kSrgb8;

  uint32_t level_count() const;
  uint64_t blob_bytes() const;
};

inline TextureShape shape_of(const TexelImage& image) {
  return {image.width, image.height, image.format};
}

// Where a page lies in its texture's blob.
struct PageExtent {
  uint32_t offset = 0;
  uint32_t bytes = 0;
};

using Texels = std::array<uint32_t, 4>;

// The four texels under one lookup, found without reading anything.
struct TexelQuad {
  PageExtent page;
  uint32_t first = 0;   // The top left texel, within the page.
  uint32_t stride = 0;  // Texels in a row of the page.
  Vec2f fraction;
  Vec2f
      texels_per_unit;  // Signed: a mirrored repeat runs backward, and a clamped edge stands still.

  // Of the four, within the page.
  std::array<uint32_t, 4> places() const {
    return {first, first + 1, first + stride, first + stride + 1};
  }
  Texels read(ByteView page_bytes) const;
};

// Eight lookups, each in a texture of its own. `uv` is in the mesh's coordinates, and `footprint`
// is how much of them the lookup covers.
PerLane<TexelQuad> locate_texels(const PerLane<const TextureShape*>& shapes,
                                 const PerLane<const TextureBinding*>& bindings, WideVec2 uv,
                                 Floats footprint);

// The values of a TexelQuad.
struct TexelPatch {
  std::array<Rgba, 4> corners;
  Vec2f fraction;
  Vec2f texels_per_unit;

  static TexelPatch decode(TexelFormat format, const TexelQuad& quad, const Texels& texels);

  Rgba value() const;
  // Of one channel, with respect to the image's coordinates.
  Vec2f gradient(int channel) const;
};

// Tells a texture from all others. The blob's id cannot serve, since the checksums are in the blob.
uint64_t texture_fingerprint(const TextureShape& shape, const BlobId& digest_of_texels);
uint64_t texture_fingerprint(const TexelImage& image);

// The checksum covers the texture's fingerprint and the page's place too, so that a page of another
// texture, or from elsewhere in this one, fails it. It is the page's last four bytes.
uint32_t page_checksum(ByteView page, uint64_t fingerprint, uint32_t offset);
bool is_intact_page(ByteView page, uint64_t fingerprint, uint32_t offset);

// Builds the MIP levels from an image's texels as they come, and holds only a row of pages of each.
// Neither side may be zero or above kMaxTextureSide.
class TextureEncoder {
 public:
  static uint64_t memory(const TextureShape& shape) {
    return uint64_t{shape.width} * 24 * kPageSide;
  }

  TextureEncoder(const TextureShape& shape, uint64_t fingerprint, WriteAt write);

  // The next ones, however many. With the last, the whole blob has been written.
  void add(std::span<const uint32_t> texels) { add(0, texels); }

 private:
  struct Stage {
    TexelImage band;  // Of the level's size, but with only the texels of one row of pages.
    uint32_t start;
    uint32_t row = 0;
    std::vector<uint32_t> top;
  };

  void add(size_t stage, std::span<const uint32_t> texels);

  uint64_t fingerprint_;
  WriteAt write_;
  std::vector<Stage> stages_;
};

Bytes encode_texture(const TexelImage& image);

}  // namespace ferry
