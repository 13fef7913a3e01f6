#pragma once

#include <map>

#include "bake/scene_sink.h"
#include "import/transform_keys.h"
#include "import/usd/records.h"

namespace ferry::usd {

// The prototypes of a stream. USD's may hold instances of others, and Ferry's may not. So an
// instance in the world becomes one for its prototype's own meshes, and one for each that is nested
// in it. The geometry is still stored once, and memory goes only to each prototype's own list.
class Prototypes {
 public:
  static constexpr int kMaxDepth = 32;
  static constexpr uint64_t kMaxInstances = uint64_t{1} << 36;

  // It may keep `memory` for the lists.
  Prototypes(SceneSink& sink, uint64_t memory) : sink_(sink), memory_(memory) {}

  // The key of the prototype that a record of geometry is for, or zero for the world.
  AssetKey receive_geometry(const Record& record);
  void add_instances(const Record& record);
  // For a record that needs a prototype to itself. `fill` gives that its meshes, and returns where
  // it stands in the record's own.
  void add_nested(const Record& record, const std::function<Transform(AssetKey)>& fill);

 private:
  struct Prototype;
  struct Nested {
    size_t size() const { return transforms.size() / key_count; }
    TransformKeys operator[](size_t instance) const {
      return TransformKeys(std::span(transforms).subspan(instance * key_count, key_count));
    }

    const Prototype* prototype;
    std::vector<Transform> transforms;  // All the keys of each instance in turn.
    size_t key_count;
  };
  struct Prototype {
    AssetKey key = 0;
    bool has_meshes = false;
    bool is_placed = false;  // It may then change no more, which rules out cycles.
    int depth = 0;
    uint64_t instances = 0;  // How many instances its nested prototypes add up to.
    std::vector<Nested> nested;
    bool is_volume = false;
  };

  uint64_t id_of_volume(uint64_t shared_id, const std::string& place);
  Prototype& open(const Json& name);
  void place(const Prototype& prototype, const TransformKeys& to_world, const std::string& place,
             const std::string& object);

  SceneSink& sink_;
  uint64_t memory_;
  uint64_t instances_ = 0;
  std::map<std::string, Prototype> prototypes_;
  // The baker takes instances with one id for one, but volumes in one place add up.
  std::map<uint64_t, uint64_t> copies_of_volumes_;
};

}  // namespace ferry::usd
