#include "render/cast/ray_caster.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/units.h"
#include "brute_force.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

// Holds the regions whose number leaves one remainder, or all of them.
class Machine final : private RegionGate {
 public:
  Machine(const BakedScene& scene, uint64_t budget, uint32_t number = 0, uint32_t machines = 1)
      : map_(scene.index()->map()),
        cache_(*scene.index(), scene, budget),
        reader_(cache_),
        caster_(scene.index()->map(), reader_, *this),
        number_(number),
        machines_(machines) {}

  void cast(std::span<Cast> casts) { caster_.cast(casts); }
  // As a worker does when it forwards a ray.
  void send(Cast& cast, Machine& to) {
    CarriedInstances& carried = caster_.carried();
    if (const CarriedInstance* instance =
            cast.goal == Goal::kClosestHit ? carried.instance_of(cast.hit, map_) : nullptr)
      cast.hit.instance = to.caster_.carried().add(CarriedInstance(*instance));
    if (cast.cursor.instances != Cursor::kNoInstances)
      cast.cursor.instances =
          to.caster_.carried().add(PendingInstances(carried.pending(cast.cursor.instances)));
  }
  // Makes each ray start in an instance: the one that it hits, or else that which the last one hit.
  size_t start_in_instances(std::span<Cast> casts, Machine& whole) {
    std::vector<Cast> probes;
    for (const Cast& cast : casts) probes.push_back(Cast::of_path(cast.ray, {}));
    whole.cast(probes);
    const Hit* last = nullptr;
    size_t count = 0;
    for (size_t i = 0; i < casts.size(); ++i) {
      const CarriedInstances& found = whole.caster_.carried();
      if (found.instance_of(probes[i].hit, map_) != nullptr) last = &probes[i].hit;
      if (last == nullptr) continue;
      casts[i].cursor = caster_.start_in_instance(*found.instance_of(*last, map_), last->site);
      ++count;
    }
    return count;
  }
  Site next_site(const Cast& cast) const { return caster_.next_site(cast); }
  size_t visits() const { return visits_; }

 private:
  const ResidentRegion* enter(uint32_t region) override {
    if (region % machines_ != number_) return nullptr;
    ++visits_;
    return &reader_.get(region);
  }

  const SceneMap& map_;
  RegionCache cache_;
  RegionCache::Reader reader_;
  RayCaster caster_;
  uint32_t number_;
  uint32_t machines_;
  size_t visits_ = 0;
};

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
  for (const uint64_t budget : {kGigabyte, 8 * kKilobyte}) {
    std::vector<Cast> outcomes = casts_;
    Machine(scene_, budget).cast(outcomes);
    check(outcomes);
  }
}

TEST_P(RaysTogether, GoToTheHolderOfEachRegionThatTheyNeed) {
  for (const auto& [budget, starts_in_instance] :
       {std::pair(kGigabyte, false), {2 * kKilobyte, false}, {kGigabyte, true}}) {
    constexpr uint32_t kMachines = 5;
    std::deque<Machine> machines;
    for (uint32_t number = 0; number < kMachines; ++number)
      machines.emplace_back(scene_, budget, number, kMachines);
    std::vector<Cast> outcomes = casts_;
    if (starts_in_instance) {
      Machine whole(scene_, kGigabyte);
      EXPECT_EQ(machines[0].start_in_instances(outcomes, whole) > 2000, GetParam().cuts_prototypes);
    }
    machines[0].cast(outcomes);
    for (Cast& cast : outcomes) {
      for (Machine* at = &machines[0]; cast.cursor.site != kNoSite;) {
        Machine& holder = machines[at->next_site(cast) % kMachines];
        ASSERT_NE(&holder, at);
        std::exchange(at, &holder)->send(cast, holder);
        holder.cast({&cast, 1});
      }
    }
    check(outcomes);
  }
}

// Among cut prototypes a ray may search a part early, and may return to a region for its instances.
using RaysAmongWholePrototypes = RaysTogether;

TEST_P(RaysAmongWholePrototypes, PassBetweenMachinesAndVisitNoSiteTwice) {
  Machine whole(scene_, kGigabyte);
  std::vector<Cast> outcomes = casts_;
  whole.cast(outcomes);

  std::array<Machine, 2> halves = {Machine(scene_, kGigabyte, 0, 2),
                                   Machine(scene_, kGigabyte, 1, 2)};
  outcomes = casts_;
  halves[0].cast(outcomes);
  for (Cast& cast : outcomes) {
    for (uint32_t hops = 1; cast.cursor.site != kNoSite && hops < 1000; ++hops) {
      halves[hops % 2].cast({&cast, 1});
    }
  }
  check(outcomes);
  EXPECT_EQ(halves[0].visits() + halves[1].visits(), whole.visits());
}

TEST_P(RaysTogether, SurviveACursorThatIsNotOnItsWay) {
  Machine machine(scene_, kGigabyte);
  std::vector<Cast> outcomes = casts_;
  outcomes[100].cursor.site = scene_.index()->map().region_count();
  EXPECT_THROW(machine.cast(outcomes), Failure);
  outcomes = casts_;
  machine.cast(outcomes);
  check(outcomes);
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
