#include <gtest/gtest.h>

#include <set>
#include <unordered_map>

#include "bake/placed_mesh.h"
#include "base/system/instruction_sets.h"
#include "base/units.h"
#include "render/local_tracer.h"
#include "support/casting_machine.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

// Casts rays through a top over chosen regions, of which some may have left memory.
class Machine {
 public:
  explicit Machine(const BakedScene& scene) : own_(scene), is_gone_(own_.map.region_count()) {}

  void merge(float share, uint32_t branches, float share_gone, Random& random) {
    own_.build_top([&](Site) { return random.chance(share); }, branches,
                   size_t{1} << random.below(16), last_rays_);
    for (auto&& is_gone : is_gone_) is_gone = random.chance(share_gone);
  }

  // A region that has gone comes back only for a ray that has stopped for it.
  std::vector<Cast> cast(std::vector<Cast> casts) {
    own_.hold([this](Site site) { return !is_gone_[site]; });
    own_.caster.cast(casts);
    for (Cast& cast : casts) {
      while (cast.cursor.site != kNoSite) {
        own_.hold(
            [this, next = cast.cursor.site](Site site) { return site == next || !is_gone_[site]; });
        own_.caster.cast({&cast, 1});
      }
    }
    last_rays_.clear();
    for (const Cast& cast : std::span(casts).first(casts.size() / 32))
      last_rays_.push_back({cast.ray.origin, cast.ray.direction, cast.hit.distance});
    return casts;
  }
  RayCaster& caster() { return own_.caster; }

  // What shading would read for the hit.
  std::pair<Corners, Vec3f> corners_and_position(const Hit& hit) {
    const SiteGeometry site{hit.site, caster().carried().instance_of(hit, own_.map),
                            own_.region(hit.site)};
    const HitPrimitive found(site, hit);
    return {found.as<Triangles>().packed.corners(),
            found.pose != nullptr ? found.pose->position : Vec3f{}};
  }
  Vec2f last_uv(const Hit& hit) {
    const HitPrimitive found({hit.site, nullptr, own_.region(hit.site)}, hit);
    return found.as<Triangles>().packed.uvs(0).back();
  }

 private:
  CastingMachine own_;
  std::vector<bool> is_gone_;
  std::vector<RaySegment> last_rays_;
};

struct Setting {
  const char* name;
  Cut cut;
  Vec3d position;
  double scale = 1;
  double degrees = 0;

  friend void PrintTo(const Setting& setting, std::ostream* out) { *out << setting.name; }
};

// Path rays, and shadow rays that end at their closest hit or just beyond it, all mixed.
class MergedHits : public ::testing::TestWithParam<Setting> {
 protected:
  MergedHits() {
    const auto triangles = world_triangles(source_);
    for (int number = 0; number < 8000; ++number) {
      const Ray ray =
          aimed_ray(static_cast<Aim>(number % kAimCount),
                    triangles[random_.below(triangles.size())], 3 * setting_.scale, random_);
      casts_.push_back(Cast::of_path(ray, {}));
    }
    make_half_shadow_rays();
  }

  // A few of the rays are each replaced by many from its origin, in nearly its direction.
  void spread_into_beams() {
    const std::vector<Cast> middles = std::exchange(casts_, {});
    for (const Cast& middle : std::span(middles).first(140)) {
      const double spread = std::ldexp(1.0, -9 - static_cast<int>(random_.below(20)));
      for (uint32_t count = 20 + random_.below(80); count > 0; --count) {
        const Vec3f aside = to_float(random_direction(random_) * spread) * middle.ray.direction;
        casts_.push_back(Cast::of_path({middle.ray.origin, middle.ray.direction + aside}, {}));
      }
    }
    make_half_shadow_rays();
  }

  void make_half_shadow_rays() {
    closest_ = plain_.cast(casts_);
    for (size_t i = 0; i < casts_.size(); i += 2) {
      const float distance = closest_[i].hit.distance;
      const float length = random_.chance(0.5f) ? distance : std::nextafter(distance, kInfinity);
      casts_[i] = Cast::of_shadow({.ray = casts_[i].ray, .distance = length});
    }
  }

