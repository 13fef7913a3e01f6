#include "scene/region.h"

#include <algorithm>

#include "base/formats.h"
#include "base/sections.h"
#include "shading/material/parameter_table.h"

namespace ferry {
namespace {

template <typename Arrays, typename Visit>
void for_each_array(Arrays& region, bool is_extended, Visit visit) {
  visit(region.triangle_nodes);
  visit(region.triangles);
  visit(region.vertices);
  visit(region.uvs);
  visit(region.surfaces);
  visit(region.materials);
  visit(region.bindings);
  visit(region.instance_nodes);
  visit(region.instances);
  visit(region.cut_instance_nodes);
  visit(region.cut_instances);
  if (!is_extended) return;
  visit(region.extras);
  visit(region.maths);
  visit(region.second_uvs);
}

void check_bindings(const Region& region, const SectionReader& reader) {
  const bool is_extended = region.is_extended();
  reader.require(!is_extended || (region.extras.size() == region.materials.size() &&
                                  region.maths.size() == region.bindings.size()),
                 "its materials and their extras differ in number");
  const TextureTarget last = is_extended ? kLastTextureTarget : TextureTarget::kAlpha;
  const int uv_sets = is_extended && !region.second_uvs.empty() ? 2 : 1;
  for (const TextureBinding& binding : region.bindings) {
    reader.require(binding.target <= last && binding.channel < 4 && binding.uv_set < uv_sets &&
                       binding.normal_frame <= NormalFrame::kOfUvWithVUp,
                   "a texture is bound to nothing");
  }
}

void check(const Region& region, const SectionReader& reader) {
  reader.require(is_sound_bvh(region.triangle_nodes, region.triangles.size()) &&
                     is_sound_bvh(region.instance_nodes, region.instances.size()) &&
                     is_sound_bvh(region.cut_instance_nodes, region.cut_instances.size(), 1),
                 "a tree leads outside it");
  for (const size_t count : {region.uvs.size(), region.second_uvs.size()}) {
    reader.require(count == 0 || count == region.vertices.size(),
                   "its vertices and UVs differ in number");
  }
  for (const RegionTriangle& triangle : region.triangles) {
    reader.require(std::ranges::max(triangle.vertices) < region.vertices.size() &&
                       triangle.surface < region.surfaces.size(),
                   "a triangle refers to something that is not there");
  }
  for (const RegionSurface& surface : region.surfaces) {
    reader.require(
        surface.material < region.materials.size() &&
            (surface.cut_out == RegionSurface::kOpaque || surface.cut_out < region.bindings.size()),
        "a surface refers to something that is not there");
  }
  for (const RegionMaterial& material : region.materials) {
    reader.require(
        size_t{material.first_binding} + material.binding_count <= region.bindings.size(),
        "a material refers to a texture that is not there");
  }
  reader.require(
      region.excesses.empty() ||
          region.excesses.size() == region.instances.size() + region.cut_instances.size(),
      "its instances and their excesses differ in number");
  check_bindings(region, reader);
}

}  // namespace

Bytes encode_region(const RegionContents& contents) {
  SectionWriter writer(contents.is_extended() ? kExtendedRegionTag : kRegionTag);
  for_each_array(contents, contents.is_extended(), [&](const auto& array) { writer.add(array); });
  if (!contents.excesses.empty()) writer.add(contents.excesses);
  return std::move(writer).finish();
}

Region::Region(SettledBytes blob, const std::string& name) : blob_(std::move(blob)) {
  const bool has_extension = text_of(blob_.view()).starts_with(kExtendedRegionTag);
  SectionReader reader(blob_.view(), has_extension ? kExtendedRegionTag : kRegionTag, name);
  for_each_array(*this, has_extension,
                 [&]<typename T>(std::span<const T>& array) { array = reader.next<T>(); });
  if (!reader.at_end()) excesses = reader.next<Vec3f>();
  check(*this, reader);
  for (const RegionMaterial& material : materials)
    has_sheets_ = has_sheets_ || material.parameters.thin_walled != 0;
}

}  // namespace ferry
