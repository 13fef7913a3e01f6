#include "render/cast/ray_caster.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/units.h"
#include "brute_force.h"
#include "support/casting_machine.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

// Machines that each hold the regions whose number leaves one remainder, and replicas of some more.
class Farm {
 public:
  Farm(const BakedScene& scene, uint32_t size, float replicas, bool has_tops) {
    for (uint32_t number = 0; number < size; ++number) {
      const auto holds = [=](Site site) {
        return site % size == number || unit_float(hash_of(site, number)) < replicas;
      };
      machines_.emplace_back(scene, holds);
      if (has_tops) machines_.back().build_top(holds, 20);
    }
  }

  CastingMachine& first() { return machines_[0]; }
  // Returns the sites that each ray stopped for.
  std::vector<std::vector<Site>> cast(std::span<Cast> casts) {
    first().caster.cast(casts);
    std::vector<std::vector<Site>> stops;
    for (Cast& cast : casts) {
      std::vector<Site>& own = stops.emplace_back();
      for (CastingMachine* at = &first(); cast.cursor.site != kNoSite && own.size() < 100'000;) {
        own.push_back(cast.cursor.site);
        CastingMachine& holder = machines_[cast.cursor.site % machines_.size()];
        EXPECT_NE(&holder, at);
        most_errands = max(most_errands, at->caster.carried().errands_of(cast.cursor).size());
        std::exchange(at, &holder)->send(cast, holder);
        holder.caster.cast({&cast, 1});
      }
    }
    return stops;
  }

  size_t most_errands = 0;

 private:
  std::deque<CastingMachine> machines_;
};

// Makes each ray start in an instance: the one that it hits, or else that which the last one hit.
size_t start_in_instances(std::span<Cast> casts, RayCaster& caster, const BakedScene& scene) {
  std::vector<Cast> probes;
  for (const Cast& cast : casts) probes.push_back(Cast::of_path(cast.ray, {}));
  CastingMachine whole(scene);
  whole.caster.cast(probes);
  const CarriedInstances& found = whole.caster.carried();
  const Hit* last = nullptr;
  size_t count = 0;
  for (size_t i = 0; i < casts.size(); ++i) {
    if (found.instance_of(probes[i].hit, whole.map) != nullptr) last = &probes[i].hit;
    if (last == nullptr) continue;
    casts[i].cursor = caster.start_in_instance(*found.instance_of(*last, whole.map), last->site);
    ++count;
  }
  return count;
}

// Path rays, and shadow rays that end at their closest hit or just beyond it, all mixed.
class RaysTogether : public ::testing::TestWithParam<Cut> {
 protected:
  RaysTogether() {
    const auto triangles = world_triangles(source_);
    const BruteForce brute_force(source_);
    Random random(4);
    for (int number = 0; number < 3000; ++number) {
      const Ray ray = aimed_ray(static_cast<Aim>(number % kAimCount),
                                triangles[random.below(triangles.size())], 3, random);
      const float distance = closest_.emplace_back(brute_force.closest(ray)).distance;
      const float length = random.chance(0.5f) ? distance : std::nextafter(distance, kInfinity);
      casts_.push_back(random.chance(0.5f) ? Cast::of_path(ray, {})
                                           : Cast::of_shadow({.ray = ray, .distance = length}));
    }
  }

  void check(std::span<const Cast> outcomes) const {
    for (size_t i = 0; i < casts_.size(); ++i) {
      const Hit& hit = outcomes[i].hit;
      ASSERT_EQ(outcomes[i].cursor.site, kNoSite) << "ray " << i;
      if (casts_[i].goal == Goal::kAnyHit) {
        ASSERT_EQ(hit.kind == Hit::Kind::kBlocked, closest_[i].distance < casts_[i].hit.distance)
            << "ray " << i;
      } else {
        ASSERT_EQ(std::pair(hit.distance, hit.id), std::pair(closest_[i].distance, closest_[i].id))
            << "ray " << i;
      }
    }
  }

  const SourceScene source_ = hostile_scene({});
  const BakedScene scene_{source_, GetParam()};
  std::vector<Cast> casts_;
  std::vector<BruteForce::Closest> closest_;
};

TEST_P(RaysTogether, EqualBruteForceEvenWhileRegionsAreEvicted) {
  CastingMachine machine(scene_);
  std::vector<Cast> outcomes = casts_;
  machine.caster.cast(outcomes);
  check(outcomes);

  machine.build_top(CastingMachine::all, 20);
  outcomes = casts_;
  for (Cast& cast : outcomes) {
    do {
      machine.hold([only = cast.cursor.site](Site site) { return site == only; });
      machine.caster.cast({&cast, 1});
    } while (cast.cursor.site != kNoSite);
  }
  check(outcomes);
}