  void check(std::span<const Cast> outcomes, size_t first = 0) {
    for (size_t i = first; i < first + outcomes.size(); ++i) {
      const Hit& hit = outcomes[i - first].hit;
      const Hit& expected = closest_[i].hit;
      ASSERT_EQ(outcomes[i - first].cursor.site, kNoSite) << "ray " << i;
      if (casts_[i].goal == Goal::kAnyHit) {
        ASSERT_EQ(hit.kind == Hit::Kind::kBlocked, expected.distance < casts_[i].hit.distance)
            << "ray " << i;
        continue;
      }
      ASSERT_EQ(std::pair(hit.distance, hit.id), std::pair(expected.distance, expected.id))
          << "ray " << i;
      if (!hit.is_primitive()) continue;
      ASSERT_TRUE(machine_.corners_and_position(hit) == plain_.corners_and_position(expected))
          << "ray " << i;
    }
  }

  const Setting& setting_ = GetParam();
  const SourceScene source_ = hostile_scene(
      Transform::translate(setting_.position) * Transform::rotate(setting_.degrees, {3, 1, 2}) *
      Transform::scale({setting_.scale, setting_.scale, setting_.scale}));
  const BakedScene scene_{source_, setting_.cut};
  Random random_{5};
  Machine plain_{scene_};
  Machine machine_{scene_};
  std::vector<Cast> casts_;
  std::vector<Cast> closest_;
};

