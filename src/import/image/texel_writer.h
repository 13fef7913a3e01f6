#pragma once

#include "import/image_file.h"

namespace ferry {

// Turns a decoder's samples into the texels that a use calls for.
class TexelWriter {
 public:
  TexelWriter(std::string name, const ImageHeader& header, ImageUse use);

  uint32_t width() const { return image_.width; }
  uint32_t height() const { return image_.height; }
  const ImageUse& use() const { return use_; }

  // Each takes whole rows, from row `y` down. These have four samples a texel.
  void write_integers(uint32_t y, std::span<const uint8_t> samples);
  void write_integers(uint32_t y, std::span<const uint16_t> samples);
  // Throws BadInput if a value is not finite.
  void write_floats(uint32_t y, std::span<const Rgba> values);

  // Whether every alpha so far has been one. It is known only for a scalar or a coverage.
  bool is_opaque() const { return is_opaque_; }
  TexelImage finish() &&;

 private:
  template <typename Sample>
  void convert_integers(uint32_t y, std::span<const Sample> samples);
  // Returns the texels of those rows.
  std::span<uint32_t> begin(bool from_floats, uint32_t y, size_t count);
  bool keeps_color() const;
  uint32_t encode(Rgba value);

  std::string name_;
  ImageUse use_;
  TexelImage image_;
  bool is_opaque_ = true;
  std::vector<float> linear_;  // Of each integer sample.
};

}  // namespace ferry
