#include "scene/region.h"

#include <algorithm>
#include <map>

#include "base/formats.h"
#include "scene/primitives/triangle_packing.h"
#include "scene/released/convert.h"
#include "shading/material/parameter_table.h"

namespace ferry {
namespace {

// In the order of the blob, so a new one goes last. Growing records come with their number.
void for_each_section(auto& region, auto visit) {
  visit(region.triangle_nodes);
  visit(region.triangle_words);
  visit(region.surfaces);
  visit(region.materials);
  visit(region.bindings);
  visit(region.instance_nodes);
  visit(region.instances);
  visit(region.cut_instance_nodes);
  visit(region.cut_instances);
  visit(region.excesses);
  visit(region.extras, region.materials.size());
  visit(region.maths, region.bindings.size());
  CurveView::for_each_section(region.curves, visit);
  MotionArrays<ViewedArray>::for_each_section(region.motion, visit);
  visit(region.brick_nodes);
  visit(region.macrocells);
  visit(region.bricks);
  visit(region.volume_looks);
  visit(region.brick_values);
  visit(region.brick_tints);
  visit(region.networks);
  visit(region.program_steps);
  visit(region.curves.rolls);
}

void read_sections(SectionReader& reader, RegionView& region) {
  reader.require_tag(kRegionTag);
  for_each_section(region,
                   [&](auto& section, auto... count) { reader.read_optional(section, count...); });
  reader.require_end();
}

void check_bindings(const Region& region, const SectionReader& reader) {
  const bool is_extended = region.is_extended();
  reader.require(!is_extended || (region.extras.size() == region.materials.size() &&
                                  region.maths.size() == region.bindings.size()),
                 "its materials and their extras differ in number");
  const TextureTarget last = is_extended ? kLastTextureTarget : TextureTarget::kAlpha;
  const int uv_sets = is_extended ? 2 : 1;
  for (const TextureBinding& binding : region.bindings) {
    reader.require(binding.target <= last && binding.channel < 4 && binding.uv_set < uv_sets &&
                       binding.normal_frame <= NormalFrame::kOfUvWithVUp,
                   "a texture is bound to nothing");
  }
}

void check_networks(const Region& region, const SectionReader& reader) {
  std::map<StepRange, std::optional<ProgramFacts>> known;
  const auto facts_of = [&](StepRange steps) {
    if (!known.contains(steps)) known[steps] = steps.facts_among(region.program_steps);
    return known[steps];
  };
  for (const RegionMaterial& material : region.materials) {
    if (material.network == 0) continue;
    reader.require(region.is_extended() && material.network <= region.networks.size(),
                   "a material refers to a network that is not there");
    const RegionNetwork& network = region.networks[material.network - 1];
    const std::optional<ProgramFacts> facts = facts_of(network.program);
    const size_t first_image = size_t{material.first_binding} + material.binding_count;
    reader.require(
        facts && facts_of(network.cut_out) && first_image + facts->images <= region.bindings.size(),
        "a shading network makes no sense");
  }
}

void check_bricks(const Region& region, const SectionReader& reader) {
  const auto is_sound = [&](const RegionBrick& brick) {
    return brick.is_sound() && brick.surface < region.surfaces.size() &&
           brick.macrocell < region.macrocells.size() &&
           (brick.values == RegionBrick::kNone || brick.values < region.brick_values.size()) &&
           (brick.tints == RegionBrick::kNone || brick.tints < region.brick_tints.size());
  };
  const auto is_sound_macrocell = [&](const RegionMacrocell& cell) {
    for (int x = 0; x < kMacrocellSide; ++x) {
      if (size_t{cell.first_brick[x]} + std::popcount(cell.has_brick[x]) > region.bricks.size())
        return false;
    }
    return is_finite(cell.lower) &&
           BrickExtent{{}, cell.brick_size, cell.least, cell.most}.is_sound() &&
           max(std::ranges::max(cell.last_layer[0]), std::ranges::max(cell.last_layer[1])) <
               kMacrocellSide &&
           cell.surface < region.surfaces.size() && cell.look < region.volume_looks.size();
  };
  reader.require(is_sound_bvh(region.brick_nodes, region.macrocells.size()) &&
                     std::ranges::all_of(region.macrocells, is_sound_macrocell) &&
                     std::ranges::all_of(region.bricks, is_sound) &&
                     std::ranges::all_of(region.volume_looks, &VolumeLook::is_sound),
                 "a volume makes no sense");
}

void check(const Region& region, const SectionReader& reader) {
  reader.require(is_sound_bvh(region.triangle_nodes, region.triangle_words.size()) &&
                     is_sound_bvh(region.instance_nodes, region.instances.size()) &&
                     is_sound_bvh(region.cut_instance_nodes, region.cut_instances.size(), 1),
                 "a tree leads outside it");
  reader.require(has_sound_clusters(region), "a triangle refers to something that is not there");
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
  check_networks(region, reader);
  check_bricks(region, reader);
  check_curves(region.curves, region.surfaces.size(), reader);
  check_motion(region, reader);
}

}  // namespace

Bytes encode_region(const RegionContents& contents) {
  SectionWriter writer(kRegionTag);
  for_each_section(contents,
                   [&](const auto& section, auto...) { writer.add_optional(bytes_of(section)); });
  return std::move(writer).finish();
}

uint64_t bytes_of_records(const RegionContents& contents) {
  uint64_t bytes = 0;
  for_each_section(contents,
                   [&](const auto& section, auto...) { bytes += bytes_of(section).size(); });
  return bytes;
}

Region::Region(Bytes blob, const std::string& name, Settle settle)
    : is_converted_(released::convert_region(blob, name)), blob_(settle(std::move(blob))) {
  SectionReader reader(blob_.view(), name);
  read_sections(reader, *this);
  check(*this, reader);
  curve_looks_ = CurveLooks(*this);
  for (const RegionMaterial& material : materials)
    has_sheets_ = has_sheets_ || material.parameters.thin_walled != 0;
}

}  // namespace ferry
