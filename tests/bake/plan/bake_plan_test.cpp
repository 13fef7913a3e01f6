#include "bake/plan/bake_plan.h"

#include <gmock/gmock.h>
#include <tbb/parallel_for_each.h>

#include <numeric>

#include "bake/test_scene.h"
#include "base/sampling/random.h"

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr BakeOptions kSmallRegions{.region_size = 16 * kKilobyte};

// One process does every share in turn, and the cache loses only what a test takes from it.
struct CachingReaders final : Readers {
  uint32_t count() const override { return shares; }
  void share_out(uint64_t, const std::function<void(uint32_t)>& work) override {
    for (uint32_t share = 0; share < shares; ++share) work(share);
  }
  std::vector<Bytes> look_up(std::span<const BlobId> keys) override {
    const std::lock_guard lock(mutex);
    std::vector<Bytes> values;
    for (const BlobId& key : keys) values.push_back(cache.contains(key) ? cache.at(key) : Bytes{});
    return values;
  }
  void store(std::span<const Entry> entries) override {
    const std::lock_guard lock(mutex);
    for (const auto& [key, value] : entries) cache[key] = value;
  }

  uint32_t shares = 1;
  std::mutex mutex;
  std::map<BlobId, Bytes> cache;
};

Readers& alone() {
  static Readers readers;
  return readers;
}

struct Planned {
  Planned(const TestScene& scene, const BakeOptions& options, Readers& readers = alone())
      : shares(readers.count()),
        plan({"scene.pbrt",
              [&scene](SceneSink& sink) {
                tbb::parallel_for_each(scene.calls, [&](const auto& call) { call(sink); });
              }},
             options, kGigabyte, blobs, readers) {}

  void send() {
    std::vector<size_t> all(plan.tasks().size());
    std::iota(all.begin(), all.end(), 0);
    chunks.assign(all.size(), {});
    std::vector<size_t> told(all.size());
    std::mutex mutex;
    const auto take = [&](size_t task, Bytes chunk) {
      EXPECT_LE(chunk.size(), kMaxChunkBytes);
      const std::lock_guard lock(mutex);
      chunks[task].push_back(std::move(chunk));
    };
    const auto sent = [&](size_t task) {
      const std::lock_guard lock(mutex);
      told[task] = chunks[task].size();
    };
    const auto always = [](size_t) { return true; };
    for (uint32_t share = 0; share < shares; ++share) {
      plan.send_geometry(share, all, take, sent);
      plan.send_images(share, all, always, take, sent);
    }
    for (const size_t task : all) EXPECT_EQ(told[task], chunks[task].size());
  }

  ScenePart run(const BakeTask& task, const std::vector<Bytes>& own) {
    return run_task(
        BakeTask::decode(task.encoded()), own.size(), [&](size_t i) { return own[i]; }, blobs);
  }

  SceneDescription bake() {
    send();
    std::vector<ScenePart> parts;
    for (size_t task = 0; task < chunks.size(); ++task)
      parts.push_back(run(plan.tasks()[task], chunks[task]));
    return plan.join(parts);
  }

  KeptBlobs blobs;
  uint32_t shares;
  BakePlan plan;
  std::vector<std::vector<Bytes>> chunks;
};

BlobId id_of(SceneDescription scene) {
  scene.shots = {{"default", "{}"}};
  return BlobId::of(encode_index(std::move(scene)));
}

