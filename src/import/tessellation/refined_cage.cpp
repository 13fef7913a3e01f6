#include "import/tessellation/refined_cage.h"

#include <opensubdiv/far/primvarRefiner.h>

#include <algorithm>

#include "import/tessellation/topology.h"

namespace ferry {
namespace {

namespace far = OpenSubdiv::Far;

constexpr int kOfPoints = -1;  // In place of a face-varying channel.

bool is_large(uint32_t face_size) { return face_size > kMostFacePoints; }

// A value as OpenSubdiv blends it, by these two names.
struct Blend {
  void Clear() { sum = {}; }  // NOLINT(readability-identifier-naming)
  // NOLINTNEXTLINE(readability-identifier-naming)
  void AddWithWeight(const Blend& other, double weight) { sum = sum + other.sum * weight; }

  Vec3d sum;
};
using Blends = std::vector<Blend>;

}  // namespace
}  // namespace ferry

// Loop's rule for a point calls the C library's cosine. No cage here has that scheme, so these two
// keep the rule from being compiled.
template <>
template <>
void OpenSubdiv::Far::PrimvarRefinerReal<double>::interpFromVerts<OpenSubdiv::Sdc::SCHEME_LOOP>(
    int /*level*/, const ferry::Blends& /*from*/, ferry::Blends& /*to*/) const {}
template <>
template <>
void OpenSubdiv::Far::PrimvarRefinerReal<double>::interpFVarFromVerts<OpenSubdiv::Sdc::SCHEME_LOOP>(
    int /*level*/, const ferry::Blends& /*from*/, ferry::Blends& /*to*/, int /*channel*/) const {}

