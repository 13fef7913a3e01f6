#pragma once

#include <unordered_set>

#include "import/gltf/document.h"
#include "import/image_file.h"
#include "import/importer.h"
#include "import/udim_sink.h"

namespace ferry::gltf {

// Makes bindings of the `textureInfo`s of materials, and hands the sink the images that they use.
class Textures {
 public:
  // A change to every texel of an image. `id` tells it from any other change.
  struct Recoding {
    uint64_t id = 0;
    std::function<uint32_t(uint32_t texel)> apply;
    std::optional<TexelFormat> format;  // Of the result, if it is not the image's own.
  };

  Textures(const Document& document, UdimSink& sink, Warnings& warnings);

  // Which TEXCOORD set a textureInfo reads.
  static uint64_t uv_set(const Json& info);

  // Whether both textureInfos are there, and read one image.
  bool share_an_image(const Json& info, const Json& other) const;

  // Nothing if the image is missing, or is only in a format that an extension adds. If it is also
  // the mask, under the recoding `cut_out`, it is padded.
  std::optional<TextureBinding> bind(const Json& info, TextureTarget target, uint8_t channel,
                                     const Recoding& recoding,
                                     const std::optional<Recoding>& cut_out);

 private:
  void add_image(AssetKey key, const Json& image, TextureTarget target, const Recoding& recoding,
                 const std::optional<Recoding>& cut_out);

  const Document& document_;
  UdimSink& sink_;
  Warnings& warnings_;
  std::vector<AssetKey> image_keys_;
  std::unordered_set<AssetKey> added_;
};

}  // namespace ferry::gltf
