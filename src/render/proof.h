#pragma once

#include "render/film.h"

namespace ferry {

// What there is to see of a shot: "beauty", "alpha", and then those that it asks for of "albedo",
// "normal", "depth", "light_GROUP" and "cryptomatte".
std::vector<std::string> layers_of(const Shot& shot);

// Makes proofs. A proof is one layer of a tile, small enough to send to everyone who is watching:
// the mean of each square of `step` pixels a side, in rows, as three linear values. Each value is
// the upper half of a float, so it has a float's range and is within 0.4%. A layer with one channel
// repeats it, and a Cryptomatte has a colour for each object.
class PreviewEncoder {
 public:
  static constexpr uint32_t kMostStep = 8;

  // Throws BadInput unless the shot has that layer, and the step is a power of two in range.
  PreviewEncoder(const Shot& shot, const std::string& layer, uint32_t step);

  const FilmLayout& layout() const { return layout_; }
  std::vector<uint16_t> print(const TileSums& tile, uint32_t samples) const;

 private:
  std::vector<Rgb> means(const TileSums& tile, uint32_t samples) const;
  std::vector<Rgb> object_colours(const TileSums& tile, uint32_t samples) const;

  FilmLayout layout_;
  std::vector<size_t> channels_;  // Places among the layout's names. A Cryptomatte has none.
  uint32_t step_;
};

}  // namespace ferry
