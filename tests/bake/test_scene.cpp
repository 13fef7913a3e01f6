#include "test_scene.h"

#include <tbb/parallel_for_each.h>
#include <tbb/task_arena.h>

#include "base/math/elementary.h"
#include "base/sampling/random.h"
#include "support/temporary_folder.h"

namespace ferry::testing {

BlobId KeptBlobs::put(ByteView blob) {
  const BlobId id = BlobId::of(blob);
  const std::lock_guard lock(mutex_);
  blobs_.try_emplace(id, blob.begin(), blob.end());
  return id;
}

Mesh terrain(uint64_t id, uint32_t cells, Vec3f corner, float side) {
  Mesh mesh{.id = id, .material = std::make_shared<Material>()};
  for (uint32_t row = 0; row <= cells; ++row) {
    for (uint32_t column = 0; column <= cells; ++column) {
      const Vec2f uv = Vec2f{static_cast<float>(column), static_cast<float>(row)} *
                       (1 / static_cast<float>(cells));
      const auto wave = elementary::sin_cos_turns(2 * uv.x + 3 * uv.y);
      mesh.positions.push_back(corner + Vec3f{uv.x, wave.sin / 50, uv.y} * side);
      mesh.normals.push_back({-wave.cos / 4, 1, -wave.cos * 3 / 8});
      mesh.uvs.push_back(uv);
      if (row == cells || column == cells) continue;
      const uint32_t here = row * (cells + 1) + column;
      mesh.triangles.push_back({here, here + cells + 1, here + 1});
      mesh.triangles.push_back({here + 1, here + cells + 1, here + cells + 2});
    }
  }
  return mesh;
}

Mesh soup(uint64_t id, uint32_t count, float size) {
  Mesh mesh{.id = id, .material = std::make_shared<Material>()};
  Random random(id);
  const auto point = [&] { return Vec3f{random.uniform(), random.uniform(), random.uniform()}; };
  for (uint32_t index = 0; index < count; ++index) {
    const Vec3f start = point() * 100;
    const Vec3f end = start + (point() - Vec3f{0.5f, 0.5f, 0.5f}) * (2 * size);
    mesh.positions.insert(mesh.positions.end(), {start, end, end + point() * 0.1f});
    mesh.triangles.push_back({3 * index, 3 * index + 1, 3 * index + 2});
  }
  return mesh;
}

Mesh quad(uint64_t id, float half_side, float height) {
  const float h = half_side;
  return {.id = id,
          .material = std::make_shared<Material>(),
          .positions = {{-h, height, -h}, {-h, height, h}, {h, height, h}, {h, height, -h}},
          .triangles = {{0, 1, 2}, {0, 2, 3}}};
}

Mesh with_material(Mesh mesh, Material material) {
  mesh.material = std::make_shared<Material>(std::move(material));
  return mesh;
}

Mesh with_extras(Mesh mesh, AssetKey texture) {
  for (const Vec3f& position : mesh.positions) mesh.second_uvs.push_back({position.z, -position.x});
  return with_material(std::move(mesh),
                       {.name = "cloth",
                        .bindings = {{.strength = 0.5f, .target = TextureTarget::kAlpha},
                                     {texture},
                                     {.texture = texture, .uv_set = 1}},
                        .maths = {{}, {}, {.bias = Rgb::gray(0.1f)}},
                        .extras = {.sheen_color = Rgb::gray(1)}});
}

Material glowing(float radiance) {
  return {.name = "glow", .parameters = {.emission = Rgb::gray(radiance)}};
}

Material textured(AssetKey key, TextureTarget target) {
  return {.name = "paint", .bindings = {{.texture = key, .target = target}}};
}

ImageSource plain_image(AssetKey key, Rgba value, uint32_t side) {
  const size_t texels = size_t{side} * side;
  const uint32_t texel = encode_texel(TexelFormat::kLinear8, value);
  return {key, "plain.png", 4 * texels, [=] {
            return TexelImage{side, side, TexelFormat::kLinear8, std::vector(texels, texel)};
          }};
}

std::vector<Triangles::Record> triangles_of(const Region& region) {
  std::vector<Triangles::Record> all;
  for (uint32_t word = 0; word < region.triangle_words.size(); ++word) {
    if (Triangles::holds(region, word)) all.push_back(Triangles::records(region)[word]);
  }
  return all;
}

void TestScene::add(Mesh mesh, const Transform& transform, AssetKey prototype) {
  calls.emplace_back([=, kept = std::move(mesh)](SceneSink& sink) {
    sink.add_mesh(kept, transform, prototype, "scene.pbrt:7");
  });
}

void TestScene::place(uint64_t id, AssetKey prototype, const Transform& to_world) {
  calls.emplace_back(
      [=](SceneSink& sink) { sink.add_instance(id, prototype, to_world, "scene.pbrt:9"); });
}

void TestScene::scatter(AssetKey prototype, uint64_t first_id, uint32_t count) {
  calls.emplace_back([=](SceneSink& sink) {
    Random random(first_id);
    for (uint64_t id = first_id; id < first_id + count; ++id) {
      const Vec3d position{random.uniform(0, 100), 0, random.uniform(0, 100)};
      sink.add_instance(id, prototype, Transform::translate(position), "scene.pbrt:9");
    }
  });
}

Baked::Baked(const TestScene& source, const BakeOptions& options, int threads) {
  const TemporaryFolder scratch;
  tbb::task_arena(threads).execute([&] {
    Baker baker(options, blobs, scratch.path());
    tbb::parallel_for_each(source.calls, [&](const auto& call) { call(baker); });
    scene = baker.finish();
  });
}

}  // namespace ferry::testing