TestScene everything() {
  const Transform far = Transform::translate({70'000.3, 0, 0});
  Material leaf = textured(11);
  leaf.bindings.insert(leaf.bindings.begin(), {.texture = 12, .target = TextureTarget::kAlpha});
  Material screen = textured(13, TextureTarget::kEmission);
  screen.parameters.emission = Rgb::gray(1);
  TestScene scene;
  scene.add(with_material(terrain(0, 200), textured(11)), far);
  scene.add(with_material(soup(7, 3000, 10), screen), far);
  for (int copy = 0; copy < 40; ++copy) scene.add(terrain(0, 20, {0, 5, 0}, 3), far);
  scene.add(with_material(terrain(0, 3, {}, 1), leaf), {}, 50);
  scene.add(with_material(quad(0, 0.1f), screen), {}, 51);
  scene.add(with_material(terrain(0, 90), glowing(1)), {}, 52);
  scene.add(quad(0, 1), {}, 53);
  scene.add(with_extras(terrain(0, 40, {0, 9, 0}, 30), 11), far);
  Random random(1);
  for (int i = 0; i < 4002; ++i) {
    const AssetKey key = i < 4000 ? 50 + i % 2 : 52;
    const Transform to_world =
        far * Transform::translate({random.uniform(0, 100), 0, random.uniform(0, 100)});
    scene.place(instance_id(key, to_world), key, to_world);
  }
  scene.calls.emplace_back([](SceneSink& sink) {
    sink.add_texture(plain_image(11, {Rgb::gray(1)}, 700));
    sink.add_mask(plain_image(12, {{}, 0.5f}));
    sink.add_texture(plain_image(13, {Rgb::gray(0.2f)}));
    sink.add_shot_image(plain_image(14, {Rgb::gray(0.3f)}).load());
  });
  return scene;
}

TEST(BakePlan, GivesTheBakersScene) {
  const TestScene scene = everything();
  for (const uint64_t size : {uint64_t{0}, 8 * kKilobyte, 100 * kKilobyte}) {
    const BlobId expected = id_of(Baked(scene, {.region_size = size}).scene);
    EXPECT_EQ(id_of(Planned(scene, {kGigabyte, size}).bake()), expected) << size;
    const BakeOptions keeping{.region_size = size, .kept_source = kGigabyte};
    EXPECT_EQ(id_of(Planned(scene, keeping).bake()), expected) << size;
    EXPECT_EQ(id_of(Planned(scene, {40 * kMegabyte, size}).bake()), expected) << size;
  }
  EXPECT_EQ(id_of(Planned({}, {}).bake()), id_of(Baked({}, {}).scene));
}

// A walker and its cart cross the ground.
TestScene walk(float frame, bool is_animated = true) {
  TestScene scene;
  scene.add(terrain(0, 100));
  scene.add(terrain(0, 3, {}, 1), {}, 50);
  scene.scatter(50, 1, 500);
  if (frame == 0) return scene;
  Mesh walker = with_material(terrain(0, 40, {9 * frame, 0, 50}, 20), glowing(1));
  Course cart = Transform::translate({9 * frame, 0, 40});
  walker.is_animated = cart.is_animated = is_animated;
  scene.add(walker);
  scene.calls.emplace_back(
      [=](SceneSink& sink) { sink.add_instance(instance_id(50, cart), 50, cart, "a cart"); });
  return scene;
}

TEST(BakePlan, LeavesTheSetAsItWouldBeWithoutWhatIsAnimated) {
  const ScenePart set = Baked(walk(0), kSmallRegions).scene.whole;
  for (const float frame : {1, 5}) {
    const SceneDescription scene = Planned(walk(frame), kSmallRegions).bake();
    EXPECT_EQ(id_of(scene), id_of(Baked(walk(frame), kSmallRegions).scene));
    ASSERT_GT(scene.whole.regions.size(), set.regions.size());
    for (size_t region = 0; region < set.regions.size(); ++region)
      EXPECT_EQ(scene.whole.regions[region].blob, set.regions[region].blob);
    const ScenePart mixed = Baked(walk(frame, false), kSmallRegions).scene.whole;
    EXPECT_EQ(scene.whole.counts.triangles, mixed.counts.triangles);
    EXPECT_EQ(BlobId::of(bytes_of(scene.whole.lights)), BlobId::of(bytes_of(mixed.lights)));
  }
}

void add_members(TestScene& scene, AssetKey nest, AssetKey key, int count, double spread) {
  Random random(nest + key);
  for (int i = 0; i < count; ++i) {
    const Transform start =
        Transform::translate(Vec3d{random.uniform(0, 1), 0, random.uniform(0, 1)} * spread);
    const Course course =
        i % 8 == 7 ? Course(std::array{start, start * Transform::rotate(20, {0, 1, 0})}) : start;
    scene.calls.emplace_back([=](SceneSink& sink) {
      sink.add_instance(instance_id(key, course), key, course, "a member", {}, nest);
    });
  }
}

// Nest 62 is never placed, and 63 has nothing to draw.
TEST(BakePlan, GivesTheBakersNests) {
  for (const double spread : {100.0, 1e7}) {
    TestScene scene;
    scene.add(terrain(0, 3, {}, 1), {}, 50);
    scene.add(terrain(0, 30, {}, 1), Transform::translate({spread, 0, 0}), 51);
    add_members(scene, 60, 50, 2000, 10);
    add_members(scene, 60, 51, 5, 10);
    add_members(scene, 61, 60, 300, spread);
    add_members(scene, 61, 63, 4, spread);
    add_members(scene, 62, 50, 7, 10);
    add_members(scene, 63, 52, 7, 10);
    add_members(scene, 0, 61, 3, 100);
    const SceneDescription baked = Baked(scene, kSmallRegions).scene;
    EXPECT_EQ(baked.grid.is_wide(), spread > 100);
    EXPECT_EQ(baked.whole.counts.instances, 2308);
    EXPECT_EQ(baked.whole.counts.instanced_triangles, 900 * (2000 * 18 + 5 * 1800));
    EXPECT_EQ(id_of(Planned(scene, kSmallRegions).bake()), id_of(baked));
  }
}

TEST(BakePlan, RefusesNestsThatLieTooDeepOrInACircle) {
  for (const AssetKey innermost : {kMaxInstanceDepth + 1, 1U}) {
    TestScene scene;
    scene.add(quad(0, 1), {}, kMaxInstanceDepth + 1);
    for (AssetKey key = 0; key < kMaxInstanceDepth; ++key) add_members(scene, key, key + 1, 2, 1);
    add_members(scene, kMaxInstanceDepth, innermost, 2, 1);
    EXPECT_THAT([&] { Planned(scene, {}).bake(); },
                ThrowsMessage<BadInput>(HasSubstr("more than 8 deep")));
  }
}

// A source whose meshes and images are files, which count how often they are read.
struct Files {
  void add_mesh(uint64_t version, const Mesh& mesh, const Transform& transform = {},
                AssetKey prototype = 0, Vec3d own_origin = {}) {
    const auto pour = [=, this](SceneSink& sink) {
      ++readings;
      sink.add_mesh(mesh, transform * Transform::translate(own_origin), prototype, "a file");
    };
    const MeshSource source{{version, version}, 0, {mesh.material}, transform, prototype, "", pour};
    scene.calls.emplace_back([source](SceneSink& sink) {
      if (!sink.defer(source)) source.pour(sink);
    });
  }
  void add_image(uint64_t version, ImageSource image) {
    const auto load = [this, load = image.load] {
      ++readings;
      return load();
    };
    image.load = {load, {version, version}};
    scene.calls.emplace_back([image](SceneSink& sink) { sink.add_texture(image); });
  }

  TestScene scene;
  std::atomic<int> readings = 0;
};

// 64 fields, of which one may be edited, a cut prototype, a whole one, and three images.
void add_farmland(Files& files, uint32_t cells_of_first) {
  for (int field = 0; field < 64; ++field) {
    const uint32_t cells = field == 0 ? cells_of_first : 30;
    Material material = textured(11 + field % 2);
    material.name = fmt::format("crop {}", field);
    files.add_mesh(cells, with_material(terrain(0, cells, {}, 10), material),
                   Transform::translate({70'000.3 + field % 8 * 11, 0, field / 8 * 11.0}));
  }
  files.add_mesh(1, with_material(terrain(0, 40, {}, 1), {}), {}, 50);
  files.add_mesh(2, with_material(quad(0, 1), {}), {}, 51);
  files.add_mesh(3, with_material(quad(0, 1), {}), {}, 52);
  Material screen = textured(13, TextureTarget::kEmission);
  screen.parameters.emission = Rgb::gray(1);
  files.scene.add(with_material(quad(0, 1), screen), Transform::translate({70'040, 9, 40}));
  for (const AssetKey key : {50, 51})
    files.scene.place(key, key, Transform::translate({70'050, 0, 50}));
  for (const AssetKey key : {11, 12, 13})
    files.add_image(1, plain_image(key, {Rgb::gray(0.01f * static_cast<float>(key))}));
}

TEST(BakePlan, GivesTheBakersSceneWhateverTheReadersAndTheirCache) {
  Files files;
  add_farmland(files, 30);
  const BlobId expected = id_of(Baked(files.scene, kSmallRegions).scene);
  for (const uint32_t shares : {1, 3, 100}) {
    CachingReaders readers;
    readers.shares = shares;
    EXPECT_EQ(id_of(Planned(files.scene, kSmallRegions, readers).bake()), expected);
    EXPECT_EQ(id_of(Planned(files.scene, kSmallRegions, readers).bake()), expected);
    std::erase_if(readers.cache, [](const auto& entry) { return entry.first.high % 3 == 0; });
    EXPECT_EQ(id_of(Planned(files.scene, kSmallRegions, readers).bake()), expected);
  }
}

TEST(BakePlan, GivesTheBakersHullOfMoreFilesThanItSurveysAtOnce) {
  Files files;
  Random random(1);
  for (uint64_t file = 1; file <= 2000; ++file) {
    const Transform turn = Transform::rotate(random.uniform(0, 360), {1, 1.0 * (file % 7), 2});
    files.add_mesh(file, with_material(quad(0, 1, 30), {}), turn, file % 3);
  }
  for (const AssetKey key : {1, 2}) files.scene.scatter(key, key * 2000, 2000);
  const SceneDescription expected = Baked(files.scene, {}).scene;
  EXPECT_GT(expected.whole.hull.size(), 8);
  for (const uint32_t shares : {1, 2}) {
    CachingReaders readers;
    readers.shares = shares;
    EXPECT_EQ(id_of(Planned(files.scene, {40 * kMegabyte}, readers).bake()), id_of(expected));
  }
}

TEST(BakePlan, LikeTheBakerPutsAFileWhereItsOwnOriginIs) {
  const Vec3d far{500'000.3, 4'000'000.7, 0};
  const Mesh mesh = with_material(terrain(0, 30, {}, 1), {});
  for (const AssetKey prototype : {0, 50}) {
    const auto add_all = [&](Files& files, Vec3d translation, Vec3d own_origin) {
      files.add_mesh(1, mesh, {}, prototype);
      files.add_mesh(2, mesh, Transform::translate(translation), prototype, own_origin);
      files.scene.place(1, 50, {});
    };
    Files moved;
    add_all(moved, far, {});
    const BlobId expected = id_of(Baked(moved.scene, kSmallRegions).scene);
    for (const Vec3d translation : {Vec3d{}, far * 2.0}) {
      Files files;
      add_all(files, translation, far - translation);
      EXPECT_EQ(id_of(Baked(files.scene, kSmallRegions).scene), expected);
      CachingReaders readers;
      readers.shares = 2;
      for (int push = 0; push < 2; ++push)
        EXPECT_EQ(id_of(Planned(files.scene, kSmallRegions, readers).bake()), expected);
    }
  }
}

TEST(BakePlan, ReadsAFileOnceIfItHasTheMemory) {
  Files files;
  add_farmland(files, 30);
  Planned(files.scene, {.region_size = 16 * kKilobyte, .kept_source = kGigabyte}).bake();
  EXPECT_EQ(files.readings, 67 + 3 + 1);  // The image that glows is needed before it is sent.
}

TEST(BakePlan, CountsAFileOnceHoweverOftenItIsRead) {
  Files files;
  add_farmland(files, 30);
  Planned planned(files.scene, kSmallRegions);
  planned.bake();
  EXPECT_EQ(planned.plan.files_read(), planned.plan.file_count());
}

TEST(BakePlan, AfterAnEditReadsOnlyTheFilesNearIt) {
  CachingReaders readers;
  Files before;
  add_farmland(before, 30);
  Planned(before.scene, kSmallRegions, readers).bake();
  before.readings = 0;
  EXPECT_EQ(Planned(before.scene, kSmallRegions, readers).plan.files_read(), 0);
  EXPECT_EQ(before.readings, 0);

  Files after;
  add_farmland(after, 33);
  Planned planned(after.scene, kSmallRegions, readers);
  EXPECT_THAT(planned.plan.files_read(), ::testing::AllOf(::testing::Ge(1), ::testing::Le(6)));
  EXPECT_EQ(id_of(planned.bake()), id_of(Baked(after.scene, kSmallRegions).scene));
}

TEST(BakePlan, HalvesAChunkOfTooManyMaterials) {
  TestScene scene;
  for (int i = 0; i < 8000; ++i) {
    Mesh mesh = with_material(quad(0, 1, static_cast<float>(i)), glowing(static_cast<float>(i)));
    mesh.triangles.pop_back();
    scene.add(mesh);
  }
  Planned planned(scene, {.region_size = 4 * kMegabyte});
  EXPECT_EQ(id_of(planned.bake()), id_of(Baked(scene, {.region_size = 4 * kMegabyte}).scene));
  EXPECT_GT(planned.chunks.at(0).size(), 1);
}

TEST(BakePlan, ATasksKeyCoversItsMaterials) {
  const auto key_with = [](const Material& material) {
    TestScene scene;
    scene.add(with_material(quad(1, 1), material));
    return Planned(scene, {}).plan.tasks().at(0).key();
  };
  EXPECT_EQ(key_with(glowing(1)), key_with(glowing(1)));
  EXPECT_NE(key_with(glowing(1)), key_with(glowing(2)));
}

TEST(BakePlan, NoticesASourceThatChanges) {
  const auto expect_noticed = [](const Mesh& later) {
    TestScene scene;
    scene.add(terrain(0, 10));
    Planned planned(scene, {});
    scene.calls.clear();
    scene.add(later);
    EXPECT_THAT([&] { planned.bake(); }, ThrowsMessage<BadInput>(HasSubstr("changed while")));
  };
  expect_noticed(terrain(0, 9));
  expect_noticed(terrain(0, 11));
  expect_noticed(terrain(0, 10, {0, 1, 0}));
  expect_noticed(with_material(terrain(0, 10), glowing(1)));
}

TEST(BakePlan, NoticesASourceThatChangesRightAfterItsFirstReading) {
  int readings = 0;
  TestScene scene;
  scene.add(terrain(0, 10));
  scene.calls.emplace_back([&](SceneSink& sink) {
    const AssetKey tree = readings++ == 0 ? 5 : 6;
    sink.add_mesh(quad(0, 1), {}, tree, "a tree");
    sink.add_instance(1, tree, {}, "a tree", {});
  });
  EXPECT_THAT([&] { Planned(scene, {}).bake(); },
              ThrowsMessage<BadInput>(HasSubstr("changed while")));
}

TEST(BakeTask, RefusesADamagedChunkOrBakesWhatWasMeant) {
  TestScene scene;
  scene.add(with_material(terrain(0, 3), textured(11)));
  scene.add(quad(0, 1), {}, 5);
  scene.scatter(5, 1, 3);
  scene.calls.emplace_back([](SceneSink& sink) { sink.add_texture(plain_image(11, {}, 2)); });
  Planned planned(scene, kSmallRegions);
  planned.send();
  for (size_t index = 0; index < planned.chunks.size(); ++index) {
    const BakeTask& task = planned.plan.tasks()[index];
    const Bytes meant = encode_part(planned.run(task, planned.chunks[index]));
    EXPECT_THROW(planned.run(task, {}), BadInput);
    for (size_t place = 0; place < planned.chunks[index].at(0).size(); ++place) {
      std::vector<Bytes> damaged = planned.chunks[index];
      damaged[0][place] ^= 0x7f;
      try {
        EXPECT_EQ(encode_part(planned.run(task, damaged)), meant) << place;
      } catch (const BadInput&) {
      }
    }
  }
}

TEST(BakeTask, MustMakeSense) {
  const auto expect_refused = [](const BakeTask& task) {
    EXPECT_THROW(BakeTask::decode(task.encoded()), BadInput);
  };
  EXPECT_THROW(BakeTask::decode({}), BadInput);
  expect_refused({.region_size = 0});
  expect_refused({.region_size = 1, .cell = {Box{}}});
  expect_refused({.region_size = 1, .kind = static_cast<BakeTask::Kind>(5)});
  expect_refused({.region_size = 1, .items = {{~uint64_t{0}}}, .most_distinct = ~uint64_t{0}});
  expect_refused({.kind = BakeTask::Kind::kPrototype});
  expect_refused({.kind = BakeTask::Kind::kTexture, .shape = {1, kMaxTextureSide + 1}});
  expect_refused({.kind = BakeTask::Kind::kMask, .shape = {1, 0}});
}

}  // namespace
}  // namespace ferry::testing
