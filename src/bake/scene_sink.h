#pragma once

#include <filesystem>

#include "bake/source.h"
#include "base/error.h"

namespace ferry {

class Readers;

// The scratch folder cannot hold the meshes that an importer has deferred. It would not need to if
// the sink had no `cache`.
class NoScratchRoom : public Failure {
 public:
  using Failure::Failure;
};

// Receives a scene from an importer. Calls may come from many threads and in any order, and the
// baked scene does not depend on that order. A call throws an Error if its data is bad (an index
// out of range, a number that is not finite) or the disk is full. `place` starts that error's
// message.
class SceneSink {
 public:
  // A Mesh may have no more triangles than this, nor three times as many vertices.
  static constexpr size_t kMaxMeshTriangles = 1 << 16;

  virtual ~SceneSink() = default;

  // Into the world if `prototype` is zero, else into that prototype's object space. A transform
  // that mirrors keeps the outside outside.
  virtual void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                        const std::string& place) = 0;
  // Offers meshes that have not been read. If the sink declines, the importer adds them as usual.
  virtual bool defer(const MeshSource&) { return false; }
  // `id` is not zero, and is the same only for copies: see `instance_id`. A prototype with no
  // triangles draws nothing. Without an `object`, its meshes keep their own.
  // It goes into the world if `nest` is zero, and else into that prototype, which may have no
  // meshes. Nothing in a nest has rows in the light table.
  virtual void add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                            const std::string& place, std::string_view object = {},
                            AssetKey nest = 0) = 0;

  // Adding a key again does nothing. A mask's coverage is the image's alpha.
  virtual void add_texture(ImageSource source) = 0;
  virtual void add_mask(ImageSource source) = 0;
  // Stores an image for a shot now, and returns the name by which the shot refers to it.
  virtual std::string add_shot_image(const TexelImage& image) = 0;

  // Says that the importer has added so much to the tables that it keeps until it ends. Throws
  // BadInput if those and the sink's own no longer fit.
  virtual void count_table(uint64_t /*bytes*/, const std::string& /*place*/) {}

  // Where the importer may keep what would spare a later reading some work, or else null. It lasts
  // as long as the sources that the sink is offered.
  virtual Readers* cache() const { return nullptr; }

  // What the importer itself may keep resident, over all its threads, and where it may spill.
  virtual uint64_t importer_memory() const = 0;
  virtual std::filesystem::path scratch() const = 0;
};

}  // namespace ferry
