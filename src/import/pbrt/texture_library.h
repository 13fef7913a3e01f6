#pragma once

#include "import/pbrt/definitions.h"
#include "import/pbrt/spectrum.h"
#include "import/texture.h"

namespace ferry::pbrt {

// Turns parameters and Texture statements into Textures, each when it is first used.
class TextureLibrary {
 public:
  TextureLibrary(const Context& context, Definitions& definitions)
      : context_(context), definitions_(definitions) {}

  // A parameter that may be a value or may name a texture. Nothing if it is absent.
  std::optional<Texture> find(Statement& statement, std::string_view name, TextureUse use,
                              SpectrumUse spectrum_use = SpectrumUse::kReflectance);
  Texture get(Statement& statement, std::string_view name, TextureUse use, float fallback) {
    return find(statement, name, use).value_or(Texture::constant(fallback));
  }

  // `gap` is what a UDIM set shows where it has no tile, unless it is a cut-out. If the file is
  // missing, that is reported, and there is no texture.
  std::optional<Texture> image(const std::string& file_name, const Place& place, TextureUse use,
                               bool srgb, Rgba gap = {});

 private:
  Texture named(const std::string& name, const Place& place, TextureUse use);
  Texture build(Statement& statement, TextureUse use);
  Texture image_map(Statement& statement, TextureUse use);
  Texture mixture(Statement& statement, TextureUse use, const Texture& a, const Texture& b,
                  const Texture& amount) const;
  Texture bilinear(Statement& statement, TextureUse use);
  UvTransform mapping(Statement& statement) const;
  AssetKey file_key(const std::filesystem::path& path, const Place& place);

  const Context& context_;
  Definitions& definitions_;
  std::map<std::pair<const Statement*, TextureUse>, Texture> built_;
  std::map<std::filesystem::path, AssetKey> file_keys_;
  std::map<std::string, uint32_t> namesakes_;
  int depth_ = 0;
};

}  // namespace ferry::pbrt
