#include "import/pbrt/curve_shape.h"

#include "import/recenter.h"

namespace ferry::pbrt {
namespace {

constexpr uint64_t kMaxCurvePoints = 1 << 16;

// The cubic Bezier curve that has the same shape as a quadratic one.
std::vector<Vec3f> raise_degree(const std::vector<Vec3f>& points, bool is_bezier) {
  std::vector<Vec3f> cubic;
  for (size_t i = 1; i + 1 < points.size(); i += is_bezier ? 2 : 1) {
    const float reach = is_bezier ? 1 : 0.5f;
    const Vec3f start = mix(points[i], points[i - 1], reach);
    const Vec3f end = mix(points[i], points[i + 1], reach);
    if (cubic.empty()) cubic.push_back(start);
    cubic.insert(cubic.end(),
                 {mix(points[i], start, 1.0f / 3), mix(points[i], end, 1.0f / 3), end});
  }
  return cubic;
}

}  // namespace

std::pair<Curves, Vec3d> read_curve(Statement& shape, const SourceMesh& arrays) {
  const Place& place = shape.place();
  const std::string basis = shape.string("basis", "bezier");
  const std::string type = shape.string("type", "flat");
  const uint32_t degree = shape.integer("degree", 3, 2, 3);
  const bool is_bezier = basis == "bezier";
  if (!is_bezier && basis != "bspline") place.fail("a curve's basis must be bezier or bspline");
  if (type != "flat" && type != "cylinder" && type != "ribbon") {
    place.fail("a curve's type must be flat, cylinder or ribbon");
  }
  const uint64_t count = arrays.positions.size();
  if (count <= degree || count > kMaxCurvePoints || (is_bezier && (count - 1) % degree != 0)) {
    place.fail("a {} curve of degree {} cannot have {} points", basis, degree, count);
  }
  const uint64_t spans = is_bezier ? (count - 1) / degree : count - degree;

  Curves curve{.basis = is_bezier || degree == 2 ? Curves::Basis::kBezier : Curves::Basis::kBspline,
               .keys = {{arrays.positions.read_all()}},
               .are_flat = type == "flat"};
  Curves::Key& key = curve.keys[0];
  const Vec3d origin = recenter(key.points);
  if (degree == 2) key.points = raise_degree(key.points, is_bezier);
  curve.counts = {static_cast<uint32_t>(key.points.size())};
  const double width = shape.number("width", 1);
  const double root = shape.number("width0", width);
  const double tip = shape.number("width1", width);
  key.widths.rate = Curves::Rate::kVarying;
  for (uint64_t i = 0; i <= spans; ++i) {
    key.widths.values.push_back(to_float(mix(root, tip, 1.0 * i / spans)));
  }
  if (type == "ribbon") {
    if (arrays.normals.size() != spans + 1) place.fail("this ribbon needs {} normals", spans + 1);
    key.normals = {Curves::Rate::kVarying, arrays.normals.read_all()};
  }
  shape.accept({"splitdepth"});
  return {std::move(curve), origin};
}

MeshRecipe triangles_of(Curves curve, Vec3d origin, const Place& place, const Context& context) {
  curve.are_lights = true;
  const auto make = [curve = std::move(curve), origin, &context] {
    auto whole = std::make_shared<SourceMesh>(context.scratch);
    whole->origin = origin;
    // The runs of one curve come in order, from one thread.
    tessellate(curve, {}, [&](const Mesh& run) { whole->append(run); });
    return whole;
  };
  return {place.text(), make, [make] { return make()->triangles.size(); }};
}

}  // namespace ferry::pbrt
