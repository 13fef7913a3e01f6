#include "import/tessellation/dicing_rates.h"

#include <algorithm>
#include <set>

#include "base/math/box.h"
#include "import/tessellation/computed_height.h"

namespace ferry {
namespace {

// These two are shares of the mesh's size. If the mesh fills a frame 2,048 pixels wide, a segment
// strays from the surface by half a pixel, and only a sharp turn makes one shorter than two pixels.
constexpr double kMostStray = 1.0 / 4096;
constexpr double kShortestSegment = 1.0 / 1024;
// A line and its normal turn by about this much along a segment, in radians, so that a part is
// round however small it is.
constexpr double kMostTurn = radians(15.0);
// The bends of a line that is shorter than this share of its distance from zero are rounding
// errors.
constexpr double kShortestBentLine = 0x1p-19;
// For each image, where a displacement gives no length for its edges.
constexpr double kMostDisplacedTriangles = 1 << 21;
// For a height that a program computes. They are looser, since they must hold at its roughest
// place.
constexpr double kMostComputedStray = 4 * kMostStray;
constexpr double kMostComputedTurn = 4 * kMostTurn;

double length_of(Vec2f v) { return length(Vec3d{v.x, v.y, 0}); }

// A texture or a primvar that slides along a straight line strays too. Returns by what share of the
// line, at a point that is so far `along` it.
double greatest_slide(const PatchPoint& start, const PatchPoint& point, const PatchPoint& end,
                      double along) {
  const auto slide = [&](Vec2f from, Vec2f value, Vec2f to) {
    const Vec2f chord = to - from;
    if (chord == Vec2f{}) return 0.0;
    return min(length_of(value - from - chord * to_float(along)) / length_of(chord), 1.0);
  };
  double most = max(slide(start.uv, point.uv, end.uv),
                    slide(start.second_uv, point.second_uv, end.second_uv));
  for (size_t pair = 0; pair < point.primvars.size(); ++pair)
    most = max(most, slide(start.primvars[pair], point.primvars[pair], end.primvars[pair]));
  return most;
}

int rounded_up(double segments, int most) {
  // An edge that is a whole number of segments long must not gain one from a rounding error.
  return static_cast<int>(clamp<double>(std::ceil(segments - 1e-3), 1, most));
}

}  // namespace

DicingRates::DicingRates(const Cage& cage, const FaceList& faces)
    : is_curved_(cage.scheme != Cage::Scheme::kNone) {
  Box box;
  const std::vector<Vec3f>& points = cage.points_at(cage.ample_key(0, cage.face_points.size()));
  for (const uint32_t point : cage.face_points) box.add(points[point]);
  size_ = length(to_double(box.upper) - to_double(box.lower));

  computed_edge_ =
      edge_length_for_programs(cage, faces, kMostComputedStray * size_, kMostComputedTurn);

  double triangles = 0;
  std::set<const ImageSource*> images;
  for (const uint32_t face : faces.drawn) {
    const std::optional<Displacement>& displacement = cage.part_of(face).displacement;
    if (!displacement || displacement->edge_length > 0) continue;
    const uint32_t size = cage.face_sizes[face];
    const auto uv = [&](uint32_t i) {
      return cage.at_corner(cage.uvs, faces.first_corners[face] + i % size);
    };
    const auto rate = [&](uint32_t i) { return segments(*displacement, 0, uv(i + 1) - uv(i)); };
    double longest = 0;
    for (uint32_t i = 0; i < size; ++i) longest = max(longest, rate(i));
    triangles +=
        size == 4 ? 2 * max(rate(0), rate(2)) * max(rate(1), rate(3)) : size * square(longest) / 2;
    images.insert(displacement->place_of(uv(0), displacement->tile_at(uv(0), uv(2))).image);
  }
  const double allowed = kMostDisplacedTriangles * static_cast<double>(images.size());
  if (triangles > allowed) segments_per_texel_ = std::sqrt(allowed / triangles);
}

int DicingRates::of_line(const Line& line, const CagePart& part) const {
  const int rate = is_curved_ ? rounded_up(segments_for_curvature(line), kMostForCurvature) : 1;
  if (!part.displacement) return rate;
  double wanted = 0;
  for (size_t i = 1; i < line.size(); ++i) {
    wanted += segments(*part.displacement, length(line[i].position - line[i - 1].position),
                       line[i].uv - line[i - 1].uv);
  }
  return max(rate, rounded_up(wanted, kMostForDisplacement));
}

int DicingRates::of_twist(const std::array<Vec3d, 4>& corners) const {
  const auto& [a, b, c, d] = corners;
  const double stray = std::abs(dot(a - b + c - d, normalize_or(cross(c - a, d - b), {}))) / 4;
  return rounded_up(std::sqrt(stray / (kMostStray * size_)), kMostForCurvature);
}

double DicingRates::segments(const Displacement& displacement, double length, Vec2f uv_step) const {
  if (displacement.edge_length > 0) return length / displacement.edge_length;
  const double for_image = length_of(displacement.binding.transform.vector(uv_step)) *
                           displacement.texels_across() * segments_per_texel_;
  return displacement.program ? max(for_image, length / computed_edge_) : for_image;
}

// With n segments, the distance from a chord falls as 1 / n^2 and the turn along one as 1 / n.
double DicingRates::segments_for_curvature(const Line& line) const {
  const PatchPoint& start = line.front();
  const Vec3d chord = line.back().position - start.position;
  double arc = 0;
  double turn = 0;  // As if all of the line turned like its sharpest part.
  double whole_turn = 0;
  double bulge = 0;
  double stray = 0;
  for (size_t i = 1; i < line.size(); ++i) {
    arc += length(line[i].position - line[i - 1].position);
    if (line[i].normal != Vec3d{} && line[i - 1].normal != Vec3d{}) {
      const double step = length(line[i].normal - line[i - 1].normal);
      turn = max(turn, step * (line.size() - 1));
      whole_turn += step;
    }
    const Vec3d offset = line[i].position - start.position;
    const double along = clamp(dot(offset, chord) / length_squared(chord), 0.0, 1.0);
    bulge = max(bulge, length(offset - chord * along));
    stray = max(stray, greatest_slide(start, line[i], line.back(), along) * length(chord));
  }
  const double for_the_mesh =
      min(max(std::sqrt(max(stray, bulge) / (kMostStray * size_)), turn / kMostTurn),
          arc / (kShortestSegment * size_));
  if (arc <= kShortestBentLine * length(start.position)) return for_the_mesh;
  // An arc of a circle bulges by an eighth of its length for each radian that it turns.
  return max(for_the_mesh, max(whole_turn, 8 * bulge / arc) / kMostTurn);
}

}  // namespace ferry
