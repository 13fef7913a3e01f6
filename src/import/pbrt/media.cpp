#include "import/pbrt/media.h"

#include <numeric>

#include "import/pbrt/quadric.h"
#include "import/pbrt/spectrum.h"

namespace ferry::pbrt {
namespace {

constexpr uint32_t kMostSide = 1 << 16;
constexpr double kSlack = 1e-4;

// From the unit cube.
Transform box_between(Vec3d lower, Vec3d upper) {
  return Transform::translate(lower) * Transform::scale(upper - lower);
}

Transform box_of_grid(Statement& grid) {
  const Vec3d a = grid.point("p0", {});
  const Vec3d b = grid.point("p1", {1, 1, 1});
  return box_between(min(a, b), max(a, b));
}

Vec3d unit_corner(int corner) {
  const auto side = [&](int bit) { return (corner & bit) != 0 ? 1.0 : 0.0; };
  return {side(1), side(2), side(4)};
}

// Whether the box is within a closed mesh's bounds, and the plane of no triangle cuts it.
bool encloses(const Mesh& mesh, const Box& bounds, const Transform& box) {
  const Vec3d middle = box.point({0.5, 0.5, 0.5});
  if (intersection(bounds, {to_float(middle), to_float(middle)}).empty()) return false;
  for (const auto [a, b, c] : mesh.triangles) {
    const auto at = [&](uint32_t vertex) { return to_double(mesh.positions[vertex]); };
    const Vec3d normal = cross(at(b) - at(a), at(c) - at(a));
    const double inside = dot(normal, middle - at(a));
    for (int corner = 0; corner < 8; ++corner) {
      if (dot(normal, box.point(unit_corner(corner)) - at(a)) / inside < -kSlack) return false;
    }
  }
  return true;
}

// Sends the bricks of one medium to its prototype.
class BrickWriter {
 public:
  BrickWriter(const std::string& name, Statement& medium, const Context& context)
      : context_(context),
        place_(medium.place().text()),
        mesh_{.material = std::make_shared<const Material>(Material{name})} {
    const auto color = [&](std::string_view parameter, SpectrumUse use, float fallback) {
      const Parameter* const given = medium.find(parameter);
      return given != nullptr ? to_rgb(*given, use, context) : Rgb::gray(fallback);
    };
    VolumeLook& look = mesh_.voxels.look;
    const float scale = to_float(medium.number("scale", 1));
    look.absorption = color("sigma_a", SpectrumUse::kIndex, 1) * scale;
    look.scattering = color("sigma_s", SpectrumUse::kIndex, 1) * scale;
    look.anisotropy = clamp(to_float(medium.number("g", 0)), -VolumeLook::kMostAnisotropy,
                            VolumeLook::kMostAnisotropy);
    const Parameter* const glow = medium.find("Lescale");
    if (glow != nullptr && glow->numbers.size() > 1) {
      medium.unsupported(context, Unsupported::kVolumes, ": a grid of \"Lescale\" gives no light");
    } else {
      look.emission = look.absorption * color("Le", SpectrumUse::kLight, 0) *
                      to_float(medium.number("Lescale", 1));
    }
    medium.report_unused(context, Unsupported::kVolumes);
  }

  static AssetKey key_of(const std::string& name) { return hash_text("medium " + name) | 1; }

  void add(Vec3f lower, std::span<const float> field) {
    if (mesh_.voxels.are_ample_before(lower)) flush();
    try {
      mesh_.voxels.add(lower, field);
    } catch (const BadInput& error) {
      throw BadInput("{}: {}", place_, error.what());
    }
  }
  void flush() {
    context_.sink.add_mesh(mesh_, {}, key_of(mesh_.material->name), place_);
    mesh_.voxels.bricks.clear();
  }

 private:
  const Context& context_;
  std::string place_;
  Mesh mesh_;
};

// pbrt's values are at the middles of its cells, and its field stops short at the grid's faces. A
// small grid is resampled finely enough to have both of those among its points, and its faces
// between bricks. A large one is kept as it is, and fades out within half a voxel more.
class DensityGrid {
 public:
  explicit DensityGrid(Statement& grid) {
    constexpr uint64_t kMostResampled = 1 << 24;
    for (int axis = 0; const char* name : {"nx", "ny", "nz"}) {
      sides_[axis] = grid.integer(name, 1, 1, kMostSide);
      cells_[axis] = std::lcm<int64_t>(2 * sides_[axis], kBrickCells);
      ++axis;
    }
    values_ = grid.numbers("density", sides_[0] * sides_[1] * sides_[2]);
    if (values_.empty()) grid.place().fail("the medium needs a \"float density\"");
    is_exact_ = std::cmp_less_equal(cells_[0] * cells_[1] * cells_[2], kMostResampled);
    if (!is_exact_) cells_ = {sides_[0] + 1, sides_[1] + 1, sides_[2] + 1};
  }

  Transform to_unit_cube() const {
    const auto inverse = [](const std::array<int64_t, 3>& counts) {
      const auto of = [&](int axis) { return 1 / static_cast<double>(counts[axis]); };
      return Transform::scale({of(0), of(1), of(2)});
    };
    return is_exact_ ? inverse(cells_) : inverse(sides_) * Transform::translate({-0.5, -0.5, -0.5});
  }

