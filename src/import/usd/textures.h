#pragma once

#include "import/byte_source.h"
#include "import/texture.h"
#include "import/usd/records.h"

namespace ferry::usd {

// A file that the translator has found, which may be a range of a .usdz.
ByteSource open_file(const Json& file);
// The image of a dome, in linear Rec. 709.
TexelImage read_sky(const Json& file);

// One of the textures that make up an input of a material.
struct Layer {
  std::shared_ptr<const Pattern> pattern;
  TextureBinding binding;  // It has no target yet.
  TextureMath math;
};

// Reads the layers that translator/shading/textures.py writes. Each image is opened once, however
// many of them use it, and none is decoded until the baker wants it.
class Textures {
 public:
  // `use` decides how an image that is computed from others is stored.
  Layer read(const Json& json, TextureUse use);

 private:
  Texture read_image(const Json& image);
  std::shared_ptr<const Pattern> read_pattern(const Json& file, const Json& image);

  std::map<AssetKey, std::shared_ptr<const Pattern>> patterns_;
};

Rgb rgb_of(const Json& numbers);

}  // namespace ferry::usd
