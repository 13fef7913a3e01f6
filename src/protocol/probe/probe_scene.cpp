#include "protocol/probe/probe_scene.h"

#include <algorithm>

#include "base/sampling/random.h"
#include "protocol/probe/probe_network.h"
#include "protocol/probe/probe_shots.h"
#include "scene/image_blob.h"
#include "shading/material/parameter_table.h"

namespace ferry {
namespace {

enum Key : AssetKey { kColours = 1, kData, kGlow, kHeights, kHoles };

constexpr size_t kColumns = 5;

TexelImage noise(uint32_t width, uint32_t height, TexelFormat format) {
  Random random(width);
  TexelImage image{width, height, format};
  for (uint32_t i = 0; i < width * height; ++i) {
    Rgba value{{random.uniform(), random.uniform(), random.uniform()}, random.uniform()};
    if (format == TexelFormat::kWideRgbe) value.color = rec709_from_acescg(value.color);
    image.texels.push_back(encode_texel(format, value));
  }
  return image;
}

// Its thirds are soft, cut hard, and even.
TexelImage holes() {
  TexelImage image = noise(48, 6, TexelFormat::kLinear8);
  for (uint32_t i = 0; i < image.texels.size(); ++i) {
    const uint32_t third = i % image.width / 16;
    const float alpha = third == 2 ? 0.7f : static_cast<float>(image.texels[i] & 1);
    if (third > 0) image.texels[i] = encode_texel(image.format, {{}, alpha});
  }
  return image;
}

TextureBinding bind(Key key, TextureTarget target, uint8_t channel = 0, Wrap wrap = Wrap::kRepeat) {
  return {key, {{0.9f, 0.2f}, {-0.1f, 0.8f}, {0.3f, 0.1f}}, 0.8f, target, channel, 0, {}, wrap,
          wrap};
}

// It has some of every layer, and a texture on each parameter that TextureTarget does not name.
Material patchwork() {
  Material material{"patchwork",
                    {.metalness = 0.3f,
                     .specular_weight = 1,
                     .ior = 3,
                     .transmission_weight = 0.4f,
                     .coat_weight = 0.5f,
                     .coat_ior = 3,
                     .coat_absorption = 0.2f},
                    {},
                    {},
                    {.diffuse_roughness = 0.9f,
                     .metal_weight = 0.8f,
                     .glass_specular_weight = 2,
                     .glass_specular_color = {0.9f, 0.5f, 0.7f},
                     .separate_colors = 1,
                     .metal_color = {0.6f, 0.7f, 0.9f},
                     .glass_color = {0.8f, 0.9f, 0.4f},
                     .fuzz_weight = 0.8f,
                     .fuzz_color = {0.9f, 0.3f, 0.6f},
                     .fuzz_roughness = 0.9f,
                     .subsurface_weight = 1,
                     .subsurface_color = {0.9f, 0.7f, 0.5f},
                     .subsurface_radius = 0.3f,
                     .subsurface_radius_scale = {0.9f, 0.6f, 0.3f},
                     .subsurface_anisotropy = 0.5f}};
  for_each_parameter([&]<typename Row>(const Row& parameter) {
    if (!Row::kIsFlag && parameter.rules.target >= TextureTarget::kOfFirstRow &&
        !parameter.rules.is_uniform && !parameter.name.starts_with("hair"))
      material.bindings.push_back(bind(kData, parameter.rules.target, parameter.row % 4));
  });
  return material;
}

// The same for the parameters of hair.
Material fur() {
  Material material{.name = "fur",
                    .extras = {.hair = 1,
                               .hair_color = {0.9f, 0.8f, 0.7f},
                               .hair_transmittance = {0.9f, 0.95f, 0.85f},
                               .hair_melanin = 0.3f,
                               .hair_redness = 0.9f,
                               .hair_eumelanin_color = {0.9f, 0.8f, 0.6f},
                               .hair_pheomelanin_color = {0.95f, 0.6f, 0.5f},
                               .hair_roughness = 0.8f,
                               .hair_radial_roughness = 0.9f,
                               .hair_tt_scale = 1.5f,
                               .hair_trt_scale = 3,
                               .hair_tt_radial_scale = 2,
                               .hair_trt_radial_scale = 3,
                               .hair_tilt = 0.03f,
                               .hair_r_tint = {0.9f, 0.7f, 0.8f},
                               .hair_tt_tint = {0.8f, 0.9f, 0.95f},
                               .hair_trt_tint = {0.95f, 0.9f, 0.8f}}};
  for_each_parameter([&]<typename Row>(const Row& parameter) {
    if (!Row::kIsFlag && parameter.name.starts_with("hair"))
      material.bindings.push_back(bind(kData, parameter.rules.target, parameter.row % 4));
  });
  return material;
}

std::vector<Material> probe_materials() {
  using enum TextureTarget;
  constexpr Rgb kAmber{0.9f, 0.6f, 0.2f};
  constexpr Rgb kTeal{0.1f, 0.4f, 0.5f};
  TextureBinding decal = bind(kColours, kBaseColor);
  decal.uv_set = 1;
  const auto normal_map = [](NormalFrame frame) {
    TextureBinding binding = bind(kData, kNormal);
    binding.normal_frame = frame;
    return binding;
  };
  return {
      {"plastic",
       {.specular_weight = 0.9f, .specular_color = kAmber},
       {bind(kColours, kBaseColor), bind(kData, kSpecularWeight, 1),
        bind(kColours, kSpecularColor)}},
      {"lantern", {.emission = kTeal, .emits_both_sides = 1}},
      {"metal",
       {.base_color = kAmber, .metalness = 1, .specular_color = kTeal},
       {bind(kData, kMetalness, 2), bind(kData, kRoughness, 3, Wrap::kMirror)}},
      {"mirror", {.metalness = 1, .roughness = 0}, {bind(kData, kNormal, 0, Wrap::kClamp)}},
      {"glass", {.roughness = 0, .specular_weight = 1, .transmission_weight = 1}},
      {"frosted",
       {.roughness = 0.3f, .specular_weight = 1, .ior = 1.33f, .transmission_weight = 1},
       {bind(kData, kTransmissionWeight)},
       {},
       {.glass_priority = -1}},
      {"sheet", {.roughness = 0.2f, .transmission_weight = 1, .thin_walled = 1}},
      {"pane", {.roughness = 0, .transmission_weight = 1, .thin_walled = 1, .emission = kTeal}},
      {"leaf",
       {.base_color = kTeal, .diffuse_transmission = kTeal, .diffuse_weight = 0.7f},
       {bind(kColours, kDiffuseTransmission), bind(kHoles, kAlpha)}},
      {"lacquer",
       {.base_color = kTeal, .coat_weight = 1, .coat_roughness = 0.4f, .coat_absorption = 0.1f},
       {bind(kData, kCoatWeight), bind(kData, kCoatRoughness, 1), bind(kData, kBaseNormal)}},
      {"varnish", {.coat_weight = 1, .coat_ior = 1.7f, .coat_darkening = 0.5f}},
      {"plaster",
       {},
       {bind(kHeights, kBump), normal_map(NormalFrame::kOfUvWithVDown),
        normal_map(NormalFrame::kOfUvWithVUp)}},
      {"ember", {.emission = kAmber}, {bind(kGlow, kEmission)}},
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
      {"smudged",
       {.roughness = 0.1f, .transmission_weight = 1, .thin_walled = 1},
       {bind(kData, kRoughness)}},
      {"spun",
       {.roughness = 0.4f, .specular_weight = 1, .transmission_weight = 0.5f, .coat_weight = 0.5f},
       {bind(kColours, kBaseColor)},
       {{kTeal, kAmber, TextureBlend::kAdd, 1, 1}},
       {.sheen_color = kTeal,
        .sheen_roughness = 0.8f,
        .anisotropy = 0.8f,
        .anisotropy_model = AnisotropyModel::kGltf,
        .coat_color = kAmber,
        .is_strip = 1}},
      {"marble",
       {.coat_weight = 1},
       {bind(kData, kNetwork), {.target = kAlpha}},
       {},
       {},
       probe_network()},
      fur(),
      patchwork(),
      {"clay",
       {.specular_weight = 0.8f, .specular_color = kTeal},
       {},
       {},
       {.diffuse_roughness = 0.7f, .classic_oren_nayar = 1, .schlick_specular = 1}},
  };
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

// Thick strands that lie about over the stones.
Mesh tuft(CurveForm form, uint32_t keys, const Material& material) {
  Random random(keys);
  const auto near = [&](float reach) {
    return Vec3f{random.uniform(-reach, reach), random.uniform(-0.1f, 0.1f),
                 random.uniform(-reach, reach)};
  };
  Strands strands{.form = form, .v_runs_across = keys == 1, .keys = keys, .counts = {4, 2}};
  for (uint32_t i = 0; i < 6 * keys; ++i) {
    const Vec3f position =
        i < 6 ? near(1.5f) + Vec3f{-2.5f, 1.2f, 0} : strands.points[i - 6].position + near(0.3f);
    strands.points.push_back({position, random.uniform(0.05f, 0.2f)});
    if (form == CurveForm::kRibbon) strands.across.push_back(near(1));
    if (i < 6) strands.uvs.push_back({position.x, position.z});
  }
  return {.material = std::make_shared<Material>(material), .strands = std::move(strands)};
}

// Two bricks of thin, coloured smoke about the stones.
Mesh haze(const VolumeLook& look) {
  Random random(3);
  std::vector<Rgb> field(BrickValues::kCount);
  for (Rgb& value : field) value = {random.uniform(), random.uniform(), random.uniform()};
  Mesh mesh{.material = std::make_shared<Material>(Material{"floor"}), .voxels = {look}};
  mesh.voxels.add({0, -6, -4}, field);
  mesh.voxels.add({0, -6, -12}, std::array{0.3f});
  return mesh;
}

Transform place_of(size_t number) {
  const size_t row = number / kColumns;
  return Transform::translate({2.0 * static_cast<double>(number % kColumns) - 4, 0.3,
                               2.0 * static_cast<double>(row) - 2.5});
}

std::string reference_to(const TexelImage& image) {
  return blob_reference(BlobId::of(encode_image_blob(image)));
}

}  // namespace

ProbeScene::ProbeScene()
    : materials(probe_materials()),
      textures{{kColours, noise(70, 40, TexelFormat::kSrgb8)},
               {kData, noise(16, 16, TexelFormat::kLinear8)},
               {kGlow, noise(5, 3, TexelFormat::kWideRgbe)},
               {kHeights, noise(9, 8, TexelFormat::kFloat)}},
      masks{{kHoles, holes()}},
      sky(noise(8, 8, TexelFormat::kWideRgbe)),
      ies_profile(noise(4, 7, TexelFormat::kFloat)),
      shots(probe_shots(reference_to(sky), reference_to(ies_profile))) {}

std::vector<Mesh> ProbeScene::meshes() const {
  const Transform flat = Transform::translate({0, -1, 0}) * Transform::scale({7, 0.2, 6});
  std::vector<Mesh> all{stone(materials.size(), {"floor"}, flat)};
  for (size_t i = kPrototypes; i < materials.size(); ++i)
    all.push_back(stone(i, materials[i], place_of(i)));
  const size_t glass = std::ranges::find(materials, "glass", &Material::name) - materials.begin();
  all.push_back(stone(materials.size() + 1, materials[glass],
                      place_of(glass) * Transform::scale({0.6, 0.6, 0.6})));
  // A frosted stone juts out of the glass, which outranks it.
  all.push_back(stone(materials.size() + 7,
                      *std::ranges::find(materials, "frosted", &Material::name),
                      place_of(glass) * Transform::translate({0.4, 0.3, 0.2})));
  const size_t ember = std::ranges::find(materials, "ember", &Material::name) - materials.begin();
  all.push_back(stone(materials.size() + 2, materials[ember], place_of(ember)));
  // One more ember is in a shell, which is nearer to it than the camera's shadow rays could tell.
  const Transform covered = place_of(materials.size());
  all.push_back(stone(materials.size() + 3, materials[ember], covered));
  all.push_back(stone(materials.size() + 4, {"shell"},
                      covered * Transform::scale({1.00001, 1.00001, 1.00001})));
  // A lid lies as near over one triangle of the shots' mesh light.
  Mesh lid{.id = materials.size() + 6, .material = std::make_shared<Material>(Material{"lid"})};
  lid.positions = {{2, 3.000005f, 3}, {3, 3.000005f, 3}, {2, 3.500005f, 4}};
  lid.triangles = {{0, 2, 1}};
  all.push_back(std::move(lid));
  const Material& hair = *std::ranges::find(materials, "fur", &Material::name);
  all.push_back(tuft(CurveForm::kRound, 3, hair));
  all.push_back(tuft(CurveForm::kFlat, 1, hair));
  all.push_back(
      tuft(CurveForm::kRibbon, 2, *std::ranges::find(materials, "leaf", &Material::name)));
  all.push_back(haze({.absorption = {0.01f, 0.02f, 0.04f},
                      .scattering = {0.12f, 0.1f, 0.04f},
                      .emission = {0.02f, 0.01f, 0},
                      .anisotropy = 0.6f,
                      .glow_rate = 0.15f,
                      .peak_time = 0.5f,
                      .fade_rate = 1}));
  return all;
}

Mesh ProbeScene::far_mesh() {
  Mesh mesh{.id = 1, .material = std::make_shared<Material>(Material{"shelf"})};
  for (const Vec3d corner : {Vec3d{-2, 0, -2}, Vec3d{0, -0.5, 2}, Vec3d{2, 0.5, -1}})
    mesh.positions.push_back(to_float(kFar + corner));
  mesh.triangles = {{0, 1, 2}};
  return mesh;
}

Mesh ProbeScene::prototype(size_t number) const { return stone(number, materials[number], {}); }

Mesh ProbeScene::lining() const {
  return stone(materials.size(), {"shell"}, Transform::scale({0.8, 0.8, 0.8}));
}

Transform ProbeScene::prototype_to_world(size_t number) {
  return place_of(number) * Transform::rotate(25, {1, 2, 3}) * Transform::scale({-1.1, 0.8, 1});
}

}  // namespace ferry
