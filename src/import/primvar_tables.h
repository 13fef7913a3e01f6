#pragma once

#include "bake/scene_sink.h"

namespace ferry {

// Stands for a mesh's own table among the images of a material's program.
TextureBinding primvar_table_binding(uint32_t channels);
bool reads_own_table(const Material& material);

// Moves the primvars of meshes into tables (shading/network/primvar_layout.h), and gives those to
// a sink as textures. They wait for the baker in a scratch file. It is safe to share between
// threads.
class PrimvarTables {
 public:
  explicit PrimvarTables(SceneSink& sink);

  // If the mesh's material has such a binding, the result has a material that names its table, and
  // its second set of uv has its places in that. Primvars that the mesh lacks are zero.
  Mesh tabulate(Mesh mesh) const;
  // `rows` has so many channels for each instance in turn. Returns the key of their table.
  AssetKey add_instances(std::span<const float> rows, uint32_t channels) const;

 private:
  struct Spool;

  AssetKey add(uint32_t width, std::span<const float> values) const;

  SceneSink& sink_;
  std::shared_ptr<Spool> spool_;
};

}  // namespace ferry