  void pour(BrickWriter& writer) const {
    constexpr int kSide = BrickValues::kSide;
    constexpr int kMacrocell = kMacrocellSide * kBrickCells;
    const Transform to_cube = to_unit_cube();
    std::array<float, BrickValues::kCount> field;
    for_each_cube({}, std::ranges::max(cells_), kMacrocell, [&](Place macrocell) {
      for_each_cube(macrocell, kMacrocell, kBrickCells, [&](Place brick) {
        const auto vector = [](auto... parts) { return Vec3d{static_cast<double>(parts)...}; };
        const auto [x, y, z] = brick;
        for (int i = 0; i < BrickValues::kCount; ++i) {
          field[i] = at(
              to_cube.point(vector(x + i / (kSide * kSide), y + i / kSide % kSide, z + i % kSide)));
        }
        writer.add(to_float(vector(x, y, z)), field);
      });
    });
    writer.flush();
  }

 private:
  using Place = std::array<int64_t, 3>;

  // The cubes of one side that are in the grid, and in a larger cube.
  void for_each_cube(Place from, int64_t larger, int side, const auto& visit) const {
    const auto end = [&](int axis) { return min(from[axis] + larger, cells_[axis]); };
    for (int64_t x = from[0]; x < end(0); x += side) {
      for (int64_t y = from[1]; y < end(1); y += side) {
        for (int64_t z = from[2]; z < end(2); z += side) visit(Place{x, y, z});
      }
    }
  }

  float at(Vec3d in_cube) const {
    double sum = 0;
    for (int corner = 0; corner < 8; ++corner) {
      double weight = 1;
      int64_t index = 0;
      for (int axis = 2; axis >= 0; --axis) {
        const auto side = static_cast<double>(sides_[axis]);
        const double place = in_cube[axis] * side - 0.5;
        const double cell = std::floor(place) + unit_corner(corner)[axis];
        weight *= cell >= 0 && cell < side ? 1 - abs(place - cell) : 0;
        index = index * sides_[axis] + static_cast<int64_t>(cell);
      }
      if (weight > 0) sum += weight * values_[index];
    }
    return to_float(sum);
  }

  std::array<int64_t, 3> sides_;
  std::array<int64_t, 3> cells_;
  std::span<const double> values_;
  bool is_exact_;
};

void place(const std::string& name, const Transform& to_world, const Place& where,
           SceneSink& sink) {
  const AssetKey key = BrickWriter::key_of(name);
  sink.add_instance(instance_id(key, to_world), key, to_world, where.text());
}

}  // namespace

void Media::define(Statement statement, const Transform& to_world) {
  const std::string name = statement.type();
  statement.rename("MakeNamedMedium", statement.string("type"));
  context_.count_entry(statement.place(), statement.memory());
  media_.try_emplace(name, Medium{std::move(statement), to_world});
}

Media::Medium* Media::find(const std::string& name, std::string_view type) {
  const auto found = media_.find(name);
  return found != media_.end() && found->second.statement.type() == type ? &found->second : nullptr;
}

bool Media::fill_shape(const std::string& name, Statement& shape, const SourceMesh& mesh,
                       const Transform& to_world) {
  const Mesh faces = mesh.run_count() == 1 && shape.type() == "trianglemesh" ? mesh.run(0) : Mesh{};
  Box bounds;
  for (const Vec3f position : faces.positions) bounds.add(position);

  if (Medium* const uniform = find(name, "homogeneous")) {
    const Transform box = box_between(to_double(bounds.lower), to_double(bounds.upper));
    if (faces.triangles.size() < 12 || !encloses(faces, bounds, box)) return false;
    if (!uniform->is_placed) {
      BrickWriter writer(name, uniform->statement, context_);
      writer.add({}, std::array{1.0f});
      writer.flush();
    }
    uniform->is_placed = true;
    place(name, to_world * box * Transform::scale(Vec3d{1, 1, 1} / kBrickCells), shape.place(),
          context_.sink);
    return true;
  }

  Medium* const grid = find(name, "uniformgrid");
  const std::optional<Transform> to_shape = to_world.inverse();
  if (grid == nullptr || !to_shape) return false;
  const Transform box = *to_shape * grid->to_world * box_of_grid(grid->statement);
  if (const std::optional<Quadric> ball = Quadric::read(shape); ball && ball->is_whole_sphere()) {
    for (int corner = 0; corner < 8; ++corner) {
      if (length(box.point(unit_corner(corner))) > ball->radius * (1 + kSlack)) return false;
    }
  } else if (!encloses(faces, bounds, box)) {
    return false;
  }
  place_grid(name, *grid);
  return true;
}

bool Media::fill_world(const std::string& name) {
  Medium* const grid = find(name, "uniformgrid");
  if (grid != nullptr) place_grid(name, *grid);
  return grid != nullptr;
}

void Media::place_grid(const std::string& name, Medium& medium) {
  if (medium.is_placed) return;
  medium.is_placed = true;
  const DensityGrid grid(medium.statement);
  place(name, medium.to_world * box_of_grid(medium.statement) * grid.to_unit_cube(),
        medium.statement.place(), context_.sink);
  BrickWriter writer(name, medium.statement, context_);
  grid.pour(writer);
}

}  // namespace ferry::pbrt
