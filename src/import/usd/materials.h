#pragma once

#include "import/primvar_tables.h"
#include "import/tessellation/cage.h"
#include "import/usd/textures.h"

namespace ferry::usd {

// The materials that have arrived, as geometry uses them. It may outlive the stream.
struct PartsByKey {
  // The material that a record's field names. Throws BadInput if it has not arrived.
  const CagePart& find(const Json& key) const;

  std::map<std::string, CagePart> all;
};

// The materials of a stream. Their images go to the sink as they arrive.
class Materials {
 public:
  explicit Materials(UdimSink& sink) : sink_(sink) {}

  void add(const Record& record);
  void add_instance_table(const Record& record, const PrimvarTables& tables);
  std::shared_ptr<const PartsByKey> parts() const { return parts_; }

 private:
  // Binds the input's layers, and returns the factor that they start from: one if it is absent.
  Rgb bind(const Json& input, TextureTarget target, TextureUse use, Material& material,
           const std::optional<Layer>& cut_out = {});
  void bind(const Layer& layer, TextureTarget target, Material& material);
  void bind_network(const Json& network, Material& material);
  void bind_cut_out(const Json& input, Material& material);
  std::optional<Displacement> read_displacement(const Json& input);

  UdimSink& sink_;
  Textures textures_;
  const std::shared_ptr<PartsByKey> parts_ = std::make_shared<PartsByKey>();
  std::map<std::string, AssetKey> instance_tables_;
};

}  // namespace ferry::usd
