#pragma once

#include "import/byte_source.h"
#include "import/importer.h"
#include "import/texture.h"
#include "import/usd/records.h"

namespace ferry::usd {

// A file that the translator has found, which may be a range of a .usdz.
ByteSource open_file(const Json& file);

// One input of a material: a factor, and perhaps an image that it multiplies.
struct Input {
  Texture texture;
  TextureBinding binding;  // Of that image. It has no target yet.
};

// Reads the inputs of materials. Each image is opened once, however many of them use it, and none
// is decoded until the baker wants it.
class Textures {
 public:
  explicit Textures(Warnings& warnings) : warnings_(warnings) {}

  // `use` decides how an image that is computed from others is stored.
  Input read(const Json& input, TextureUse use, const std::string& place);

 private:
  Texture read_image(const Json& image);
  std::shared_ptr<const Pattern> read_pattern(const Json& file, const Json& image);

  Warnings& warnings_;
  std::map<AssetKey, std::shared_ptr<const Pattern>> patterns_;
};

}  // namespace ferry::usd
