#include "scene/region.h"

#include <algorithm>

#include "base/sections.h"

namespace ferry {
namespace {

constexpr std::string_view kTag = "FerryRg2";

template <typename Arrays, typename Visit>
void for_each_array(Arrays& region, Visit visit) {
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
}

void check(const Region& region, const SectionReader& reader) {
  reader.require(is_sound_bvh(region.triangle_nodes, region.triangles.size()) &&
                     is_sound_bvh(region.instance_nodes, region.instances.size()) &&
                     is_sound_bvh(region.cut_instance_nodes, region.cut_instances.size(), 1),
                 "a tree leads outside it");
  reader.require(region.uvs.empty() || region.uvs.size() == region.vertices.size(),
                 "its vertices and UVs differ in number");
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
  for (const TextureBinding& binding : region.bindings) {
    reader.require(binding.target <= TextureTarget::kAlpha && binding.channel < 4,
                   "a texture is bound to nothing");
  }
}

}  // namespace

Bytes encode_region(const RegionContents& contents) {
  SectionWriter writer(kTag);
  for_each_array(contents, [&](const auto& array) { writer.add(array); });
  return std::move(writer).finish();
}

Region::Region(SettledBytes blob, const std::string& name) : blob_(std::move(blob)) {
  SectionReader reader(blob_.view(), kTag, name);
  for_each_array(*this, [&]<typename T>(std::span<const T>& array) { array = reader.next<T>(); });
  check(*this, reader);
  for (const RegionMaterial& material : materials)
    has_sheets_ = has_sheets_ || material.parameters.thin_walled != 0;
}

}  // namespace ferry