TEST_P(RaysTogether, GoToTheHolderOfEachRegionThatTheyNeed) {
  for (const float replicas : {0.0f, 0.6f}) {
    for (const bool has_tops : {false, true}) {
      for (const bool starts_in_instance : {false, true}) {
        Farm farm(scene_, 5, replicas, has_tops);
        std::vector<Cast> outcomes = casts_;
        if (starts_in_instance) {
          EXPECT_EQ(start_in_instances(outcomes, farm.first().caster, scene_) > 2000,
                    GetParam().cuts_prototypes);
        }
        farm.cast(outcomes);
        check(outcomes);
      }
    }
  }
}

// Among cut prototypes a ray may search a part early, and may return to a region for its instances.
using RaysAmongWholePrototypes = RaysTogether;

TEST_P(RaysAmongWholePrototypes, StopForNoSiteTwiceAndForNoneBehindTheirHits) {
  for (const bool has_tops : {false, true}) {
    std::vector<Cast> outcomes = casts_;
    const auto stops = Farm(scene_, 7, 0, has_tops).cast(outcomes);
    check(outcomes);
    size_t all = 0;
    size_t needless = 0;
    for (size_t i = 0; i < casts_.size(); ++i) {
      std::set<Site> needed;
      const float limit =
          casts_[i].goal == Goal::kAnyHit ? casts_[i].hit.distance : closest_[i].distance;
      scene_.index()->map().for_each_box(SceneMap::kWorld, SlabRay(casts_[i].ray), limit,
                                         [&](Site site, float) {
                                           needed.insert(site);
                                           return kInfinity;
                                         });
      all += stops[i].size();
      for (const Site site : stops[i]) needless += 1 - needed.erase(site);
    }
    // A top leads past some of the map's nodes, and so may find a box that sticks out of one.
    EXPECT_LE(needless, has_tops ? all / 50 : 0);
  }
}

TEST_P(RaysTogether, SurviveACursorThatIsNotOnItsWay) {
  CastingMachine machine(scene_);
  std::vector<Cast> outcomes = casts_;
  outcomes[100].cursor.site = scene_.index()->map().region_count();
  EXPECT_THROW(machine.caster.cast(outcomes), Failure);
  outcomes = casts_;
  machine.caster.cast(outcomes);
  check(outcomes);
}

TEST_P(RaysTogether, AreRefusedWithAnErrandThatStartsBehindThem) {
  CastingMachine machine(scene_);
  Site site = 0;
  while (machine.map.is_part(site)) ++site;
  for (const float entry : {-1.0f, -0.0f}) {
    const Errand errand{.site = site, .entry = entry, .place = 0};
    Cast cast = Cast::of_path(
        casts_[0].ray, {}, {.site = site, .errands = machine.caster.carried().add({&errand, 1})});
    EXPECT_THROW(machine.caster.cast({&cast, 1}), ImpossibleRay);
  }
}

// Hundreds of sparse instances in one spot, of which many have just the same bounds.
TEST(RaysInAThicket, CarryFewErrandsAndStillFindTheirHits) {
  Random random(9);
  SourceScene source;
  for (uint64_t id = 1; id <= 12; ++id) {
    source.prototypes[1 + id % 3].push_back(transformed(
        cube(id),
        Transform::translate(random_direction(random)) * Transform::scale({0.02, 0.02, 0.02})));
  }
  for (uint64_t id = 1; id <= 300; ++id) {
    const Vec3d place = id % 4 == 0 ? Vec3d{} : random_direction(random);
    source.placements.push_back({id, 1 + id % 3, Transform::translate(place)});
  }
  const BakedScene scene(source, {2 * kKilobyte, true});
  const BruteForce brute_force(source);
  for (const float replicas : {0.0f, 0.5f}) {
    std::vector<Cast> casts(300);
    for (Cast& cast : casts) {
      const Vec3d origin = random_direction(random) * double{random.uniform(0, 4)};
      cast = Cast::of_path(ray_through(origin, random_direction(random)), {});
    }
    Farm farm(scene, 11, replicas, true);
    farm.cast(casts);
    EXPECT_EQ(farm.most_errands, Errand::kMostByChoice + 1);
    for (const Cast& cast : casts) {
      const BruteForce::Closest closest = brute_force.closest(cast.ray);
      ASSERT_EQ(cast.cursor.site, kNoSite);
      ASSERT_EQ(std::pair(cast.hit.distance, cast.hit.id), std::pair(closest.distance, closest.id));
    }
  }
}

