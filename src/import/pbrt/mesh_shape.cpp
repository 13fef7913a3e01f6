#include "import/pbrt/mesh_shape.h"

#include "import/pbrt/curve_shape.h"
#include "import/pbrt/loop_subdivision.h"
#include "import/ply.h"

namespace ferry::pbrt {
namespace {

constexpr uint32_t kMaxSubdivisionLevels = 12;
constexpr uint64_t kQuickTriangles = 256;

void check_arrays(const Statement& shape, ShapeArrays& arrays) {
  SourceMesh& mesh = arrays.mesh;
  const uint64_t vertices = mesh.positions.size();
  if (vertices == 0) shape.place().fail("a {} needs \"point3 P\"", shape.type());
  if (mesh.triangles.empty() && arrays.quads.empty()) {
    const bool of_quads = shape.type() == "bilinearmesh";
    if (vertices != (of_quads ? 4 : 3)) {
      shape.place().fail("a {} needs \"integer indices\"", shape.type());
    }
    if (of_quads) {
      arrays.quads.push_back({0, 1, 2, 3});
    } else {
      mesh.triangles.push_back({0, 1, 2});
    }
  }
  if (arrays.highest_index >= vertices) {
    arrays.highest_index_place.fail("vertex index {} is out of range; \"P\" has {} vertices",
                                    arrays.highest_index, vertices);
  }
  for (const auto& [name, count] :
       {std::pair{"N", mesh.normals.size()}, std::pair{"uv", mesh.uvs.size()}}) {
    if (count != 0 && count != vertices) {
      shape.place().fail("\"{}\" is for {} vertices, but \"P\" has {}", name, count, vertices);
    }
  }
}

bool is_twisted(const std::array<Vec3d, 4>& p) {
  const Vec3d normal = normalize_or(cross(p[3] - p[0], p[2] - p[1]), {});
  return std::abs(dot(p[1] - p[0], normal)) > 0.001 * length(p[3] - p[0]);
}

// Each patch gets vertices of its own, because its default uv is its own unit square.
SourceMesh split_patches(const Statement& shape, const ShapeArrays& arrays,
                         const Context& context) {
  constexpr Vec2f kCorners[] = {{0, 0}, {1, 0}, {0, 1}, {1, 1}};
  const SourceMesh& from = arrays.mesh;
  if (arrays.quads.size() > INT32_MAX / 2) shape.place().fail("there are too many patches");
  SourceMesh mesh(context.scratch);
  bool any_twisted = false;
  for (uint32_t patch = 0; patch < arrays.quads.size(); ++patch) {
    const std::array<uint32_t, 4> quad = arrays.quads.at(patch);
    std::array<Vec3d, 4> corners;
    for (size_t i = 0; i < 4; ++i) {
      corners[i] = to_double(from.positions.at(quad[i]));
      mesh.positions.push_back(to_float(corners[i]));
      if (!from.normals.empty()) mesh.normals.push_back(from.normals.at(quad[i]));
      mesh.uvs.push_back(from.uvs.empty() ? kCorners[i] : from.uvs.at(quad[i]));
    }
    any_twisted |= is_twisted(corners);
    mesh.triangles.push_back({4 * patch, 4 * patch + 1, 4 * patch + 3});
    mesh.triangles.push_back({4 * patch, 4 * patch + 3, 4 * patch + 2});
  }
  if (any_twisted)
    shape.unsupported(context, Unsupported::kGeometry,
                      ": a patch that is not flat becomes two triangles");
  return mesh;
}

SourceMesh subdivide_within_memory(Statement& shape, const SourceMesh& cage,
                                   const Context& context) {
  const uint32_t levels = shape.integer("levels", 3, 0, kMaxSubdivisionLevels);
  const uint64_t triangles = cage.triangles.size() << 2 * levels;
  const uint64_t limit =
      min<uint64_t>(context.sink.importer_memory() / kSubdivisionBytesPerTriangle, UINT32_MAX / 3);
  if (max(triangles, cage.positions.size()) > limit) {
    shape.place().fail("subdivision would make {} triangles, and --memory has room for {}",
                       triangles, limit);
  }
  return subdivide(cage, levels, context.scratch);
}

MeshRecipe ply_recipe(Statement& shape, const Context& context) {
  const Place& place = shape.place();
  const std::string file_name = shape.string("filename");
  if (file_name.empty()) place.fail("a plymesh needs a \"string filename\"");
  shape.accept({"edgelength"});
  const std::filesystem::path path = context.resolve(file_name, place);
  if (const auto line = place.blame([&] { return line_that_may_be_cut(path); })) {
    context.warn(
        place,
        fmt::format("{}:{} may be cut short within its last number, since the line has no end",
                    path.string(), *line));
  }
  const auto make = [path, place, &context] {
    return place.blame(
        [&] { return std::make_shared<const SourceMesh>(read_ply(path, context.scratch)); });
  };
  const auto count = [path, place] { return place.blame([&] { return count_ply_faces(path); }); };
  return {place.text() + ": " + path.string(), make, count, false, path.stem().string(), path};
}

}  // namespace

MeshRecipe read_mesh_shape(Statement& shape, ShapeArrays arrays, const Context& context) {
  const std::string& type = shape.type();
  if (type == "plymesh") return ply_recipe(shape, context);
  if (type == "curve") {
    auto [curve, origin] = read_curve(shape, arrays.mesh);
    return triangles_of(std::move(curve), origin, shape.place(), context);
  }
  if (type != "trianglemesh" && type != "bilinearmesh" && type != "loopsubdiv") {
    shape.place().fail("Ferry cannot read the shape \"{}\"", printable(type));
  }
  check_arrays(shape, arrays);
  shape.accept({"S", "faceIndices", "emissionfilename"});
  const auto mesh = std::make_shared<const SourceMesh>(
      type == "trianglemesh"   ? std::move(arrays.mesh)
      : type == "bilinearmesh" ? split_patches(shape, arrays, context)
                               : subdivide_within_memory(shape, arrays.mesh, context));
  const uint64_t faces = mesh->triangles.size();
  return {shape.place().text(), [mesh] { return mesh; }, [faces] { return faces; },
          faces < kQuickTriangles};
}

void orient(Mesh& mesh, bool reversed) {
  if (reversed) {
    for (Vec3f& normal : mesh.normals) normal = -normal;
  }
  const std::vector<Vec3f>& p = mesh.positions;
  const std::vector<Vec3f>& n = mesh.normals;
  for (auto& [a, b, c] : mesh.triangles) {
    const double agreement = n.empty() ? 0
                                       : dot(cross(to_double(p[b] - p[a]), to_double(p[c] - p[a])),
                                             to_double(n[a] + n[b] + n[c]));
    if (agreement < 0 || (agreement == 0 && reversed)) std::swap(b, c);
  }
}

void add_default_uvs(Mesh& mesh) {
  constexpr Vec2f kCorners[] = {{0, 0}, {1, 0}, {1, 1}};
  const std::vector<Vec3f> positions = std::exchange(mesh.positions, {});
  const std::vector<Vec3f> normals = std::exchange(mesh.normals, {});
  for (IndexedTriangle& triangle : mesh.triangles) {
    for (size_t i = 0; i < 3; ++i) {
      if (!normals.empty()) mesh.normals.push_back(normals[triangle[i]]);
      mesh.positions.push_back(positions[triangle[i]]);
      mesh.uvs.push_back(kCorners[i]);
      triangle[i] = mesh.positions.size() - 1;
    }
  }
}

}  // namespace ferry::pbrt
