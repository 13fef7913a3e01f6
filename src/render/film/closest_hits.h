#pragma once

#include <array>

#include "render/film/hit_layers.h"
#include "render/film/listed_part.h"

namespace ferry {

struct Shot;

// What one sample of a pixel hit.
struct ClosestHit {
  static constexpr size_t kMostValues = 9 + 3 * kMostPrimvarLayers;

  Pixel pixel;
  // The depth, and then the channels of each other layer that the shot asks for. The rest are zero.
  // All are finite, and no zero is negative, so values that compare equal have the same bits.
  std::array<float, kMostValues> values{};

  auto key() const { return std::pair(pixel.y, pixel.x); }
  // The other values break a tie in depth, so the order in which hits arrive does not matter.
  void absorb(const ClosestHit& other) { values = std::min(values, other.values); }
};

// The part that keeps the closest of each pixel's hits, for the layers that must not be means: at
// an edge, a mean depth lies in the air between two objects. All its layers are of the same sample.
class ClosestHits final : public ListedPart<ClosestHits, ClosestHit> {
 public:
  static std::unique_ptr<FilmPart> for_shot(const Shot& shot);

  void add_hit(Pixel pixel, const FirstHit& hit) override;

  // The list grows by half before it is compacted, and its vector may have twice that room.
  size_t bytes_in_a_unit() const override { return 3 * sizeof(ClosestHit); }
  size_t bytes_in_a_state(uint32_t samples) const override;

  void describe(Image& header) const override;
  void develop(const PixelRect& rect, uint32_t samples, Image& image) const override;
  std::vector<std::string> layers() const override;
  // Shows the closest hit of each square.
  std::vector<Rgb> proof(const std::string& layer, const TileGrid& squares,
                         uint32_t samples) const override;

 private:
  struct Layer {
    HitLayer kind;
    size_t first_value;
  };

  void write_entry(Bytes& out, const ClosestHit& hit) const override;
  ClosestHit read_entry(ByteReader& reader, Pixel pixel) const override;

  std::vector<Layer> layers_;
  size_t value_count_ = 1;
  bool has_half_floats_ = false;
};

}  // namespace ferry
