#pragma once

#include "bake/numbering.h"
#include "bake/voxels.h"
#include "base/sections.h"
#include "geometry/bvh_builder.h"

// Bricks as the baker sees them. The functions are those of loose_triangle.h.
namespace ferry {

class RegionDraft;

// The baker counts items to bound bytes, and a brick counts as so many.
inline constexpr uint64_t kBrickHeft = 48;

struct LooseBrick {
  using Unrounded = LooseBrick;  // It stays in its grid's own space.

  Brick brick;
  VolumeLook look;
  Majorant majorant;
  uint32_t index;
  uint32_t material;
  uint64_t mesh;
};
static_assert(sizeof(LooseBrick) == sizeof(Brick) + sizeof(VolumeLook) + 24);

inline ByteView used_bytes_of(const LooseBrick& loose) { return bytes_of(std::span(&loose, 1)); }
inline uint64_t hash_of_shape(const LooseBrick& loose) {
  return hash_bytes(used_bytes_of(loose).first(offsetof(LooseBrick, index)));
}

inline std::array<Vec3d, 3> outline_of(const Brick& brick) {
  const Box box = brick.extent.box();
  return {to_double(box.lower), to_double(box.center()), to_double(box.upper)};
}
inline std::array<Vec3d, 3> outline_of(const LooseBrick& loose) { return outline_of(loose.brick); }

inline LooseBrick rounded(const LooseBrick& loose, Vec3d /*origin*/) { return loose; }
inline bool is_collapsed(const LooseBrick&) { return false; }
inline Box box_of(const LooseBrick& loose) { return loose.brick.extent.box(); }

void store(std::span<const LooseBrick* const> bricks, RegionDraft& draft);
// Its items are the macrocells.
Bvh tree_of(std::type_identity<LooseBrick>, std::span<const Box> boxes, BvhOptions options,
            RegionDraft& draft);
void arrange(std::type_identity<LooseBrick>, Bvh tree, RegionDraft& draft);

void write_chunk(std::span<const LooseBrick> bricks, Numbering<uint64_t>& materials,
                 SectionWriter& writer);
void read_chunk(SectionReader& reader, std::vector<LooseBrick>& bricks);

}  // namespace ferry
