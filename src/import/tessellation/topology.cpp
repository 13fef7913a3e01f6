#include "import/tessellation/topology.h"

#include <opensubdiv/far/topologyDescriptor.h>

#include <algorithm>
#include <numeric>

#include "base/error.h"

namespace ferry {
namespace {

namespace far = OpenSubdiv::Far;
namespace sdc = OpenSubdiv::Sdc;

const int* as_ints(const std::vector<uint32_t>& indices) {
  return reinterpret_cast<const int*>(indices.data());
}

// OpenSubdiv sees a seam wherever the corners at a point have different indices. So corners that
// have the same point and the same value are given the same index, whatever the file says.
template <typename T>
CornerValues<T> weld(const Cage& cage, const CornerValues<T>& attribute) {
  if (attribute.indices.empty()) return {};
  const auto key = [&](uint32_t corner) {
    return std::pair(cage.face_points[corner], std::bit_cast<std::array<uint32_t, sizeof(T) / 4>>(
                                                   cage.at_corner(attribute, corner)));
  };
  std::vector<uint32_t> corners(cage.face_points.size());
  std::iota(corners.begin(), corners.end(), 0);
  std::ranges::sort(corners, {}, key);
  CornerValues<T> welded{.indices = std::vector<uint32_t>(corners.size())};
  for (size_t i = 0; i < corners.size(); ++i) {
    if (i == 0 || key(corners[i]) != key(corners[i - 1])) {
      welded.values.push_back(cage.at_corner(attribute, corners[i]));
    }
    welded.indices[corners[i]] = welded.values.size() - 1;
  }
  return welded;
}

far::TopologyRefinerFactory<far::TopologyDescriptor>::Options rules_of(const Cage& cage) {
  using Rules = sdc::Options;
  constexpr Rules::VtxBoundaryInterpolation kBoundaries[] = {
      Rules::VTX_BOUNDARY_NONE, Rules::VTX_BOUNDARY_EDGE_ONLY, Rules::VTX_BOUNDARY_EDGE_AND_CORNER};
  constexpr Rules::FVarLinearInterpolation kUvRules[] = {
      Rules::FVAR_LINEAR_NONE,          Rules::FVAR_LINEAR_CORNERS_ONLY,
      Rules::FVAR_LINEAR_CORNERS_PLUS1, Rules::FVAR_LINEAR_CORNERS_PLUS2,
      Rules::FVAR_LINEAR_BOUNDARIES,    Rules::FVAR_LINEAR_ALL};
  Rules rules;
  rules.SetVtxBoundaryInterpolation(kBoundaries[static_cast<int>(cage.boundary)]);
  rules.SetFVarLinearInterpolation(kUvRules[static_cast<int>(cage.uv_rule)]);
  if (cage.smooth_triangles) rules.SetTriangleSubdivision(Rules::TRI_SUB_SMOOTH);
  if (cage.scheme == Cage::Scheme::kBilinear) return {sdc::SCHEME_BILINEAR, rules};
  return {cage.scheme == Cage::Scheme::kLoop ? sdc::SCHEME_LOOP : sdc::SCHEME_CATMARK, rules};
}

// Each edge of each crease, as two points and a sharpness. OpenSubdiv would print a complaint of a
// pair that is no edge of the cage, so those are left out.
std::pair<std::vector<uint32_t>, std::vector<float>> crease_edges(const Cage& cage) {
  std::map<std::pair<uint32_t, uint32_t>, float> wanted;
  const bool is_per_crease = cage.crease_sharpness.size() == cage.crease_lengths.size();
  for (size_t crease = 0, first = 0, edge = 0; crease < cage.crease_lengths.size(); ++crease) {
    for (size_t i = first + 1; i < first + cage.crease_lengths[crease]; ++i, ++edge) {
      wanted[std::minmax(cage.crease_points[i - 1], cage.crease_points[i])] =
          cage.crease_sharpness[is_per_crease ? crease : edge];
    }
    first += cage.crease_lengths[crease];
  }
  std::vector<uint32_t> ends;
  std::vector<float> sharpness;
  for (size_t face = 0, first = 0; face < cage.face_sizes.size() && !wanted.empty(); ++face) {
    const std::span points(cage.face_points.data() + first, cage.face_sizes[face]);
    for (size_t i = 0; i < points.size(); ++i) {
      const auto found = wanted.extract(std::minmax(points[i], points[(i + 1) % points.size()]));
      if (found.empty()) continue;
      ends.insert(ends.end(), {found.key().first, found.key().second});
      sharpness.push_back(found.mapped());
    }
    first += points.size();
  }
  return {std::move(ends), std::move(sharpness)};
}

}  // namespace

Topology::Topology(const Cage& cage)
    : uvs(weld(cage, cage.uvs)), second_uvs(weld(cage, cage.second_uvs)) {
  const auto [crease_ends, crease_sharpness] = crease_edges(cage);
  std::vector<far::TopologyDescriptor::FVarChannel> channels;
  const auto add_channel = [&](const auto& welded) {
    if (welded.indices.empty()) return;
    channels.emplace_back().numValues = static_cast<int>(welded.values.size());
    channels.back().valueIndices = as_ints(welded.indices);
  };
  add_channel(uvs);
  add_channel(second_uvs);
  for (const CornerValues<Vec2f>& pair : cage.primvars) primvars.push_back(weld(cage, pair));
  std::ranges::for_each(primvars, add_channel);

  far::TopologyDescriptor mesh;
  mesh.numVertices = static_cast<int>(cage.points.size());
  mesh.numFaces = static_cast<int>(cage.face_sizes.size());
  mesh.numVertsPerFace = as_ints(cage.face_sizes);
  mesh.vertIndicesPerFace = as_ints(cage.face_points);
  mesh.numCreases = static_cast<int>(crease_sharpness.size());
  mesh.creaseVertexIndexPairs = as_ints(crease_ends);
  mesh.creaseWeights = crease_sharpness.data();
  mesh.numCorners = static_cast<int>(cage.corner_points.size());
  mesh.cornerVertexIndices = as_ints(cage.corner_points);
  mesh.cornerWeights = cage.corner_sharpness.data();
  mesh.numFVarChannels = static_cast<int>(channels.size());
  mesh.fvarChannels = channels.data();
  refiner.reset(far::TopologyRefinerFactory<far::TopologyDescriptor>::Create(mesh, rules_of(cage)));
  if (!refiner) throw BadInput("OpenSubdiv refuses the mesh");
}

}  // namespace ferry