namespace ferry {
namespace {

// OpenSubdiv's own masks for limits would call the C library's sine and cosine.
void move_to_limit(const far::TopologyLevel& level, int channel, int hub, Blends& values) {
  const far::ConstIndexArray faces = level.GetVertexFaces(hub);
  Vec3d ring;
  int own = 0;
  for (int i = 0; i < faces.size(); ++i) {
    const far::ConstIndexArray quad = channel == kOfPoints
                                          ? level.GetFaceVertices(faces[i])
                                          : level.GetFaceFVarValues(faces[i], channel);
    const int corner = level.GetVertexFaceLocalIndices(hub)[i];
    own = quad[corner];
    ring += values[quad[(corner + 1) % 4]].sum * 4.0 + values[quad[(corner + 2) % 4]].sum;
  }
  const double count = faces.size();
  values[own].sum = (values[own].sum * count + ring / count) / (count + 5);
}

// The values of the points, or of a channel, after the step. Each hub's is that of its limit.
std::vector<Vec3f> refined_values(const far::TopologyRefiner& refiner, int channel,
                                  const Blends& given, const std::vector<uint32_t>& hubs) {
  const far::TopologyLevel& level = refiner.GetLevel(1);
  const far::PrimvarRefinerReal<double> rules(refiner);
  const bool is_of_points = channel == kOfPoints;
  Blends values(is_of_points ? level.GetNumVertices() : level.GetNumFVarValues(channel));
  if (is_of_points) {
    rules.Interpolate(1, given, values);
  } else {
    rules.InterpolateFaceVarying(1, given, values, channel);
  }
  if (is_of_points ||
      refiner.GetFVarLinearInterpolation(channel) != OpenSubdiv::Sdc::Options::FVAR_LINEAR_ALL) {
    for (const int hub : hubs) move_to_limit(level, channel, hub, values);
  }
  std::vector<Vec3f> rounded;
  rounded.reserve(values.size());
  for (const Blend& value : values) rounded.push_back(to_float(value.sum));
  return rounded;
}

CornerValues<Vec2f> refined_uvs(const far::TopologyRefiner& refiner, int channel,
                                const std::vector<Vec2f>& given,
                                const std::vector<uint32_t>& hubs) {
  Blends blends;
  blends.reserve(given.size());
  for (const Vec2f uv : given) blends.push_back({{uv.x, uv.y, 0}});
  CornerValues<Vec2f> uvs;
  for (const Vec3f uv : refined_values(refiner, channel, blends, hubs))
    uvs.values.push_back({uv.x, uv.y});
  const far::TopologyLevel& level = refiner.GetLevel(1);
  for (int face = 0; channel != kOfPoints && face < level.GetNumFaces(); ++face) {
    for (const int index : level.GetFaceFVarValues(face, channel)) uvs.indices.push_back(index);
  }
  return uvs;
}

// A boundary that is not interpolated has become holes.
void add_faces(const Cage& given, const far::TopologyRefiner& refiner, Cage& cage) {
  const far::TopologyLevel& level = refiner.GetLevel(1);
  std::vector<bool> is_hole(given.face_sizes.size());
  for (const uint32_t face : given.holes) is_hole[face] = true;
  for (int face = 0; face < level.GetNumFaces(); ++face) {
    const int parent = level.GetFaceParentFace(face);
    cage.face_sizes.push_back(4);
    for (const int point : level.GetFaceVertices(face)) cage.face_points.push_back(point);
    if (is_hole[parent] || refiner.GetLevel(0).IsFaceHole(parent)) cage.holes.push_back(face);
    if (!given.face_parts.empty()) cage.face_parts.push_back(given.face_parts[parent]);
  }
}

void add_creases(const far::TopologyLevel& level, const std::vector<uint32_t>& hubs, Cage& cage) {
  for (int edge = 0; edge < level.GetNumEdges(); ++edge) {
    if (level.GetEdgeSharpness(edge) == 0) continue;
    for (const int point : level.GetEdgeVertices(edge)) cage.crease_points.push_back(point);
    cage.crease_lengths.push_back(2);
    cage.crease_sharpness.push_back(level.GetEdgeSharpness(edge));
  }
  for (int point = 0; point < level.GetNumVertices(); ++point) {
    const float sharpness = std::ranges::binary_search(hubs, static_cast<uint32_t>(point))
                                ? OpenSubdiv::Sdc::Crease::SHARPNESS_INFINITE
                                : level.GetVertexSharpness(point);
    if (sharpness == 0) continue;
    cage.corner_points.push_back(point);
    cage.corner_sharpness.push_back(sharpness);
  }
}

}  // namespace

bool has_large_face(const Cage& cage) {
  return cage.scheme == Cage::Scheme::kCatmullClark &&
         std::ranges::any_of(cage.face_sizes, is_large);
}

RefinedCage::RefinedCage(const Cage& given)
    : cage{.boundary = max(given.boundary, Cage::Boundary::kEdgeOnly),
           .uv_rule = given.uv_rule,
           .left_handed = given.left_handed,
           .parts = given.parts,
           .object = given.object} {
  const Topology topology(given);
  far::TopologyRefiner& refiner = *topology.refiner;
  far::TopologyRefiner::UniformOptions one_step(1);
  one_step.fullTopologyInLastLevel = true;
  refiner.RefineUniform(one_step);

  for (int face = 0; face < std::ssize(given.face_sizes); ++face) {
    if (is_large(given.face_sizes[face]))
      hubs.push_back(refiner.GetLevel(0).GetFaceChildVertex(face));
  }
  add_faces(given, refiner, cage);
  add_creases(refiner.GetLevel(1), hubs, cage);

  const auto refined_points = [&](size_t key) {
    Blends points;
    points.reserve(given.points.size());
    for (const Vec3f point : given.points_at(key)) points.push_back({to_double(point)});
    return refined_values(refiner, kOfPoints, points, hubs);
  };
  cage.is_sharp = given.is_sharp;
  cage.points = refined_points(0);
  for (size_t key = 1; key < given.key_count(); ++key)
    cage.later_keys.push_back({refined_points(key)});
  int channel = 0;
  const auto refine = [&](const auto& uvs, const auto& welded) -> CornerValues<Vec2f> {
    if (uvs.values.empty()) return {};
    if (uvs.indices.empty()) return refined_uvs(refiner, kOfPoints, uvs.values, hubs);
    return refined_uvs(refiner, channel++, welded.values, hubs);
  };
  cage.uvs = refine(given.uvs, topology.uvs);
  cage.second_uvs = refine(given.second_uvs, topology.second_uvs);
  for (size_t pair = 0; pair < given.primvars.size(); ++pair)
    cage.primvars.push_back(refine(given.primvars[pair], topology.primvars[pair]));
}

}  // namespace ferry