// Nests that overlap, as deep as they may lie, with cubes at every level.
TEST(RaysInNests, HitWhatTheFlatSceneHasWhereverItIsCut) {
  Random random(10);
  SourceScene source;
  for (uint64_t id = 1; id <= 3; ++id) {
    source.prototypes[1].push_back(transformed(
        cube(id),
        Transform::translate(random_direction(random)) * Transform::scale({0.1, 0.1, 0.1})));
  }
  SourceScene flat = source;
  const auto three_of = [&](AssetKey key) {
    std::vector<Placement> placements;
    for (uint64_t id = 1; id <= 3; ++id) {
      placements.push_back(
          {id, key,
           Transform::translate(random_direction(random)) *
               Transform::rotate(random.uniform(0, 360), random_direction(random)) *
               Transform::scale({0.8, id == 1 ? -0.7 : 0.7, 0.75})});
    }
    placements.push_back({4, 1, {}});
    return placements;
  };
  for (AssetKey key = 2; key <= kMaxInstanceDepth; ++key) source.nests[key] = three_of(key - 1);
  source.placements = three_of(kMaxInstanceDepth);
  for (std::vector<Placement> left = source.placements; !left.empty();) {
    const Placement outer = left.back();
    left.pop_back();
    if (outer.prototype == 1) {
      flat.placements.push_back({flat.placements.size() + 1, 1, outer.to_world});
      continue;
    }
    for (const auto& [id, key, to_nest] : source.nests.at(outer.prototype))
      left.push_back({id, key, outer.to_world * to_nest});
  }

  std::vector<Cast> rays(400);
  for (Cast& cast : rays) {
    const Vec3d origin = random_direction(random) * double{random.uniform(0, 4)};
    const Ray ray = ray_through(origin, random_direction(random));
    cast =
        random.chance(0.7f) ? Cast::of_path(ray, {}) : Cast::of_shadow({.ray = ray, .distance = 2});
  }
  const auto cast_in = [&](const SourceScene& which) {
    const BakedScene scene(which, {});
    std::vector<Cast> casts = rays;
    CastingMachine(scene).caster.cast(casts);
    return casts;
  };
  const std::vector<Cast> expected = cast_in(source);
  const std::vector<Cast> in_flat = cast_in(flat);
  std::set<TriangleId> ids;
  for (size_t i = 0; i < rays.size(); ++i) {
    ASSERT_EQ(expected[i].hit.kind, in_flat[i].hit.kind) << "ray " << i;
    if (!expected[i].hit.is_primitive()) continue;
    EXPECT_NEAR(expected[i].hit.distance, in_flat[i].hit.distance, 1e-4);
    ids.insert(expected[i].hit.id);
  }
  EXPECT_GT(ids.size(), 60);

  for (const Cut cut : {Cut{kKilobyte / 2}, Cut{2 * kKilobyte, true}}) {
    const BakedScene scene(source, cut);
    for (const float replicas : {0.0f, 0.5f}) {
      std::vector<Cast> casts = rays;
      Farm farm(scene, 7, replicas, replicas > 0);
      farm.cast(casts);
      EXPECT_GT(farm.most_errands, Errand::kMostByChoice);
      for (size_t i = 0; i < rays.size(); ++i) {
        const Hit& hit = casts[i].hit;
        ASSERT_EQ(casts[i].cursor.site, kNoSite) << "ray " << i;
        ASSERT_EQ(hit.kind, expected[i].hit.kind) << "ray " << i;
        if (!hit.is_primitive()) continue;
        ASSERT_EQ(std::pair(hit.distance, hit.id),
                  std::pair(expected[i].hit.distance, expected[i].hit.id));
      }
    }
  }
}

std::string name_of(const ::testing::TestParamInfo<Cut>& cut) {
  return fmt::format("{}{}", cut.param.cuts_prototypes ? "Parts" : "Whole", cut.param.region_size);
}

INSTANTIATE_TEST_SUITE_P(, RaysTogether,
                         ::testing::Values(Cut{16 * kKilobyte}, Cut{16 * kKilobyte, true},
                                           Cut{kKilobyte, true}),
                         name_of);
INSTANTIATE_TEST_SUITE_P(, RaysAmongWholePrototypes,
                         ::testing::Values(Cut{16 * kKilobyte}, Cut{kKilobyte}), name_of);

}  // namespace
}  // namespace ferry::testing
