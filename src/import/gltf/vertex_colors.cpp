#include "import/gltf/vertex_colors.h"

#include "import/primvar_tables.h"
#include "shading/material/parameter_table.h"

namespace ferry::gltf {

void tint_by_vertices(Material& material, std::span<const std::string_view> parameters,
                      bool has_textures) {
  using enum ProgramInput;
  ProgramWriter writer;
  std::vector<int> color;
  if (has_textures || material.extras.is_anisotropic()) {
    const int u = writer.input(kSecondU);
    const int v = writer.input(kSecondV);
    for (const float channel : {0.0f, 1.0f, 2.0f})
      color.push_back(writer.add(Operation::kTable, {u, v, writer.constant(channel)}));
    material.bindings.push_back(primvar_table_binding(3));
  } else {
    color = {writer.input(kU), writer.input(kV), writer.input(kSecondU)};
  }
  for (const std::string_view parameter : parameters) {
    const auto row = static_cast<uint16_t>(row_of_parameter(parameter));
    std::vector<int> product = color;
    for (int own = writer.add(Operation::kLoad, {}, row); int& channel : product)
      channel = writer.add(Operation::kMultiply, {channel, own++});
    writer.add(Operation::kStore, product, row);
  }
  material.network.program = std::make_shared<const Program>(std::move(writer).finish());
}

void paint_vertices(Mesh& mesh, std::span<const float> colors, size_t channels) {
  std::vector<std::vector<Vec2f>> pairs(2);
  for (size_t first = 0; first < colors.size(); first += channels) {
    pairs[0].push_back({colors[first], colors[first + 1]});
    pairs[1].push_back({colors[first + 2], 0});
  }
  if (mesh.material->network.facts().images > 0) {
    mesh.primvars = std::move(pairs);
  } else {
    mesh.uvs = std::move(pairs[0]);
    mesh.second_uvs = std::move(pairs[1]);
  }
}

}  // namespace ferry::gltf
