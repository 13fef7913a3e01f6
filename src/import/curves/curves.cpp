#include "import/curves/curves.h"

#include <algorithm>
#include <atomic>

#include "base/error.h"
#include "import/curves/flattening.h"
#include "import/curves/sweep.h"

namespace ferry {
namespace {

constexpr size_t kPointsInBatch = 2048;

template <typename T>
void check_count(std::string_view what, Curves::Rate rate, const std::vector<T>& given,
                 const Spline& end) {
  const size_t expected = rate == Curves::Rate::kConstant ? 1 : end.values_before(rate);
  if (given.size() == expected) return;
  throw BadInput("the curves have {} {}, and should have {}", given.size(), what, expected);
}

void check(const Curves& curves, const Spline& end) {
  const auto check_values = [&](std::string_view what, const auto& given) {
    if (!given.values.empty()) check_count(what, given.rate, given.values, end);
  };
  if (curves.keys.empty() || curves.keys.size() > kMaxMotionKeys)
    throw BadInput("the curves have {} keys", curves.keys.size());
  for (const Curves::Key& key : curves.keys) {
    check_count("points", Curves::Rate::kVertex, key.points, end);
    check_values("widths", key.widths);
    check_values("normals", key.normals);
    if (!std::ranges::all_of(key.widths.values, [](float width) { return isfinite(width); }))
      throw BadInput("a width is not finite");
  }
  check_values("texture coordinates", curves.uvs);
  check_values("second texture coordinates", curves.second_uvs);
  for (const Curves::Values<Vec2f>& pair : curves.primvars) check_values("primvars", pair);
}

// Where each batch starts, and where the last ends.
std::vector<Spline> batches_of(const Curves& curves) {
  std::vector<Spline> starts;
  Spline next(curves);
  size_t points = kPointsInBatch;
  for (const uint32_t count : curves.counts) {
    if (points >= kPointsInBatch) {
      starts.push_back(next);
      points = 0;
    }
    points += count;
    next = next.next();
  }
  starts.push_back(next);
  return starts;
}

void append(const Mesh& run, Cage& cage) {
  for (const RunBuilder::Triangle& triangle : run.triangles) {
    cage.face_sizes.push_back(3);
    for (const uint32_t corner : triangle) cage.face_points.push_back(cage.points.size() + corner);
  }
  const auto extend = [](auto& all, const auto& more) {
    all.insert(all.end(), more.begin(), more.end());
  };
  extend(cage.points, run.positions);
  extend(cage.normals.values, run.normals);
  extend(cage.uvs.values, run.uvs);
  extend(cage.second_uvs.values, run.second_uvs);
  cage.later_keys.resize(run.later_keys.size());
  for (size_t key = 0; key < run.later_keys.size(); ++key) {
    extend(cage.later_keys[key].positions, run.later_keys[key].positions);
    extend(cage.later_keys[key].normals, run.later_keys[key].normals);
  }
}

}  // namespace

void tessellate(const Curves& curves, Workspace workspace, const MeshOutput& output) {
  const std::vector<Spline> batches = batches_of(curves);
  check(curves, batches.back());
  const auto pour = [&](size_t threads, const MeshOutput& take) {
    for_each_batch(batches.size() - 1, 1, threads, [&](size_t batch, size_t next) {
      const auto number = [&](size_t of) {
        return batches[of].values_before(Curves::Rate::kUniform);
      };
      Mesh mesh = flatten(curves, batches[batch], number(next) - number(batch));
      if (const char* flaw = mesh.strands.flaw()) throw BadInput("{}", flaw);
      if (curves.tables != nullptr) mesh = curves.tables->tabulate(std::move(mesh));
      if (curves.are_lights || curves.displacement) {
        sweep(mesh, curves.displacement.has_value(), curves.seen_keys().size(), take);
      } else if (!mesh.strands.empty()) {
        take(std::move(mesh));
      }
    });
  };
  if (!curves.displacement) return pour(SIZE_MAX, output);
  std::atomic<uint64_t> triangles = 0;
  pour(SIZE_MAX, [&](const Mesh& run) { triangles += run.triangles.size(); });
  // With the room that the cage's arrays grow into.
  constexpr uint64_t kBytesPerTriangle = 160;
  workspace.set_aside(triangles * kBytesPerTriangle, "displaced curves");
  const bool are_ribbons = !curves.keys[0].normals.values.empty();
  Cage cage{.scheme = Cage::Scheme::kNone,
            .parts = {{swept_material(curves.material, are_ribbons), curves.displacement}},
            .object = curves.object,
            .is_sharp = curves.is_sharp};
  pour(1, [&](const Mesh& run) { append(run, cage); });
  tessellate(cage, workspace, output);
}

}  // namespace ferry
