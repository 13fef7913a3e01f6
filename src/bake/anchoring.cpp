#include "bake/anchoring.h"

#include <numeric>

#include "bake/emitters.h"

namespace ferry {

void MeshDetail::add(const std::array<Vec3d, 3>& triangle) {
  const auto& [a, b, c] = triangle;
  const Vec3d lower = min(min(a, b), c);
  const Vec3d upper = max(max(a, b), c);
  const double size = max_component(upper - lower);
  if (a == b || b == c || c == a) return;
  lower_ = min(lower_, lower);
  upper_ = max(upper_, upper);
  const int exponent = static_cast<int>(std::bit_cast<uint64_t>(size) >> 52) - 1023;
  ++by_exponent_.at(max(exponent, kLeastExponent) - kLeastExponent);
}

// The size, rounded down, of the triangle that so many are finer than. It passes over those that
// are under `least`.
double MeshDetail::size_after(uint32_t count, double least) const {
  uint32_t seen = 0;
  double size = std::ldexp(1.0, kLeastExponent);
  for (const uint32_t more : by_exponent_) {
    if (size >= least) seen += more;
    if (seen > count) return size;
    size *= 2;
  }
  return kInfinity;
}

// At that distance the mesh is under 128 steps across, or a sixteenth of its triangles are under
// sixteen steps long, or a dozen that its own floats hold well are about to collapse.
double MeshDetail::tolerance() const {
  const uint32_t total = std::reduce(by_exponent_.begin(), by_exponent_.end());
  if (total == 0) return kInfinity;
  const double extent = max_component(upper_ - lower_);
  return min(extent * 0x1p16,
             min(size_after(total / 16, 0) * 0x1p20, size_after(11, extent * 0x1p-16) * 0x1p22));
}

void PointSpread::add(Vec3d point) {
  constexpr double kFarthest = 0x1p80;
  Cell cell;
  for (int axis = 0; axis < 3; ++axis)
    cell[axis] = std::floor(clamp(point[axis], -kFarthest, kFarthest) / spacing_) * spacing_;
  cells_.insert(cell);
  if (cells_.size() > kMostCells) coarsen_to(2 * spacing_);
}

void PointSpread::coarsen_to(double spacing) {
  spacing_ = spacing;
  for (const auto [x, y, z] : std::exchange(cells_, {})) add({x, y, z});
}

void PointSpread::write(SectionWriter& writer) const {
  writer.add_one(spacing_);
  writer.add(std::vector(cells_.begin(), cells_.end()));
}

void PointSpread::add(SectionReader& reader) {
  const double spacing = reader.next_one<double>();
  reader.require(std::isnormal(spacing), "its grid makes no sense");
  if (spacing > spacing_) coarsen_to(spacing);
  for (const auto [x, y, z] : reader.next<Cell>()) {
    reader.require(is_finite(Vec3d{x, y, z}), "its grid makes no sense");
    add({x, y, z});
  }
}

void FineMeshes::add(const Entry& entry) {
  entries_.insert(entry);
  if (entries_.size() > kMost) entries_.erase(std::prev(entries_.end()));
}

double FineMeshes::limit() const {
  return entries_.size() < kMost ? kInfinity : entries_.rbegin()->tolerance;
}

void FineMeshes::write(SectionWriter& writer) const {
  writer.add(std::vector(entries_.begin(), entries_.end()));
}

void FineMeshes::add(SectionReader& reader) {
  for (const Entry& entry : reader.next<Entry>()) {
    const auto [x, y, z] = entry.translation;
    reader.require(entry.tolerance >= 0 && is_finite(Vec3d{x, y, z}), "its grid makes no sense");
    add(entry);
  }
}

void AnchoredTally::add(const std::array<Vec3d, 3>& corners, bool emits, const MeshSpace& space) {
  ++given;
  if (emits) ++emissive_given;
  const LooseTriangle triangle = rounded(UnroundedTriangle{.corners = corners}, space.origin);
  if (is_collapsed(triangle)) return;
  ++triangles;
  if (emits) ++emissive_triangles;
  bounds.add(box_of(triangle));
}

void AnchoredTally::add(const PlacedMesh& mesh, const MeshSpace& space) {
  const bool is_emitter = emits(mesh.material());
  for (size_t index = 0; index < mesh.size(); ++index) add(mesh.corners(index), is_emitter, space);
}

void AnchoredTally::add(const AnchoredTally& other) {
  given += other.given;
  bricks += other.bricks;
  emissive_given += other.emissive_given;
  triangles += other.triangles;
  emissive_triangles += other.emissive_triangles;
  bounds.add(other.bounds);
}

}  // namespace ferry
