#include "simulator/toy_scene.h"

#include <algorithm>
#include <numeric>

#include "bake/part_baker.h"
#include "bake/plan/bake_plan.h"
#include "harbor/plan/harbor_plan.h"
#include "protocol/terms.h"
#include "scene/image_blob.h"
#include "shading/shot/shot_json.h"
#include "simulator/relight.h"

namespace ferry::simulator {
namespace {

constexpr AssetKey kMask = 1;
constexpr AssetKey kSmallPrototype = 2;
constexpr AssetKey kCutPrototype = 3;
constexpr AssetKey kSmoke = 4;
constexpr AssetKey kInnerNest = 5;
constexpr AssetKey kOuterNest = 6;
constexpr AssetKey kFirstTexture = 10;
constexpr uint32_t kTextures = 5;
constexpr uint64_t kRegionSize = 3 * kKilobyte;
constexpr float kYardRadius = 8;

TexelImage noise(Random& random, uint32_t side, TexelFormat format) {
  TexelImage image{side, side, format};
  for (uint32_t i = 0; i < side * side; ++i) {
    const Rgba value{{random.uniform(), random.uniform(), random.uniform()}, random.uniform()};
    image.texels.push_back(encode_texel(format, value));
  }
  return image;
}

std::shared_ptr<const Material> draw_material(Random& random) {
  Material material;
  material.parameters.metalness = random.chance(0.2f) ? 1 : 0;
  if (random.chance(0.05f)) material.parameters.emission = {4, 3, 2};
  if (random.chance(0.6f))
    material.bindings.push_back({.texture = kFirstTexture + random.below(kTextures)});
  if (random.chance(0.2f))
    material.bindings.push_back({.texture = kMask, .target = TextureTarget::kAlpha});
  return std::make_shared<Material>(std::move(material));
}

Mesh crate(uint64_t id, Vec3f center, Vec3f half, Random& random) {
  Mesh mesh{.id = id, .material = draw_material(random)};
  for (int corner = 0; corner < 8; ++corner) {
    const auto side = [&](int axis) {
      return (corner >> axis & 1) != 0 ? half[axis] : -half[axis];
    };
    mesh.positions.push_back(center + Vec3f{side(0), side(1), side(2)});
    mesh.uvs.push_back(Vec2f{side(0) + side(2), side(1) + side(2)} * 0.05f);
  }
  mesh.triangles = {{0, 2, 3}, {0, 3, 1}, {4, 5, 7}, {4, 7, 6}, {0, 1, 5}, {0, 5, 4},
                    {2, 6, 7}, {2, 7, 3}, {0, 4, 6}, {0, 6, 2}, {1, 3, 7}, {1, 7, 5}};
  return mesh;
}

Vec3f draw_spot(Random& random, float reach) {
  return {random.uniform(-reach, reach), random.uniform(0, reach / 4),
          random.uniform(-reach, reach)};
}

// Thick clear hairs that sway.
Mesh tuft(uint32_t count, float reach) {
  Random random(count);
  Strands strands{.keys = 2, .counts = std::vector<uint32_t>(count, 3)};
  for (uint32_t i = 0; i < 3 * count; ++i) {
    const Vec3f step = draw_spot(random, 0.6f) + Vec3f{0, 0.6f, 0};
    strands.points.push_back(
        {i % 3 == 0 ? draw_spot(random, reach) : strands.points.back().position + step, 0.15f});
  }
  for (uint32_t i = 0; i < 3 * count; ++i)
    strands.points.push_back({strands.points[i].position + draw_spot(random, 0.2f), 0.15f});
  return {.material = std::make_shared<Material>(Material{.extras = {.hair = 1}}),
          .strands = std::move(strands)};
}

// A row of bricks that scatter, glow, and are clearer to some colours.
Mesh smoke() {
  Random random(1);
  Mesh mesh{.material = std::make_shared<Material>(),
            .voxels = {{Rgb::gray(0.1f), {1, 0.8f, 0.5f}, Rgb::gray(0.1f), 0.5f}}};
  std::vector<float> field(BrickValues::kCount);
  for (const float x : {-8.0f, 0.0f, 8.0f}) {
    for (float& value : field) value = random.uniform();
    mesh.voxels.add({x, 0, 0}, field);
  }
  return mesh;
}
Transform place_of_smoke() { return Transform::scale({0.2, 0.2, 0.2}); }

std::vector<Mesh> crates(uint32_t count, float reach, Random& random) {
  std::vector<Mesh> meshes;
  for (uint32_t id = 1; id <= count; ++id) {
    const Vec3f center = draw_spot(random, reach);
    const Vec3f half{random.uniform(0.2f, 0.7f), random.uniform(0.2f, 1), 0.4f};
    meshes.push_back(crate(id, center, half, random));
  }
  return meshes;
}

std::vector<Instance> scatter(AssetKey prototype, const Box& bounds, Random& random,
                              uint64_t count = 3) {
  std::vector<Instance> instances;
  for (uint64_t copy = 0; copy < count; ++copy) {
    const Transform turn = Transform::rotate(random.uniform(0, 360), {0, 1, 0});
    const Transform place = Transform::translate(to_double(draw_spot(random, kYardRadius))) * turn;
    instances.push_back(Instance::place(prototype * 10 + copy, prototype, bounds, place).value());
  }
  return instances;
}

void add_index(ToyScene& scene, SceneDescription description) {
  Bytes index = encode_index(std::move(description));
  scene.blobs.put(index);
  scene.index = std::make_shared<SceneIndex>(std::move(index), scene.name);
}

void add_images(ScenePart& whole, uint32_t mural_side, Random& random, BlobSink& blobs) {
  Random paint(0);
  whole.assets.push_back(bake_mask(kMask, noise(paint, 8, TexelFormat::kLinear8), blobs));
  for (uint32_t i = 0; i < kTextures; ++i) {
    const uint32_t side = i + 1 == kTextures ? mural_side : 16 + 16 * i;
    const TexelImage image = noise(i < 2 ? paint : random, side, TexelFormat::kSrgb8);
    whole.assets.push_back(bake_texture(kFirstTexture + i, image, blobs));
  }
}

ToyScene bake_grove() {
  constexpr uint64_t kGroveRegionSize = 16 * kKilobyte;
  ToyScene scene{"grove"};
  Random random(1);
  ScenePart whole;
  std::vector<BakedPrototype> prototypes;
  std::vector<Instance> instances;
  for (const uint32_t size : {20, 80, 200, 600}) {
    std::vector<Mesh> meshes;
    for (uint32_t id = 1; id <= size; ++id)
      meshes.push_back(crate(id, draw_spot(random, 3), {0.06f, 0.06f, 0.06f}, random));
    prototypes.push_back(bake_cut_prototype(size, meshes, kGroveRegionSize, scene.blobs, whole));
    prototypes.back().lights.clear();  // Their table would outweigh the geometry.
    std::ranges::copy(scatter(size, prototypes.back().bounds, random, 60),
                      std::back_inserter(instances));
  }
  const Mesh ground = crate(1, {0, -0.5f, 0}, {12, 0.5f, 12}, random);
  whole.join(bake_part({&ground, 1}, instances, prototypes, kGroveRegionSize, scene.blobs));
  add_images(whole, 16, random, scene.blobs);
  add_index(scene, {std::move(whole), {}, {{"default", shot_to_json({})}}});
  return scene;
}

ToyScene bake_yard(std::string name, uint32_t crate_count, uint32_t mural_side) {
  ToyScene scene{std::move(name)};
  Random random(crate_count);
  std::vector<Mesh> meshes = crates(crate_count, kYardRadius, random);
  meshes.push_back(crate(crate_count + 1, {0, -0.5f, 0}, {12, 0.5f, 12}, random));
  meshes.push_back(crate(crate_count + 2, {0, 2, -10}, {12, 2, 0.5f}, random));
  meshes.push_back(tuft(10, 2));

  const BakedPrototype small = bake_prototype(kSmallPrototype, crates(2, 1, random), scene.blobs);
  ScenePart whole = bake_part(meshes, scatter(kSmallPrototype, small.bounds, random), {&small, 1},
                              kRegionSize, scene.blobs);
  const BakedPrototype cut =
      bake_cut_prototype(kCutPrototype, crates(6, 1.5f, random), kRegionSize, scene.blobs, whole);
  whole.join(bake_part({}, scatter(kCutPrototype, cut.bounds, random), {&cut, 1}, kRegionSize,
                       scene.blobs));

  const BakedPrototype volume =
      bake_cut_prototype(kSmoke, std::array{smoke()}, kRegionSize, scene.blobs, whole);
  const Instance puff = Instance::place(kSmoke, kSmoke, volume.bounds, place_of_smoke()).value();
  whole.join(bake_part({}, {&puff, 1}, {&volume, 1}, kRegionSize, scene.blobs));

  whole.assets = {small.asset};
  add_images(whole, mural_side, random, scene.blobs);
  add_index(scene, {std::move(whole), {}, {{"default", shot_to_json({})}}});
  return scene;
}

void pour_yard(SceneSink& sink) {
  Random random(1);
  for (Mesh& mesh : crates(20, kYardRadius, random)) {
    if (mesh.id % 10 == 0) {
      mesh.later_keys = {{mesh.positions, mesh.normals}};
      for (Vec3f& position : mesh.later_keys[0].positions) position.x += position.y;
    }
    mesh.id = 0;
    sink.add_mesh(std::move(mesh), {}, 0, "a crate");
  }
  sink.add_mesh(crate(1, {0, -0.5f, 0}, {12, 0.5f, 12}, random), {}, 0, "the ground");
  sink.add_mesh(smoke(), {}, kSmoke, "smoke");
  sink.add_instance(kSmoke, kSmoke, place_of_smoke(), "smoke");
  sink.add_mesh(tuft(6, 2), {}, 0, "a tuft");
  sink.add_mesh(tuft(2, 1), {}, kCutPrototype, "a tuft");
  for (const auto& [key, count] : {std::pair(kSmallPrototype, 2), std::pair(kCutPrototype, 7)}) {
    for (Mesh& mesh : crates(count, 1, random)) sink.add_mesh(std::move(mesh), {}, key, "a stack");
    const Transform place = Transform::translate(to_double(draw_spot(random, kYardRadius)));
    sink.add_instance(instance_id(key, place), key, place, "a stack");
    const Course fall(
        std::array{place * Transform::translate({1, 3, 0}) * Transform::rotate(40, {1, 0, 1}),
                   place * Transform::translate({0, 2, 0})});
    sink.add_instance(instance_id(key, fall), key, fall, "a falling stack");
    sink.add_instance(instance_id(key, place), key, place, "a stack", {}, kInnerNest);
    sink.add_instance(instance_id(key, fall), key, fall, "a falling stack", {}, kOuterNest);
  }
  const Transform half = Transform::rotate(70, {0, 1, 0}) * Transform::scale({0.6, 0.8, 0.6});
  sink.add_instance(kInnerNest, kInnerNest, half, "a small yard", {}, kOuterNest);
  sink.add_instance(kOuterNest, kOuterNest, half, "a small yard");
  const auto painted = [&](AssetKey key, uint32_t side, TexelFormat format) {
    return ImageSource{key, "paint", 0, [image = noise(random, side, format)] { return image; }};
  };
  sink.add_mask(painted(kMask, 8, TexelFormat::kLinear8));
  for (uint32_t i = 0; i < kTextures; ++i)
    sink.add_texture(painted(kFirstTexture + i, 3 + 11 * i, static_cast<TexelFormat>(i % 3)));
}

ToyScene plan_yard() {
  ToyScene scene{"source"};
  Readers alone;
  BakePlan plan({scene.name, pour_yard}, {.region_size = kRegionSize}, kGigabyte, scene.blobs,
                alone);
  for (const BakeTask& task : plan.tasks()) scene.tasks.push_back({task});
  std::vector<size_t> all(scene.tasks.size());
  std::iota(all.begin(), all.end(), 0);
  const auto take = [&](size_t task, Bytes chunk) {
    scene.tasks[task].chunks.push_back(std::move(chunk));
  };
  plan.send_geometry(0, all, take, [](size_t) {});
  plan.send_images(
      0, all, [](size_t) { return true; }, take, [](size_t) {});
  std::vector<ScenePart> parts;
  for (ToyTask& toy : scene.tasks) {
    const auto read = [&](size_t chunk) { return toy.chunks[chunk]; };
    toy.part =
        encode_part(parts.emplace_back(run_task(toy.task, toy.chunks.size(), read, scene.blobs)));
  }
  SceneDescription description = plan.join(parts);
  description.shots = {{"default", shot_to_json({})}};
  add_index(scene, std::move(description));
  return scene;
}

std::string draw_sky(Random& random, BlobShelf& images) {
  return blob_reference(images.put(encode_image_blob(noise(random, 8, TexelFormat::kRgbe))));
}

std::vector<Light> draw_lights(Random& random, BlobShelf& images) {
  EnvironmentLight sky;
  if (random.chance(0.4f)) sky.image = draw_sky(random, images);
  std::vector<Light> lights = {{"sky", sky}};
  if (random.chance(0.6f)) lights.push_back({"sun", DistantLight{{1, -1, -1}, Rgb::gray(3), 2}});
  if (random.chance(0.4f))
    lights.push_back({"globe", AreaLight{SphereShape{{0, 2, 0}, 0.5}, Rgb::gray(20)}});
  return lights;
}

}  // namespace

void BlobShelf::read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const {
  std::ranges::copy(ByteView(blobs_.at(id)).subspan(offset, into.size()), into.begin());
}

BlobId BlobShelf::put(ByteView blob) {
  return blobs_.try_emplace(BlobId::of(blob), blob.begin(), blob.end()).first->first;
}

std::span<const ToyScene> toy_scenes() {
  // The depot's mural is a blob of several chunks.
  static const std::array scenes = {bake_yard("alley", 8, 64), bake_yard("lane", 14, 64),
                                    bake_yard("yard", 40, 128), bake_yard("depot", 100, 460)};
  return scenes;
}

const ToyScene& toy_grove() {
  static const ToyScene grove = bake_grove();
  return grove;
}

const ToyScene& toy_source() {
  static const ToyScene source = tbb::task_arena(1).execute(plan_yard);
  return source;
}

const ToyScene& toy_harbor() {
  static const ToyScene harbor = bake_harbor({.size = 10 * kMegabyte});
  return harbor;
}

ToyScene bake_harbor(const HarborOptions& options) {
  ToyScene scene{.name = "harbor"};
  const HarborPlan plan(options);
  const Generator generate = harbor_generator();
  std::vector<ScenePart> parts;
  for (const BakeTask& task : plan.tasks())
    scene.tasks.push_back({task, {}, encode_part(parts.emplace_back(generate(task, scene.blobs)))});
  add_index(scene, plan.join(parts));
  return scene;
}

ToyScene bake_crates(std::string name, uint32_t count, uint64_t region_size, uint32_t textures,
                     uint32_t texture_side) {
  ToyScene scene{std::move(name)};
  Random random(count);
  std::vector<Mesh> meshes = crates(count, 100 * kYardRadius, random);
  const auto plain = std::make_shared<const Material>();
  for (Mesh& mesh : meshes) mesh.material = plain;
  ScenePart whole = bake_part(meshes, {}, {}, region_size, scene.blobs);
  for (uint32_t i = 0; i < textures; ++i) {
    const TexelImage image = noise(random, texture_side, TexelFormat::kSrgb8);
    whole.assets.push_back(bake_texture(kFirstTexture + i, image, scene.blobs));
    whole.regions[whole.regions.size() * i / textures].assets.push_back(kFirstTexture + i);
  }
  add_index(scene, {std::move(whole), {}, {{"default", shot_to_json({})}}});
  return scene;
}

ToyScene bake_pose(uint32_t pose) {
  ToyScene scene{"animation"};
  Random random(pose);
  std::vector<Mesh> meshes = crates(6, kYardRadius, random);
  const auto plain = std::make_shared<const Material>();
  for (Mesh& mesh : meshes) mesh.material = plain;
  add_index(
      scene,
      {bake_part(meshes, {}, {}, 4 * kKilobyte, scene.blobs), {}, {{"default", shot_to_json({})}}});
  return scene;
}

Shot draw_shot(const ToyScene& scene, uint32_t tiles, uint32_t rows, Random& random,
               BlobShelf& images) {
  Shot shot;
  shot.camera.position = {random.uniform(-6, 6), random.uniform(2, 8), 11};
  shot.camera.look_at = to_double(draw_spot(random, 2));
  if (scene.name == "harbor")
    shot.camera = parse_shot(scene.index->shots()[0].json, scene.name).camera;
  shot.camera.fov = random.chance(0.3f) ? 2 : 70;  // A narrow view makes one region hot.
  shot.camera.fov_axis = CameraSettings::FovAxis::kHorizontal;
  shot.lights = draw_lights(random, images);
  shot.width = kTileSide * tiles + 8;
  shot.height = 16;
  shot.crop = PixelRect{8, 4, shot.width - random.below(kTileSide), 4 + rows};
  shot.samples = std::array{1U, 3U, 4U, 8U, 11U, 16U, 16U, 36U}[random.below(8)];
  shot.bounces = random.chance(0.1f) ? 20 : random.below(5);
  shot.seed = random.below(1 << 30);
  shot.aovs = {random.chance(0.2f), random.chance(0.2f), random.chance(0.2f)};
  shot.aovs.light_groups = shot.seed % 5 == 0;
  shot.aovs.cryptomatte = shot.seed % 4 == 0;
  shot.aovs.closest_depth = shot.seed % 11 < 2;
  shot.aovs.closest_position = shot.seed % 11 == 1;
  if (shot.seed % 3 == 0) shot.clamp = shot.seed % 2 == 0 ? 0.02 : 1;
  if (shot.seed % 7 == 0) {
    shot.materials = {{"*",
                       {{"subsurface_weight", 0.5f},
                        {"subsurface_color", Rgb{0.5f, 0.3f, 0.2f}},
                        {"subsurface_radius", 0.3f}}}};
  }
  for (size_t i = 1; i < shot.lights.size(); ++i) shot.lights[i].group = std::to_string(i % 3);
  return shot;
}

Shot fixed_shot(uint64_t number, BlobShelf& images) {
  Random random(number);
  Shot shot;
  shot.camera.position = {random.uniform(-6, 6), 5, 11};
  shot.camera.look_at = {0, 0, 0};
  shot.camera.fov = 70;
  shot.camera.fov_axis = CameraSettings::FovAxis::kHorizontal;
  shot.seed = random.below(1 << 30);
  EnvironmentLight sky;
  if (number % 2 == 1) sky.image = draw_sky(random, images);
  shot.lights = {{"sky", sky}, {"sun", DistantLight{{1, -1, -1}, Rgb::gray(3), 2}}};
  shot.width = kTileSide * 12 + 8;
  shot.height = 16;
  shot.crop = PixelRect{8, 4, shot.width, 12};
  shot.samples = 12;
  shot.bounces = 3;
  return shot;
}

Shot draw_relight(Shot shot, Random& random, BlobShelf& images) {
  shot.lights = draw_lights(random, images);
  if (random.chance(0.5f)) move_lights(shot);
  return shot;
}

}  // namespace ferry::simulator
