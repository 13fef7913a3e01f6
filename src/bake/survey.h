#pragma once

#include <oneapi/tbb/mutex.h>
#include <tbb/enumerable_thread_specific.h>

#include <map>

#include "bake/anchoring.h"
#include "bake/hull/scene_hull.h"
#include "bake/image_baker.h"
#include "bake/nests.h"
#include "bake/part_baker.h"
#include "bake/placed_mesh.h"
#include "bake/placings.h"
#include "bake/unplaced_instance.h"
#include "base/math/saturating.h"
#include "geometry/anchor_grid.h"

namespace ferry {

// What must be known of a whole scene before any of it can be baked. It keeps no triangle and few
// of the world's instances, and the order of the additions makes no difference.
class Survey {
 public:
  // How many instances a prototype has. Each span of one that moves counts.
  struct Uses {
    uint64_t in_world = 0;
    uint64_t listed = 0;  // There or in a nest.
    uint64_t shown = 0;   // With the nests multiplied out.
  };
  struct Prototype {
    SceneCounts counts() const {
      const uint64_t triangles = baked.triangles - baked.bricks;
      return {triangles, uses.listed, saturating_product(uses.shown, triangles),
              saturating_product(uses.shown, baked.emissive_triangles), baked.bricks};
    }
    // For a message that says there is no room to.
    std::string baking_whole() const {
      return fmt::format("{}: baking this prototype whole, for its {} instances,", place,
                         uses.listed);
    }
    bool draws_nothing() const { return uses.listed == 0 || baked.triangles + members == 0; }

    // The survey gives its bounds and counts, and decides whether it is cut. Later steps of a bake
    // fill in the rest.
    BakedPrototype baked;
    Uses uses;
    double least_scale = kInfinity;  // With which it is shown.
    uint64_t members = 0;            // If it is a nest.
    std::string place;               // Of one of its meshes.
    double tolerance = kInfinity;    // The least of its meshes', in its own space.
    // Its outlying meshes. They join `baked`, unless its own floats would spoil one of them.
    AnchoredTally outlying;
    bool needs_anchors = false;
    // If it holds anchored meshes, which stand there in the world or in their parent.
    std::optional<Vec3d> anchor;
    AssetKey parent = 0;
  };

  // It refuses what takes its materials, images and prototypes, and the importer's tables, past
  // that much memory. With no `scratch` folder, it also keeps hulls and nests in memory.
  explicit Survey(uint64_t memory = UINT64_MAX, std::optional<std::filesystem::path> scratch = {})
      : memory_(memory), scratch_(std::move(scratch)) {}

  // These five are safe from many threads.
  void add_mesh(const PlacedMesh& mesh, AssetKey prototype, const std::string& place);
  void add_instance(const UnplacedInstance& instance);
  void count_table(uint64_t bytes, const std::string& place);  // As SceneSink does.
  // Adds what another survey, which had only meshes, gave as its summary.
  void add_summary(ByteView summary, const std::string& place);
  int64_t spare_memory() const;  // What the tables leave of their memory.
  // Stores it, and returns the name by which a shot refers to it.
  std::string add_shot_image(const TexelImage& image, BlobSink& blobs);

  // Summarizes the meshes so far, which came with those translations. The summary has their
  // materials' names, but not the materials themselves.
  Bytes summary(std::span<const Vec3d> translations) const;
  // The images are those that the materials in a summary use.
  static std::pair<std::vector<Vec3d>, std::vector<AssetKey>> translations_and_images_in(
      ByteView summary);

  // Ends the additions, and chooses the origin and the grids. If the scene is wide, every anchored
  // mesh must then be given to `add_anchored`, which is safe from many threads.
  void choose_spaces();
  // It depends on no more of a mesh than this, so the runs of one mesh, or file, stay together.
  MeshSpace space_of(AssetKey prototype, Vec3d translation) const;
  void add_anchored(const MeshSpace& space, const AnchoredTally& tally, const std::string& place);
  // The one instance of each of the world's anchors, which the source does not give.
  std::vector<UnplacedInstance> anchor_instances() const;

  // Follows those, and forgets the prototypes that draw nothing. Zero asks for the default.
  void seal(uint64_t region_size, BakeBudget& budget);

