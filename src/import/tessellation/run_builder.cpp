#include "import/tessellation/run_builder.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <atomic>
#include <utility>

namespace ferry {
namespace {

constexpr size_t kRunTriangles = 8192;
constexpr uint32_t kAbsent = UINT32_MAX;

}  // namespace

void RunBuilder::add(std::span<const Triangle> triangles, size_t count,
                     const std::function<Vertex(uint32_t, size_t key)>& vertex_at) {
  places_in_run_.assign(count, kAbsent);
  for (Triangle triangle : triangles) {
    for (uint32_t& corner : triangle) {
      uint32_t& place = places_in_run_[corner];
      if (place == kAbsent) {
        const auto [position, normal, uv, second_uv, primvars] = vertex_at(corner, 0);
        place = run_.positions.size();
        run_.positions.push_back(position);
        if (style_.has_normals) run_.normals.push_back(normal);
        if (style_.has_uvs) run_.uvs.push_back(uv);
        if (style_.has_second_uvs) run_.second_uvs.push_back(second_uv);
        run_.primvars.resize(primvars.size());
        for (size_t pair = 0; pair < primvars.size(); ++pair)
          run_.primvars[pair].push_back(primvars[pair]);
        run_.later_keys.resize(style_.later_keys);
        for (size_t key = 1; MeshKey & later : run_.later_keys) {
          const Vertex moved = vertex_at(corner, key++);
          later.positions.push_back(moved.position);
          if (style_.has_normals) later.normals.push_back(moved.normal);
        }
      }
      corner = place;
    }
    if (style_.is_reversed) std::swap(triangle[1], triangle[2]);
    run_.triangles.push_back(triangle);
    if (run_.triangles.size() * (style_.later_keys + 1) < kRunTriangles) continue;
    flush();
    places_in_run_.assign(count, kAbsent);
  }
}

void RunBuilder::flush() {
  if (run_.triangles.empty()) return;
  run_.material = style_.material;
  run_.object = style_.object;
  output_(std::exchange(run_, {}));
}

void for_each_batch(size_t count, size_t batch, size_t threads,
                    const std::function<void(size_t, size_t)>& work) {
  std::atomic<size_t> next = 0;
  const auto take_batches = [&](size_t /*thread*/) {
    for (size_t first = next.fetch_add(batch); first < count; first = next.fetch_add(batch)) {
      if (tbb::is_current_task_group_canceling()) return;
      work(first, min(first + batch, count));
    }
  };
  const size_t useful =
      min<size_t>(divide_up(count, batch), tbb::this_task_arena::max_concurrency());
  if (min(threads, useful) <= 1) return take_batches(0);
  // While it waits, this thread must not begin another mesh, with another mesh's memory.
  tbb::this_task_arena::isolate(
      [&] { tbb::parallel_for(size_t{0}, min(threads, useful), take_batches); });
}

}  // namespace ferry
