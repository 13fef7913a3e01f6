#include "protocol/probe/probe_scene.h"

#include "base/sampling/random.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

enum Key : AssetKey { kColours = 1, kData, kGlow, kHeights, kHoles };

constexpr size_t kColumns = 4;

TexelImage noise(uint32_t width, uint32_t height, TexelFormat format) {
  Random random(width);
  TexelImage image{width, height, format};
  for (uint32_t i = 0; i < width * height; ++i) {
    const Rgba value{{random.uniform(), random.uniform(), random.uniform()}, random.uniform()};
    image.texels.push_back(encode_texel(format, value));
  }
  return image;
}

TextureBinding bind(Key key, TextureTarget target, uint8_t channel = 0, Wrap wrap = Wrap::kRepeat) {
  return {key, {{0.9f, 0.2f}, {-0.1f, 0.8f}, {0.3f, 0.1f}}, 0.8f, target, channel, 0, wrap, wrap};
}

std::vector<Material> probe_materials() {
  using enum TextureTarget;
  constexpr Rgb kAmber{0.9f, 0.6f, 0.2f};
  constexpr Rgb kTeal{0.1f, 0.4f, 0.5f};
  TextureBinding decal = bind(kColours, kBaseColor);
  decal.uv_set = 1;
  return {
      {"plastic",
       {.specular_weight = 0.9f, .specular_color = kAmber},
       {bind(kColours, kBaseColor), bind(kData, kSpecularWeight, 1),
        bind(kColours, kSpecularColor)}},
      {"metal",
       {.base_color = kAmber, .metalness = 1, .specular_color = kTeal},
       {bind(kData, kMetalness, 2), bind(kData, kRoughness, 3, Wrap::kMirror)}},
      {"mirror", {.metalness = 1, .roughness = 0}, {bind(kData, kNormal, 0, Wrap::kClamp)}},
      {"glass", {.roughness = 0, .specular_weight = 1, .transmission_weight = 1}},
      {"frosted",
       {.roughness = 0.3f, .specular_weight = 1, .ior = 1.33f, .transmission_weight = 1},
       {bind(kData, kTransmissionWeight)}},
      {"sheet", {.roughness = 0.2f, .transmission_weight = 1, .thin_walled = 1}},
      {"pane", {.roughness = 0, .transmission_weight = 1, .thin_walled = 1}},
      {"leaf",
       {.base_color = kTeal, .diffuse_transmission = kTeal},
       {bind(kColours, kDiffuseTransmission), bind(kHoles, kAlpha)}},
      {"lacquer",
       {.base_color = kTeal, .coat_weight = 1, .coat_roughness = 0.4f, .coat_absorption = 0.1f},
       {bind(kData, kCoatWeight), bind(kData, kCoatRoughness, 1)}},
      {"varnish", {.coat_weight = 1, .coat_ior = 1.7f, .coat_darkening = 0.5f}},
      {"plaster", {}, {bind(kHeights, kBump)}},
      {"ember", {.emission = kAmber}, {bind(kGlow, kEmission)}},
      {"lantern", {.emission = kTeal, .emits_both_sides = 1}},
      {"brushed",
       {.base_color = kAmber, .metalness = 1},
       {bind(kData, kAnisotropy), bind(kData, kAnisotropyRotation, 1),
        bind(kData, kAnisotropyDirection)},
       {},
       {.anisotropy = 0.9f, .anisotropy_rotation = 0.3f}},
      {"satin",
       {.coat_weight = 0.8f, .coat_roughness = 0.5f},
       {bind(kData, kMixWeight), decal, bind(kColours, kSheenColor), bind(kData, kSheenRoughness),
        bind(kData, kCoatAnisotropy), bind(kColours, kCoatColor)},
       {{}, {kTeal, kTeal, TextureBlend::kMix}, {}, {}, {}, {}},
       {.sheen_color = kAmber, .coat_anisotropy = -0.7f}},
  };
}

std::vector<Light> probe_lights(const std::string& sky) {
  using Mapping = EnvironmentLight::Mapping;
  constexpr Rgb kWarm{6, 5, 3};
  constexpr Rgb kDim{0.2f, 0.3f, 0.4f};
  const MeshShape tent{{{2, 3, 3}, {3, 3, 3}, {2, 3.5, 4}, {3, 2.5, 4}}, {{0, 1, 2}, {1, 3, 2}}};
  return {
      {"point", PointLight{{-2, 3, 0}, kWarm}},
      {"spot", SpotLight{{2, 4, 0}, {0, -1, 0}, kWarm, 15, 50}},
      {"sun", DistantLight{{0.6, -0.8, 0}, kDim, 5}},
      {"beam", DistantLight{{0, -0.8, 0.6}, kDim}},
      {"haze", EnvironmentLight{kDim}},
      {"sky", EnvironmentLight{kDim, sky, Mapping::kLatitudeLongitude}},
      {"square sky", EnvironmentLight{kDim, sky, Mapping::kEqualArea}},
      {"sphere", AreaLight{SphereShape{{0, 1.5, -1}, 0.4}, kWarm, kDim}},
      {"disk", AreaLight{DiskShape{{-3, 3, 3}, {0, -1, 0}, 0.7}, kWarm}},
      {"rectangle", AreaLight{RectangleShape{{0, 3, -3.5}}, kWarm}},
      {"mesh", AreaLight{tent, kWarm, kDim, true}},
  };
}

