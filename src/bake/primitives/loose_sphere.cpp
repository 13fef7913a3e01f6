#include "bake/region_draft.h"
#include "bake/source_chunk.h"

namespace ferry {

void store(std::span<const LooseSphere* const> spheres, RegionDraft& draft) {
  for (const LooseSphere* s : spheres) {
    const auto [surface, index] = draft.name(s->mesh, s->index, s->material);
    draft.contents.spheres.push_back({s->center, s->radius, surface, index});
  }
}

void arrange(std::type_identity<LooseSphere>, Bvh tree, RegionDraft& draft) {
  draft.contents.sphere_nodes = std::move(tree.nodes);
  draft.contents.spheres = permuted(draft.contents.spheres, tree.order);
}

void write_chunk(std::span<const LooseSphere> spheres, Numbering<uint64_t>& materials,
                 SectionWriter& writer) {
  std::vector<LooseSphere> records(spheres.begin(), spheres.end());
  for (LooseSphere& s : records) s.material = materials(s.material);
  writer.add(records);
}

void read_chunk(SectionReader& reader, std::vector<LooseSphere>& spheres) {
  spheres = reader.next_copy<LooseSphere>();
  reader.require(spheres.size() <= kMaxChunkItems, "it has too many spheres");
  for (const LooseSphere& s : spheres)
    reader.require(is_near(s.center) && s.radius > 0 && s.radius < kMaxCoordinate,
                   "a sphere is wild");
}

}  // namespace ferry