TEST_P(MergedHits, NeedNoMapWhenEveryRegionIsMerged) {
  for (const uint32_t branches : {1, 20, 100'000}) {
    machine_.merge(1, branches, 0, random_);
    check(machine_.cast(casts_));
    EXPECT_EQ(machine_.caster().take_traffic().detours, 0);
  }
}

TEST_P(MergedHits, EqualThePlainOnesWhicheverRegionsAreMerged) {
  for (const float share : {0.0f, 0.1f, 0.5f, 0.9f, 0.97f}) {
    machine_.merge(share, 1 + random_.below(60), 0, random_);
    check(machine_.cast(casts_));
  }
}

TEST_P(MergedHits, EqualThePlainOnesWhenMergedRegionsHaveLeftMemory) {
  for (const float share_gone : {0.2f, 1.0f}) {
    machine_.merge(0.95f, 20, share_gone, random_);
    check(machine_.cast(casts_));
  }
}

TEST_P(MergedHits, EqualThePlainOnesInBeams) {
  spread_into_beams();
  for (const auto& [share, share_gone] : {std::pair{1.0f, 0.0f}, {0.7f, 0.0f}, {0.9f, 0.3f}}) {
    machine_.merge(share, 1 + random_.below(60), share_gone, random_);
    for (size_t first = 0; first < casts_.size(); first += RayCaster::kWaveSize) {
      const auto wave =
          std::span(casts_).subspan(first, min(RayCaster::kWaveSize, casts_.size() - first));
      check(machine_.cast({wave.begin(), wave.end()}), first);
    }
  }
}

TEST_P(MergedHits, AreTheSameWithoutAvx512) {
  machine_.merge(0.7f, 20, 0, random_);
  may_use_avx512 = false;
  check(machine_.cast(casts_));
  may_use_avx512 = true;
}

INSTANTIATE_TEST_SUITE_P(
    , MergedHits,
    ::testing::Values(Setting{"Coarse", {16 * kKilobyte}}, Setting{"Fine", {kKilobyte}},
                      Setting{"CutPrototypes", {kKilobyte, true}},
                      Setting{"Tilted", {4 * kKilobyte, true}, {3, -2, 1}, 1, 25},
                      Setting{"At500km", {2 * kKilobyte}, {3e5, 100, -4e5}},
                      Setting{"TiltedAt500km", {600, true}, {-3e5, 3e5, 3e5}, 30, 25},
                      Setting{"Tiny", {2 * kKilobyte}, {}, 1e-5, 25},
                      Setting{"Huge", {2 * kKilobyte, true}, {1e6, 0, 0}, 1e6, 25}),
    ::testing::PrintToStringParamName());

TEST(Beams, SpareTheRaysOfAPixelManyOfTheirSteps) {
  const BakedScene scene({.meshes = {lumpy_ball(1, 100)}}, {16 * kKilobyte});
  CastingMachine machine(scene);
  machine.build_top(CastingMachine::all, 20);
  const auto steps_of = [&](size_t rays) {
    std::vector casts(rays, Cast::of_path(ray_through({3, 4, 5}, {0.1, 0, 0}), {}));
    machine.caster.meter().reset();
    machine.caster.cast(casts);
    return machine.caster.meter().steps();
  };
  const uint64_t together = steps_of(64);
  EXPECT_LT(together, 64 * steps_of(1) * 2 / 3);
}

TEST(TreeTop, LeadsToThePlainHitsInAPileThatOverflowsTheStacks) {
  Random random(3);
  Mesh pile = cube(1);
  pile.normals.clear();
  pile.uvs.clear();
  for (int i = 0; i < 100'000; ++i) {
    const auto first = static_cast<uint32_t>(pile.positions.size());
    for (const Vec3d corner : {Vec3d{9, 0, 0}, {0, 9, 0}, {0, 0, 9}})
      pile.positions.push_back(to_float(corner + random_direction(random)));
    pile.triangles.push_back({first, first + 1, first + 2});
  }
  const BakedScene scene({.meshes = {pile}}, {});
  std::vector<Cast> casts(8);
  for (Cast& cast : casts)
    cast = Cast::of_path(ray_through(Vec3d{6, 6, 6} + random_direction(random), {}), {});
  Machine machine(scene);
  const std::vector<Cast> plain = machine.cast(casts);
  for (const float share_gone : {0.0f, 1.0f}) {
    machine.merge(1, 100'000, share_gone, random);
    const std::vector<Cast> merged = machine.cast(casts);
    for (size_t i = 0; i < casts.size(); ++i) EXPECT_EQ(merged[i].hit.id, plain[i].hit.id);
  }
}

TEST(TreeTop, UnpacksNoMoreLeavesThanItMayAndWholePrototypesOnlyIfTheyFit) {
  const SourceScene source = hostile_scene({});
  const BakedScene scene(source, {16 * kKilobyte});
  CastingMachine machine(scene);
  std::vector<TreeTop::Choice> choices;
  for (Site site = 0; site < machine.map.region_count(); ++site)
    choices.push_back({site, &machine.region(site), 100'000});
  for (const size_t most : {0, 10, 1'000'000}) {
    const TreeTop top(machine.map, choices, most);
    EXPECT_LE(top.leaves().size(), most);
    EXPECT_EQ(top.leaves().empty(), most == 0);
    const auto is_unpacked = [&](const auto& each) {
      return top.root_of_prototype(each.first) != nullptr;
    };
    EXPECT_EQ(std::ranges::any_of(source.prototypes, is_unpacked), most > 10);
  }
}

constexpr AssetKey kTexture = 0x7e57;

// Pairs of triangles that overlap in one plane, and share the 32 bits that regions keep of a name.
std::vector<Mesh> pairs_of_namesakes(bool differ_only_in_uvs) {
  const auto material =
      std::make_shared<const Material>(Material{.bindings = {{.texture = kTexture}}});
  Mesh all{.material = material};
  for (uint32_t i = 0; i < 300'000; ++i) {
    const Vec2f uv{to_float(i % 512), to_float(i / 512)};
    const Vec2f reach = differ_only_in_uvs ? Vec2f{} : uv * 0x1p-6f;
    all.positions.insert(all.positions.end(),
                         {{0, 0, 0}, {8 + reach.x, 0, 0}, {0, 8 + reach.y, 0}});
    all.uvs.insert(all.uvs.end(), {{}, {}, uv});
    all.triangles.push_back({3 * i, 3 * i + 1, 3 * i + 2});
  }
  MaterialTable materials;
  const Transform identity;
  const PlacedMesh placed(all, identity, materials, "here");
  std::unordered_map<uint32_t, uint32_t> by_name;
  std::vector<Mesh> pairs;
  for (uint32_t i = 0; i < placed.size(); ++i) {
    const auto [first, is_new] = by_name.emplace(static_cast<uint32_t>(placed.triangle(i).mesh), i);
    if (is_new) continue;
    Mesh& pair =
        pairs.emplace_back(Mesh{.material = material, .triangles = {{0, 1, 2}, {3, 4, 5}}});
    for (const uint32_t triangle : {first->second, i}) {
      for (const uint32_t vertex : all.triangles[triangle]) {
        pair.positions.push_back(all.positions[vertex]);
        pair.uvs.push_back(all.uvs[vertex]);
      }
    }
  }
  return pairs;
}

TEST(TiedHits, OfTrianglesWithOneIdAreTheSameHoweverTheyAreFound) {
  Random random(1);
  std::vector<Cast> casts;
  for (const float x : {0.5f, 2.0f, 3.0f, 6.0f})
    casts.push_back(Cast::of_path({{x, 1, 1}, {0, 0, -1}}, {}));
  for (const bool differ_only_in_uvs : {false, true}) {
    const std::vector<Mesh> pairs = pairs_of_namesakes(differ_only_in_uvs);
    ASSERT_FALSE(pairs.empty());
    for (const Mesh& pair : pairs) {
      SourceScene source = hostile_scene(Transform::translate({0, 0, -50}));
      source.meshes.push_back(pair);
      source.textures[kTexture] = {1, 1, TexelFormat::kLinear8, {0}};
      std::set<std::vector<float>> outcomes;
      for (const Cut& cut : {Cut{}, Cut{4 * kKilobyte}}) {
        const BakedScene scene(source, cut);
        Machine machine(scene);
        for (const float share : {0.0f, 0.5f, 1.0f}) {
          machine.merge(share, 20, 0, random);
          std::vector<float> seen;
          for (const Cast& cast : machine.cast(casts)) {
            ASSERT_EQ(cast.hit.distance, 1);
            seen.insert(seen.end(), {machine.last_uv(cast.hit).x, machine.last_uv(cast.hit).y});
          }
          outcomes.insert(seen);
        }
      }
      EXPECT_EQ(outcomes.size(), 1);
    }
  }
}

struct Rendered {
  std::vector<Sum> sums;
  TraceCounts counts;
};

Rendered render(const BakedScene& scene, double memory, uint32_t samples, Merging merging) {
  const Shot shot{
      .camera = {.position = {3, 6, 14}, .look_at = {}, .fov = 70},
      .lights = {{.source = DistantLight{.direction = {-1, -3, -2}, .irradiance = Rgb::gray(1)}}},
      .width = 16,
      .height = 16};
  const Frame frame(scene.index(), shot, nullptr);
  const auto geometry = static_cast<double>(scene.index()->geometry_bytes());
  RegionCache regions(*scene.index(), scene, static_cast<uint64_t>(memory * geometry));
  PageCache pages(kMegabyte);
  LocalTracer tracer(frame, scene, regions, pages, merging);
  TileSums tile(shot.window(), frame.film);
  tracer.add_samples(0, samples, tile);
  return {{tile.sums().begin(), tile.sums().end()}, tracer.counts()};
}

TEST(MergedFrames, HaveThePlainBitsWithAnyMemory) {
  for (const Cut& cut : {Cut{4 * kKilobyte}, Cut{4 * kKilobyte, true}}) {
    const BakedScene scene(hostile_scene({}), cut);
    const Rendered plain = render(scene, 100, 256, Merging::kOff);
    EXPECT_EQ(plain.counts.merged_rays, 0);
    const Rendered roomy = render(scene, 100, 256, Merging::kOn);
    EXPECT_TRUE(roomy.sums == plain.sums);
    EXPECT_GT(roomy.counts.merged_rays, roomy.counts.rays / 2);
    for (const double memory : {1.3, 2.0, 4.0})
      EXPECT_TRUE(render(scene, memory, 256, Merging::kOn).sums == plain.sums) << memory;
  }
}

}  // namespace
}  // namespace ferry::testing