std::vector<Shot> probe_shots(const std::string& sky) {
  const Shot lens{.camera = {.position = {0.3, 9, 3}, .look_at = {}, .lens_radius = 0.05},
                  .lights = probe_lights(sky),
                  .width = 32,
                  .height = 24,
                  .samples = 2,
                  .bounces = 6,
                  .seed = 7,
                  .aovs = {true, true, true}};
  Shot pinhole = lens;
  pinhole.camera = {.position = {-5, 3, 6}, .look_at = {}, .mirrored = true, .exposure = 1.3};
  pinhole.filter = {PixelFilter::Shape::kTriangle, 1};
  pinhole.crop = {12, 8, 20, 16};
  pinhole.clamp = 0.5;
  pinhole.regularize = true;
  pinhole.lights.front().exposure = 0.7f;
  pinhole.lights.back().casts_shadows = false;
  pinhole.lights.front().temperature = 2700;
  pinhole.lights[1].source = SpotLight{{2, 4, 0}, {0, -1, 0}, {6, 5, 3}, 15, 50, 0.3, "", sky};
  Shot plan = pinhole;
  plan.camera = {.position = {1, 9, 1}, .look_at = {}, .orthographic_height = 12};
  plan.filter = {PixelFilter::Shape::kBox, 0.5};
  Shot misty = pinhole;
  misty.camera.motion = {.position = {0.2, 0, 0}, .fov = 3};
  misty.fog = {.density = 0.1, .color = Rgb::gray(0.9f), .anisotropy = 0.5f, .falloff = 2};
  misty.materials = {{.name = "*", .transmission_color = Rgb{0.3f, 0.6f, 0.9f}}};
  return {lens, pinhole, plan, misty};
}

// An octahedron. Every other one is smooth.
Mesh stone(size_t number, const Material& material, const Transform& transform) {
  Mesh mesh{.id = number + 1, .material = std::make_shared<Material>(material)};
  for (int corner = 0; corner < 6; ++corner) {
    Vec3d outward;
    outward[corner / 2] = corner % 2 == 0 ? 1 : -1;
    mesh.positions.push_back(to_float(transform.point(outward)));
    mesh.uvs.push_back({static_cast<float>(outward.x), static_cast<float>(outward.z - outward.y)});
    mesh.second_uvs.push_back({mesh.uvs.back().y, mesh.uvs.back().x});
    if (number % 2 == 0) mesh.normals.push_back(to_float(outward));
  }
  mesh.triangles = {{0, 2, 4}, {2, 1, 4}, {1, 3, 4}, {3, 0, 4},
                    {2, 0, 5}, {1, 2, 5}, {3, 1, 5}, {0, 3, 5}};
  return mesh;
}

Transform place_of(size_t number) {
  const size_t row = number / kColumns;
  return Transform::translate(
      {2.0 * static_cast<double>(number % kColumns) - 3, 0.3, 2.0 * static_cast<double>(row) - 2});
}

}  // namespace

ProbeScene::ProbeScene()
    : materials(probe_materials()),
      textures{{kColours, noise(70, 40, TexelFormat::kSrgb8)},
               {kData, noise(16, 16, TexelFormat::kLinear8)},
               {kGlow, noise(5, 3, TexelFormat::kRgbe)},
               {kHeights, noise(9, 8, TexelFormat::kFloat)}},
      masks{{kHoles, noise(6, 6, TexelFormat::kLinear8)}},
      sky(noise(8, 8, TexelFormat::kRgbe)),
      shots(probe_shots(blob_reference(BlobId::of(encode_image_blob(sky))))) {}

std::vector<Mesh> ProbeScene::meshes() const {
  const Transform flat = Transform::translate({0, -1, 0}) * Transform::scale({7, 0.2, 6});
  std::vector<Mesh> all{stone(materials.size(), {}, flat)};
  for (size_t i = 1; i < materials.size(); ++i) all.push_back(stone(i, materials[i], place_of(i)));
  return all;
}

Mesh ProbeScene::prototype() const { return stone(0, materials.front(), {}); }

Transform ProbeScene::prototype_to_world() {
  return place_of(0) * Transform::rotate(25, {1, 2, 3}) * Transform::scale({-1.1, 0.8, 1});
}

}  // namespace ferry
