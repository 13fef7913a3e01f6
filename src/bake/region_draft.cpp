#include "bake/region_draft.h"

#include "bake/emitters.h"

namespace ferry {

// A whole name from content would cost each primitive a surface. Only a light needs it, to find its
// row in the table. For the rest an id just settles ties, and the material and 32 bits do that,
// with the hash of the primitive's shape where they are not enough.
RegionDraft::Name RegionDraft::name(uint64_t mesh, uint32_t index, uint32_t material) {
  if (index == kUnnumbered && !emits(table_[material]))
    index = static_cast<uint32_t>(std::exchange(mesh, table_[material].fingerprint.low));
  const uint32_t surface = surfaces_({mesh, material});
  if (surface == contents.surfaces.size()) contents.surfaces.push_back(surface_of(mesh, material));
  return {surface, index};
}

RegionSurface RegionDraft::surface_of(uint64_t mesh, uint32_t material_number) {
  const auto [entry, is_new] = materials_.try_emplace(material_number);
  RegionSurface& surface = entry->second;
  if (is_new) {
    const BakedMaterial& material = *used_.emplace_back(&table_[material_number]);
    std::vector<TextureBinding>& bindings = contents.bindings;
    surface.material = static_cast<uint32_t>(contents.materials.size());
    contents.materials.push_back(
        {material.name, material.object, static_cast<uint32_t>(bindings.size()),
         static_cast<uint32_t>(material.bindings.size()) - material.network.facts().images,
         material.parameters,
         networks_.add(material.network, contents.networks, contents.program_steps)});
    bindings.insert(bindings.end(), material.bindings.begin(), material.bindings.end());
    surface.cut_out =
        material.cut_out ? static_cast<uint32_t>(bindings.size()) : RegionSurface::kOpaque;
    if (material.cut_out) bindings.push_back(*material.cut_out);
  }
  return {mesh, surface.material, surface.cut_out};
}

bool RegionDraft::needs_second_uvs() const {
  return std::ranges::any_of(used_, [](const BakedMaterial* one) { return one->needs_uvs(1); });
}

uint64_t RegionDraft::bytes() const {
  // A cell that was cut to make room for a program would only have it on both sides.
  const size_t free_steps = min(contents.program_steps.size(), 2 * ProgramFacts::kMostValues);
  return bytes_of_records(contents) - free_steps * sizeof(ProgramStep) +
         bytes_of(unpacked.triangles).size() + bytes_of(unpacked.vertices).size() +
         bytes_of(unpacked.uvs).size() + bytes_of(unpacked.second_uvs).size();
}

void RegionDraft::extend() {
  if (std::ranges::none_of(used_, &BakedMaterial::is_extended)) return;
  for (const BakedMaterial* material : used_)
    material->append_extension(contents.extras, contents.maths);
}

}  // namespace ferry
