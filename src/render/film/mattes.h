#pragma once

#include <tuple>

#include "base/name_id.h"
#include "render/film/listed_part.h"
#include "scene/baked_layers.h"

namespace ferry {

struct Shot;

// How many of a pixel's samples first saw one object, or one material, asset or instance.
struct Cover {
  Pixel pixel;
  NameId object = 0;
  uint32_t samples = 0;

  auto key() const { return std::tuple(pixel.y, pixel.x, object); }
  void absorb(const Cover& other) { samples += other.samples; }
  friend bool operator==(const Cover&, const Cover&) = default;
};

// The part from which the layers and attributes of Cryptomatte 1.2 are developed: for each pixel,
// the six objects that cover most of it. A shot may have one for each kind of name.
//
// Counts add up in any order, as sums do. But a pixel may see any number of objects, so after each
// round of samples it forgets all but those seen most. Rounds end at the same counts for everyone,
// so what is forgotten is the same too.
class Mattes final : public ListedPart<Mattes, Cover> {
 public:
  static constexpr uint32_t kRemembered = 16;

  explicit Mattes(NameKind kind = NameKind::kObject) : kind_(kind) {}
  template <NameKind kKind>
  static std::unique_ptr<FilmPart> for_shot(const Shot& shot) {
    return is_asked_for(kKind, shot) ? std::make_unique<Mattes>(kKind) : nullptr;
  }

  void add_hit(Pixel pixel, const FirstHit& hit) override;
  void settle() override;
  bool forgets() const override { return true; }
  // In rows, and within a pixel the most seen first.
  std::vector<Cover> listed() const override;

  size_t bytes_in_a_unit() const override { return kSamplesInARound * sizeof(Cover); }
  size_t bytes_in_a_state(uint32_t samples) const override;

  void describe(Image& header) const override;
  bool lists_names() const override { return true; }
  // Lets a compositor pick these objects by name. Any others can be picked in the picture.
  void list_names(ByteView index, Image& header) const override;
  void develop(const PixelRect& rect, uint32_t samples, Image& image) const override;
  std::vector<std::string> layers() const override;
  // Gives each object a colour.
  std::vector<Rgb> proof(const std::string& layer, const TileGrid& squares,
                         uint32_t samples) const override;

 private:
  static bool is_asked_for(NameKind kind, const Shot& shot);

  void write_entry(Bytes& out, const Cover& cover) const override;
  Cover read_entry(ByteReader& reader, Pixel pixel) const override;

  NameKind kind_;
};

}  // namespace ferry
