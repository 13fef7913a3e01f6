#pragma once

#include <deque>
#include <map>
#include <set>

#include "bake/hull/spool.h"
#include "bake/scene_sink.h"
#include "import/spill_array.h"
#include "import/transform_keys.h"
#include "import/usd/nest_plan.h"
#include "import/usd/records.h"
#include "import/warnings.h"
#include "scene/baked_layers.h"

namespace ferry::usd {

// The prototypes of a stream. USD's may hold both meshes and instances, and each of Ferry's holds
// one or the other. Whether a nest pays is known only at the end, so the instances that depend on
// it wait on disk until then.
class Prototypes {
 public:
  static constexpr int kMaxDepth = 32;

  // It may keep `memory` for the lists.
  Prototypes(SceneSink& sink, uint64_t memory)
      : sink_(sink), memory_(memory), scratch_(sink.scratch()) {}

  // The one that a record of geometry is for, or null for the world. Its points are about `origin`.
  Prototype* receive_geometry(const Record& record, Vec3d origin);
  void add_instances(const Record& record);
  // A volume needs a prototype to itself. `fill` gives that its meshes, and returns where it stands
  // in the record's own.
  void add_volume(const Record& record, const std::function<Transform(AssetKey)>& fill);
  // Call it once all the meshes have been made.
  void finish(Warnings& warnings);
  // Of the copies of the point instancers whose records have `ids`, once it is finished.
  Labels take_labels() { return std::move(labels_); }

 private:
  // Where an instance stands, and which primvars it has.
  struct Placing {
    Placing operator*(const Placing& inner) const {
      return {keys * inner.keys, inner.number ? inner.number : number,
              is_animated || inner.is_animated};
    }

    TransformKeys keys;
    InstanceNumber number;
    bool is_animated = false;
  };
  using Copies = Prototype::Copies;
  // Where instances go.
  struct Target {
    std::string place;
    std::string object;
    AssetKey nest = 0;
    std::string label;  // Of this copy, or empty.
  };
  // The two texts of its Target follow it, and then its instancer's path and its `ids`, if any.
  struct Waiting {
    Copies copies;
    uint64_t place_size;
    uint64_t object_size;
    uint64_t instancer_size;
  };

  Prototype& open(const Json& name);
  void close(Prototype& prototype);
  void gather_into_cells(Prototype& wide);
  void charge_entry(const std::string& place, std::string_view what);
  Copies keep(Prototype& prototype, std::span<const Transform> transforms, size_t key_count,
              InstanceNumber first_number, bool is_animated);
  void add_copies(Prototype& outer, const Copies& copies, const std::string& place);
  void for_each(const Copies& copies, const std::function<void(const Placing&)>& take) const;

  void place_the_waiting(Warnings& warnings);
  void place(const Prototype& prototype, const Placing& placing, const Target& target);
  void place_members(const Prototype& prototype, const Placing& placing, const Target& target);
  void place_lifted(const Prototype& prototype, const Placing& placing, const Target& target);
  // The key is that of the prototype's meshes, or of its nest.
  void give(const Prototype& prototype, AssetKey key, const Placing& placing, const Target& target);

  SceneSink& sink_;
  bool drifts_ = false;  // Whether motion serves only vectors. All records that move agree on it.
  uint64_t memory_;
  std::filesystem::path scratch_;
  std::map<std::string, Prototype> prototypes_;
  std::deque<Prototype> cells_;
  std::vector<Prototype*> closed_;  // In that order.
  SpillArray<Transform> transforms_{scratch_};
  SpillArray<uint32_t> numbers_{scratch_};
  Spool waiting_{scratch_};
  // The baker takes instances with one id for one, but volumes in one place add up.
  std::map<uint64_t, uint64_t> copies_of_volumes_;
  Labels labels_;
  std::set<std::string> unlabelled_;  // The places of copies that are nests.
};

}  // namespace ferry::usd
