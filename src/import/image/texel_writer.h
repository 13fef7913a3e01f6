#pragma once

#include "import/image_file.h"

namespace ferry {

// Turns a decoder's samples into the texels that a use calls for.
class TexelWriter {
 public:
  TexelWriter(std::string name, const ImageHeader& header, ImageUse use);

  uint32_t width() const { return image_.width; }
  uint32_t height() const { return image_.height; }

  // The whole image, four samples a texel.
  void write_integers(std::span<const uint8_t> samples);
  void write_integers(std::span<const uint16_t> samples);
  // Whole rows, from row `y` down. Throws BadInput if a value is not finite.
  void write_floats(uint32_t y, std::span<const Rgba> values);

  TexelImage finish() &&;

 private:
  template <typename Sample>
  void convert_integers(std::span<const Sample> samples);
  void begin(TexelFormat color_format);
  uint32_t encode(Rgba value) const;

  std::string name_;
  ImageUse use_;
  TexelImage image_;
};

}  // namespace ferry
