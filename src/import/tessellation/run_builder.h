#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "bake/source.h"
#include "shading/network/primvar_layout.h"

namespace ferry {

// Takes runs of triangles, each with its material and object. Several threads may call it at once.
using MeshOutput = std::function<void(Mesh)>;

// Those of one point, as in Mesh::primvars.
using PrimvarPairs = boost::container::static_vector<Vec2f, kMostPrimvarChannels / 2>;

// Gathers triangles into runs that are small enough for every thread to hold one.
class RunBuilder {
 public:
  using Triangle = std::array<uint32_t, 3>;

  struct Vertex {
    Vec3f position;
    Vec3f normal;
    Vec2f uv;
    Vec2f second_uv;
    PrimvarPairs primvars{};
  };

  struct Style {
    std::shared_ptr<const Material> material;
    std::string_view object;
    bool has_normals = false;
    bool has_uvs = false;
    bool has_second_uvs = false;
    bool is_reversed = false;  // The triangles come clockwise.
    size_t later_keys = 0;
  };

  RunBuilder(Style style, const MeshOutput& output) : style_(std::move(style)), output_(output) {}

  // The triangles share `count` vertices. Each of those is made only when a run needs it.
  void add(std::span<const Triangle> triangles, size_t count,
           const std::function<Vertex(uint32_t, size_t key)>& vertex_at);
  // Gives out the last run.
  void flush();

 private:
  const Style style_;
  const MeshOutput& output_;
  Mesh run_;
  std::vector<uint32_t> places_in_run_;
};

// Calls `work(first, end)` for each batch of so many of `count` items, on at most `threads` threads
// of the calling TBB arena. The batches are the same for any number of threads.
void for_each_batch(size_t count, size_t batch, size_t threads,
                    const std::function<void(size_t, size_t)>& work);

}  // namespace ferry
