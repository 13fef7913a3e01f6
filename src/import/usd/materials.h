#pragma once

#include "import/tessellation/cage.h"
#include "import/usd/textures.h"

namespace ferry::usd {

// The materials of a stream. Their images go to the sink as they arrive.
class Materials {
 public:
  Materials(UdimSink& sink, Warnings& warnings) : sink_(sink), textures_(warnings) {}

  void add(const Record& record);
  // The material that a record's field names. Throws BadInput if it has not arrived.
  const CagePart& find(const Json& key) const;

 private:
  // Returns the factor, and binds the image if there is one.
  Rgb bind(const Record& record, std::string_view name, TextureTarget target, TextureUse use,
           Rgb fallback, Material& material);
  void bind_cut_out(const Record& record, Material& material);
  std::optional<Displacement> read_displacement(const Record& record);

  UdimSink& sink_;
  Textures textures_;
  std::map<std::string, CagePart> materials_;
};

}  // namespace ferry::usd
