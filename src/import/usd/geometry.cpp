#include "import/usd/geometry.h"

#include "base/units.h"
#include "import/curves/spline.h"
#include "import/invertible.h"
#include "import/tessellation/refined_cage.h"
#include "import/transform_keys.h"
#include "scene/scene_names.h"

namespace ferry::usd {
namespace {

template <typename T>
CornerValues<T> corner_values(const Record& record, const Json& json) {
  return {record.array<T>(json["values"]), record.array<uint32_t>(json["indices"])};
}

template <typename T>
Curves::Values<T> curve_values(const Record& record, const Json& json) {
  if (!json) return {};
  using enum Curves::Rate;
  return {choose<Curves::Rate>(json["rate"], {{"constant", kConstant},
                                              {"uniform", kUniform},
                                              {"varying", kVarying},
                                              {"vertex", kVertex}}),
          record.array<T>(json["values"])};
}

// The points have a block for each key. Widths and normals have as many, or only one.
void read_keys(const Record& record, Curves& curves) {
  const Json fields = record.fields();
  const uint64_t count = fields["key_count"] ? fields["key_count"].integer() : 1;
  if (count < 1 || count > kMaxMotionKeys) fields["key_count"].fail("is out of range");
  curves.keys.resize(count);
  Spline end(curves);
  for (size_t i = 0; i < curves.counts.size(); ++i) end = end.next();
  const auto block = [&]<typename T>(const Curves::Values<T>& all, size_t key) {
    const size_t size = all.rate == Curves::Rate::kConstant ? 1 : end.values_before(all.rate);
    if (all.values.size() != size * count) {
      if (key == 0) return all;
      return Curves::Values<T>{};
    }
    const std::span own = std::span(all.values).subspan(key * size, size);
    return Curves::Values<T>{all.rate, {own.begin(), own.end()}};
  };
  const Curves::Values<Vec3f> points{Curves::Rate::kVertex, record.array<Vec3f>(fields["points"])};
  const auto widths = curve_values<float>(record, fields["widths"]);
  const auto normals = curve_values<Vec3f>(record, fields["normals"]);
  for (size_t key = 0; key < count; ++key)
    curves.keys[key] = {block(points, key).values, block(widths, key), block(normals, key)};
}

void read_subdivision_rules(const Record& record, Cage& cage) {
  const Json fields = record.fields();
  using Boundary = Cage::Boundary;
  using UvRule = Cage::UvRule;
  cage.boundary =
      choose<Boundary>(fields["boundary"], {{"none", Boundary::kNone},
                                            {"edgeOnly", Boundary::kEdgeOnly},
                                            {"edgeAndCorner", Boundary::kEdgeAndCorner}});
  cage.uv_rule = choose<UvRule>(fields["uv_rule"], {{"none", UvRule::kNone},
                                                    {"cornersOnly", UvRule::kCornersOnly},
                                                    {"cornersPlus1", UvRule::kCornersPlus1},
                                                    {"cornersPlus2", UvRule::kCornersPlus2},
                                                    {"boundaries", UvRule::kBoundaries},
                                                    {"all", UvRule::kAll}});
  cage.smooth_triangles = fields["smooth_triangles"].boolean_or(false);
  cage.crease_points = record.array<uint32_t>(fields["crease_points"]);
  cage.crease_lengths = record.array<uint32_t>(fields["crease_lengths"]);
  cage.crease_sharpness = record.array<float>(fields["crease_sharpness"]);
  cage.corner_points = record.array<uint32_t>(fields["corner_points"]);
  cage.corner_sharpness = record.array<float>(fields["corner_sharpness"]);
}

// The points have a block for each key. The normals have as many if they turn, or else one.
void split_keys(const Json& fields, Cage& cage) {
  if (!fields["key_count"]) return;
  const uint64_t count = fields["key_count"].integer();
  if (count < 1 || count > kMaxMotionKeys) fields["key_count"].fail("is out of range");
  const size_t normal_blocks = fields["normals"]["has_keys"].boolean_or(false) ? count : 1;
  const auto block = [](const std::vector<Vec3f>& all, size_t key, size_t blocks) {
    const std::span own =
        std::span(all).subspan(all.size() / blocks * (key % blocks), all.size() / blocks);
    return std::vector(own.begin(), own.end());
  };
  for (size_t key = 1; key < count; ++key)
    cage.later_keys.push_back(
        {block(cage.points, key, count), block(cage.normals.values, key, normal_blocks)});
  cage.points = block(cage.points, 0, count);
  cage.normals.values = block(cage.normals.values, 0, normal_blocks);
}

std::vector<Json> primvars_of(const Json& fields) {
  if (fields["primvars"].size() > kMostPrimvarChannels / 2) fields["primvars"].fail("are too many");
  return fields["primvars"].elements();
}

// A network that reads object space needs a material for each prim.
CagePart part_for(const Record& record, CagePart part) {
  const std::vector<Vec3d> origin = record.array<Vec3d>(record.fields()["origin"]);
  if (part.displacement && !origin.empty()) part.displacement->origin = origin[0];
  if (!part.material->network.facts().reads_object_space()) return part;
  const std::vector<Transform> given = record.array<Transform>(record.fields()["object_space"]);
  const Transform to_outer =
      given.empty() ? Transform{} : invertible(given[0]).value_or(Transform{});
  const auto material = std::make_shared<Material>(*part.material);
  material->network.space = {to_outer.translation, to_float(to_outer.linear.inverse()),
                             record.fields()["into"] ? 1U : 0U};
  part.material = material;
  return part;
}

std::string object_of(const Json& fields) {
  if (!fields["into"]) return fields["place"].text();
  return fields["body"] ? kUnlistedName + fields["body"].text() : std::string(kNameOfAnyMesh);
}

Cage read_cage(const Record& record, const PartsByKey& materials) {
  const Json fields = record.fields();
  using enum Cage::Scheme;
  Cage cage;
  cage.scheme = choose<Cage::Scheme>(
      fields["scheme"],
      {{"none", kNone}, {"bilinear", kBilinear}, {"catmullClark", kCatmullClark}, {"loop", kLoop}});
  if (cage.scheme != kNone) read_subdivision_rules(record, cage);
  cage.left_handed = fields["left_handed"].boolean_or(false);
  cage.points = record.array<Vec3f>(fields["points"]);
  cage.face_sizes = record.array<uint32_t>(fields["face_sizes"]);
  cage.face_points = record.array<uint32_t>(fields["face_points"]);
  cage.holes = record.array<uint32_t>(fields["holes"]);
  cage.uvs = corner_values<Vec2f>(record, fields["uvs"]);
  cage.second_uvs = corner_values<Vec2f>(record, fields["second_uvs"]);
  for (const Json& pair : primvars_of(fields))
    cage.primvars.push_back(corner_values<Vec2f>(record, pair));
  cage.normals = corner_values<Vec3f>(record, fields["normals"]);
  split_keys(fields, cage);
  for (const Json& key : fields["materials"].elements())
    cage.parts.push_back(part_for(record, materials.find(key)));
  if (cage.parts.empty()) fields["materials"].fail("is empty");
  cage.face_parts = record.array<uint32_t>(fields["face_parts"]);
  cage.object = object_of(fields);
  return cage;
}

Curves read_curves(const Record& record, const PartsByKey& materials) {
  const Json fields = record.fields();
  using enum Curves::Basis;
  using enum Curves::Ends;
  const CagePart part = part_for(record, materials.find(fields["materials"].at(0)));
  const bool glows = !is_black(part.material->parameters.emission) &&
                     !part.material->network.facts().stores_emission;
  Curves curves{
      .basis = choose<Curves::Basis>(fields["basis"], {{"linear", kLinear},
                                                       {"bezier", kBezier},
                                                       {"bspline", kBspline},
                                                       {"catmullRom", kCatmullRom}}),
      .ends = choose<Curves::Ends>(
          fields["ends"], {{"nonperiodic", kOpen}, {"periodic", kPeriodic}, {"pinned", kPinned}}),
      .counts = record.array<uint32_t>(fields["counts"]),
      .uvs = curve_values<Vec2f>(record, fields["uvs"]),
      .second_uvs = curve_values<Vec2f>(record, fields["second_uvs"]),
      .are_flat = fields["are_flat"].boolean_or(false),
      .are_lights = glows || fields["light_shape"],
      .material = part.material,
      .displacement = part.displacement,
      .object = object_of(fields)};
  for (const Json& pair : primvars_of(fields))
    curves.primvars.push_back(curve_values<Vec2f>(record, pair));
  read_keys(record, curves);
  return curves;
}

// A record's `drift` has the keys of its transform.
std::optional<Transform> read_drift(const Record& record) {
  const std::vector<Transform> keys = record.array<Transform>(record.fields()["drift"]);
  if (keys.empty()) return std::nullopt;
  return blaming(record.place(), [&] { return TransformKeys(keys).rate_at_start(); });
}

}  // namespace

uint64_t Heft::memory() const {
  constexpr uint64_t kRunMemory = 8 * kMegabyte;  // For the triangles on their way to the sink.
  constexpr uint64_t kPlainFactor = 8;
  constexpr uint64_t kSubdividedFactor = 48;
  if (is_displaced || has_large_face) return UINT64_MAX;
  if (are_curves) return kRunMemory + bytes;
  return is_subdivided ? kRunMemory + kSubdividedFactor * bytes : kPlainFactor * bytes;
}

Transform transform_in(const Record& record) {
  const std::vector<Transform> given = record.array<Transform>(record.fields()["transform"]);
  return given.empty() ? Transform{} : given[0];
}

Geometry::Geometry(const Record& record, const PartsByKey& parts, const PrimvarTables* tables)
    : place_(record.place()),
      heft_{.bytes = record.size(), .are_curves = record.kind() == "curves"},
      is_animated_(record.fields()["is_animated"].boolean_or(false)) {
  if (heft_.are_curves) {
    Curves& curves = shape_.emplace<Curves>(read_curves(record, parts));
    curves.tables = tables;
    heft_.is_displaced = curves.displacement.has_value();
  } else {
    const Cage& cage = shape_.emplace<Cage>(read_cage(record, parts));
    heft_.is_subdivided = cage.scheme != Cage::Scheme::kNone;
    heft_.has_large_face = has_large_face(cage);
    heft_.is_displaced =
        std::ranges::any_of(cage.parts, [](const CagePart& part) { return !!part.displacement; });
  }
  transform_ = invertible(transform_in(record));
  if (transform_) drift_ = read_drift(record);
  std::visit([&](auto& shape) { shape.is_sharp = drift_.has_value(); }, shape_);
}

void Geometry::tessellate(const Workspace& workspace, const MeshOutput& output) const {
  if (!transform_) return;
  const MeshOutput marking = [&](Mesh mesh) {
    mesh.is_animated = is_animated_;
    mesh.drift = drift_;
    output(std::move(mesh));
  };
  blaming(place_, [&] {
    std::visit([&](const auto& shape) { ferry::tessellate(shape, workspace, marking); }, shape_);
  });
}

}  // namespace ferry::usd
