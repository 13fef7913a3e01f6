#pragma once

#include "render/film/listed_part.h"

namespace ferry {

struct Shot;

// How many of a pixel's samples first hit something between two depths. The depths are the bits of
// floats that are finite and not negative, so they are ordered as the floats are, and a range of
// them that differ only in their low bits is a bin whose width grows with its depth.
struct DepthSlab {
  // A bin of this level spans from a 2,048th to a 1,024th of its depth.
  static constexpr int kFinestLevel = 13;

  Pixel pixel;
  uint32_t front = 0;  // The nearest of those hits, and the farthest.
  uint32_t back = 0;
  uint32_t samples = 0;

  // One number sorts faster than a tuple, and sorting is most of the part's cost.
  uint64_t key() const {
    return uint64_t{pixel.y} << 48 | uint64_t{pixel.x} << 32 | front >> kFinestLevel;
  }
  void absorb(const DepthSlab& other) {
    front = std::min(front, other.front);
    back = std::max(back, other.back);
    samples += other.samples;
  }
};

// The part from which a deep image is developed (docs/deep.md).
//
// A pixel has one slab for each bin that it has hit, at the finest level at which there are no more
// than kMostDeepSamples of those. Each level joins the bins of the one before in pairs. More hits
// can only raise the level, so joining slabs early loses nothing that the end would have kept, and
// the result does not depend on order. See journal/deep-images.md.
class DepthSlabs final : public ListedPart<DepthSlabs, DepthSlab> {
 public:
  static std::unique_ptr<FilmPart> for_shot(const Shot& shot);

  void add_hit(Pixel pixel, const FirstHit& hit) override;
  // In rows, and within a pixel the nearest first.
  std::vector<DepthSlab> listed() const override;

  // The list's vector may have twice the room that it uses.
  size_t bytes_in_a_unit() const override { return sizeof(DepthSlab) * 2 * kSamplesInARound; }
  size_t bytes_in_a_state(uint32_t samples) const override;

  // It adds nothing to the flat image.
  void describe(Image& /*header*/) const override {}
  void develop(const PixelRect& /*rect*/, uint32_t /*samples*/, Image& /*image*/) const override {}
  void develop_deep(const PixelRect& rect, uint32_t samples, Image& image) const override;
  std::vector<std::string> layers() const override { return {}; }
  std::vector<Rgb> proof(const std::string& /*layer*/, const TileGrid& /*squares*/,
                         uint32_t /*samples*/) const override {
    return {};
  }

 private:
  void write_entry(Bytes& out, const DepthSlab& slab) const override;
  DepthSlab read_entry(ByteReader& reader, Pixel pixel) const override;
};

}  // namespace ferry