  Vec3d origin() const { return origin_; }
  // It has the world's meshes, and must still be given every instance.
  std::unique_ptr<SceneHull> begin_hull(bool is_animated) const;  // The action's, or the set's.
  const AnchorGrid& grid() const { return grid_; }
  uint64_t region_size() const { return region_size_; }
  // They include the world's collapsed triangles, and any copies.
  const SceneCounts& counts() const { return counts_; }
  bool has_motion() const { return has_motion_; }
  // Whether that serves only the vectors of a sharp frame.
  bool drifts() const { return drifts_; }
  uint64_t expected_regions() const;
  // Once the survey is sealed, this is an upper bound on the scene's materials.
  uint64_t most_materials() const { return most_materials_; }
  uint64_t geometry_bytes() const;
  std::map<AssetKey, Prototype>& prototypes() { return prototypes_; }
  const std::map<AssetKey, Prototype>& prototypes() const { return prototypes_; }
  // Null if it draws nothing.
  const Prototype* find(AssetKey key) const;
  const std::map<AssetKey, Asset>& shot_images() const { return shot_images_; }
  const Nests& nests() const { return nests_; }

  // Gives it in scene space or its nest's, unless it draws nothing, and then an instance for each
  // of its prototype's anchors. Each is an Instance or a MovingInstance. Throws BadInput with its
  // place.
  void settle(const UnplacedInstance& instance, auto take) const {
    with_prototypes(instance, [&](const UnplacedInstance& one, const Prototype& prototype) {
      const auto give = [&](const auto& settled) {
        const auto fitted = prototype.baked.fitted(settled);
        take(one.nest != 0 ? as_member(fitted) : fitted);
      };
      if (!one.change.span.moves()) return give(settle_start(one, prototype));
      give(
          one.set_in_motion(settle_start(one, prototype), prototype.baked.bounds, grid_.is_wide()));
    });
  }

  MaterialTable materials;
  ImageBaker images;

 private:
  // What one thread has added to the world.
  struct Intake {
    void add(const std::array<Vec3d, 3>& triangle);
    void add(const Intake& other);
    void add_detail(const Bounds& where, double tolerance);

    Bounds bounds;
    SceneCounts counts;
    uint64_t curve_segments = 0;  // Those of prototypes too.
    // If the origin were zero, floats would spoil the shapes of some triangles, and keep some well.
    uint64_t spoiled = 0;
    uint64_t well_kept = 0;
    Bounds spoiled_bounds;
    // The origin must be in this box, which is often empty, or else the scene is wide.
    Bounds tolerated{Bounds().upper, Bounds().lower};
    double least_tolerance = kInfinity;
  };

  static Vec3d choose_origin(const Intake& all);
  void choose_grids(const Intake& all);
  AnchorGrid grid_for(AssetKey prototype, Vec3d translation) const;
  void with_prototypes(
      const UnplacedInstance& instance,
      const std::function<void(const UnplacedInstance&, const Prototype&)>& take) const;
  Instance settle_start(const UnplacedInstance& instance, const Prototype& prototype) const;
  void require_room(const std::string& place) const;
  uint64_t largest_whole_prototype() const;
  // These are in survey_nests.cpp.
  void count_uses_in_nests();
  void outline_nests();
  void bound_nests();

  uint64_t memory_;
  std::optional<std::filesystem::path> scratch_;
  std::atomic<bool> has_motion_ = false;
  std::atomic<bool> drifts_ = false;
  std::atomic<size_t> prototypes_seen_ = 0;
  std::atomic<uint64_t> importers_tables_ = 0;
  tbb::enumerable_thread_specific<Intake> intakes_;
  tbb::mutex mutex_;
  std::map<AssetKey, Prototype> prototypes_;
  std::map<AssetKey, Placings> placings_;
  std::map<AssetKey, Asset> shot_images_;
  PointSpread spread_;  // Of the translations of all meshes that may be anchored.
  FineMeshes fine_meshes_;
  // For each prototype that needs anchors, the keys of those.
  std::map<AssetKey, std::vector<AssetKey>> anchors_of_;
  MeshHulls hulls_{scratch_};
  Nests nests_{scratch_};
  Bounds bounds_of_hulls_;
  std::map<uint64_t, UnplacedInstance> sampled_instances_;  // By rank.
  Vec3d origin_;
  AnchorGrid grid_;
  // No mesh has a finer grid than `grid_`. The fine ones are listed by prototype and translation.
  std::map<std::pair<AssetKey, std::array<double, 3>>, AnchorGrid> fine_grids_;
  AnchorGrid world_grid_;
  AnchorGrid prototype_grid_;
  uint64_t region_size_ = 0;
  SceneCounts counts_;
  uint64_t curve_segments_ = 0;
  uint64_t most_materials_ = 0;
};

}  // namespace ferry
