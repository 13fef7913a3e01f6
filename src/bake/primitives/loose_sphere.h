#pragma once

#include "bake/numbering.h"
#include "geometry/bvh_builder.h"
#include "scene/primitives/spheres.h"

namespace ferry {

class RegionDraft;

template <typename Real>
struct BasicLooseSphere {
  using Unrounded = BasicLooseSphere<double>;

  Vec3<Real> center;
  Real radius;
  uint32_t index;
  uint32_t material;
  uint64_t mesh;
};
using LooseSphere = BasicLooseSphere<float>;

inline uint64_t hash_of_shape(const LooseSphere::Unrounded& s) {
  return hash_bytes(bytes_of(std::span(&s, 1)).first(4 * sizeof(double)));
}
inline std::array<Vec3d, 3> outline_of(const LooseSphere::Unrounded& s) {
  const double r = s.radius * 1.001;
  return {s.center - Vec3d{r, r, r}, s.center + Vec3d{r, r, r}, s.center + Vec3d{r, -r, r}};
}
inline ByteView used_bytes_of(const LooseSphere& s) { return bytes_of(std::span(&s, 1)); }
inline LooseSphere rounded(const LooseSphere::Unrounded& s, Vec3d origin) {
  return {to_float(s.center - origin), to_float(s.radius), s.index, s.material, s.mesh};
}
inline bool is_collapsed(const LooseSphere& s) { return !(s.radius > 0); }
inline Box box_of(const LooseSphere& s) {
  return Spheres::box(Spheres::Shape{s.center.x, s.center.y, s.center.z, s.radius});
}

void store(std::span<const LooseSphere* const> spheres, RegionDraft& draft);
void arrange(std::type_identity<LooseSphere>, Bvh tree, RegionDraft& draft);
void write_chunk(std::span<const LooseSphere> spheres, Numbering<uint64_t>& materials,
                 SectionWriter& writer);
void read_chunk(SectionReader& reader, std::vector<LooseSphere>& spheres);

}  // namespace ferry
