#pragma once

#include "render/film/film.h"

namespace ferry {

// What there is to see of a shot: "beauty", "alpha", and then the AOVs that it asks for, with
// "light_GROUP" for each light group.
std::vector<std::string> layers_of(const Shot& shot);

// Makes proofs. A proof is one layer of a tile, small enough to send to everyone who is watching:
// the mean of each square of `step` pixels a side, in rows, as three linear values. Each value is
// the upper half of a float, so it has a float's range and is within 0.4%. A layer with one channel
// repeats it, and one with two has a third of zero. A part of the film draws its own layers.
// Colours are in Rec. 709, whatever space the shot is rendered in.
class PreviewEncoder {
 public:
  static constexpr uint32_t kMostStep = 8;

  // Throws BadInput unless the shot has that layer, and the step is a power of two in range.
  PreviewEncoder(const Shot& shot, const std::string& layer, uint32_t step);

  const FilmLayout& layout() const { return layout_; }
  std::vector<uint16_t> print(const TileSums& tile, uint32_t samples) const;

 private:
  std::vector<Rgb> means(const TileSums& tile, uint32_t samples) const;

  FilmLayout layout_;
  std::string layer_;
  std::vector<size_t> channels_;  // Places among the layout's channels. A part's layer has none.
  uint32_t step_;
  ColorSpace color_space_ = ColorSpace::kRec709;  // Of the layer, if it is a colour.
};

}  // namespace ferry
