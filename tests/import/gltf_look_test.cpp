#include "gltf_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;
using enum TextureTarget;

class GltfMaterial : public GltfFixture {
 protected:
  GltfMaterial() {
    add_texture({0x10808080, 0x90808080, 0xf0808080});
    primitive()["attributes"]["TEXCOORD_0"] = add_accessor<float>("VEC2", {0, 0, 1, 0, 0, 1});
    primitive()["attributes"]["TEXCOORD_1"] = add_accessor<float>("VEC2", {5, 5, 6, 5, 5, 6});
  }

  const SurfaceParameters& import_material(const char* text) {
    gltf["materials"][0] = json::parse(text);
    primitive()["material"] = 0;
    import();
    return material().parameters;
  }
  const Material& material() const { return *sink->meshes.at(0).mesh.material; }
  TextureBinding binding(TextureTarget target) const {
    const auto found = std::ranges::find(material().bindings, target, &TextureBinding::target);
    if (found == material().bindings.end()) throw std::runtime_error("there is no such binding");
    return *found;
  }
  std::vector<float> coverage() const {
    const TexelImage mask = sink->masks.at(binding(kAlpha).texture).load();
    return {mask.at(0, 0).alpha, mask.at(1, 0).alpha, mask.at(2, 0).alpha};
  }
};

TEST_F(GltfMaterial, TheDefaultIsRoughWhiteMetal) {
  import();
  EXPECT_EQ(material().parameters.base_color, Rgb::gray(1));
  EXPECT_EQ(material().parameters.metalness, 1);
  EXPECT_EQ(material().parameters.roughness, 1);
  EXPECT_TRUE(sink->textures.empty());
  EXPECT_TRUE(warnings.empty());
}

TEST_F(GltfMaterial, OneImageIsSrgbAsColourAndLinearAsData) {
  import_material(R"({"normalTexture": {"index": 0, "scale": 0.5}, "pbrMetallicRoughness":
    {"baseColorTexture": {"index": 0}, "metallicRoughnessTexture": {"index": 0}}})");
  EXPECT_EQ(sink->textures.size(), 2);
  EXPECT_EQ(sink->textures.at(binding(kBaseColor).texture).load().format, TexelFormat::kSrgb8);
  EXPECT_EQ(sink->textures.at(binding(kNormal).texture).load().format, TexelFormat::kLinear8);
  EXPECT_EQ(binding(kRoughness).channel, 1);
  EXPECT_EQ(binding(kMetalness).channel, 2);
  EXPECT_EQ(binding(kNormal).strength, 0.5f);
  EXPECT_TRUE(sink->masks.empty());
}

// The extension's own example, which shows the lower left quarter turned clockwise.
TEST_F(GltfMaterial, TextureTransformsAndWrapModesAreKept) {
  gltf["samplers"] = R"([{"wrapS": 33071, "wrapT": 33648}])"_json;
  gltf["textures"][0]["sampler"] = 0;
  import_material(R"({"pbrMetallicRoughness": {"baseColorTexture": {"index": 0, "extensions":
    {"KHR_texture_transform": {"offset": [0, 1], "rotation": 1.57079632679, "scale": [0.5, 0.5]}}}}})");
  const Vec2f corner = binding(kBaseColor).transform.point({1, 1});
  EXPECT_NEAR(corner.x, 0.5, 1e-6);
  EXPECT_NEAR(corner.y, 0.5, 1e-6);
  EXPECT_EQ(binding(kBaseColor).wrap_u, Wrap::kClamp);
  EXPECT_EQ(binding(kBaseColor).wrap_v, Wrap::kMirror);
}

TEST_F(GltfMaterial, TheFirstTwoUvSetsAreKept) {
  import_material(R"({
    "pbrMetallicRoughness": {"baseColorTexture": {"index": 0, "texCoord": 1}},
    "emissiveTexture": {"index": 0}, "emissiveFactor": [1, 1, 1],
    "normalTexture": {"index": 0, "texCoord": 2}})");
  EXPECT_EQ(sink->meshes[0].mesh.uvs.at(1), (Vec2f{6, 5}));
  EXPECT_EQ(sink->meshes[0].mesh.second_uvs.at(1), (Vec2f{1, 0}));
  EXPECT_EQ(material().bindings.size(), 2);
  EXPECT_TRUE(binding(kBaseColor).uv_set == 0 && binding(kEmission).uv_set == 1);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("two UV sets")));
}

TEST_F(GltfMaterial, AMaskIsCutWhereAlphaTimesItsFactorReachesTheCutoff) {
  import_material(R"({"alphaMode": "MASK", "alphaCutoff": 0.4, "pbrMetallicRoughness":
    {"baseColorFactor": [1, 1, 1, 0.5], "baseColorTexture": {"index": 0}}})");
  const TexelImage field = sink->masks.at(binding(kAlpha).texture).load();
  ASSERT_EQ(field.format, TexelFormat::kFloat);
  for (uint32_t x = 0; const float alpha : {16.0f, 144.0f, 240.0f})
    EXPECT_FLOAT_EQ(field.at(x++, 0).color.r, alpha / 255 * 0.5f - 0.4f);
  EXPECT_EQ(binding(kAlpha).strength, 1);

  import_material(
      R"({"alphaMode": "MASK", "pbrMetallicRoughness": {"baseColorFactor": [1, 1, 1, 0.4]}})");
  EXPECT_EQ(binding(kAlpha).strength, 0);
}

TEST_F(GltfMaterial, ABlendKeepsAlphaAndItsFactor) {
  import_material(R"({"alphaMode": "BLEND", "pbrMetallicRoughness":
    {"baseColorFactor": [1, 1, 1, 0.5], "baseColorTexture": {"index": 0}}})");
  EXPECT_THAT(coverage(), ElementsAre(16.0f / 255, 144.0f / 255, 240.0f / 255));
  EXPECT_EQ(binding(kAlpha).strength, 0.5f);
}

TEST_F(GltfMaterial, GlassIsASheetUnlessItHasAVolume) {
  constexpr const char* kSheet =
      R"({"extensions": {"KHR_materials_transmission": {"transmissionFactor": 1}}})";
  EXPECT_EQ(import_material(kSheet).thin_walled, 1);

  const SurfaceParameters& solid = import_material(R"({"extensions": {
    "KHR_materials_transmission": {"transmissionFactor": 0.5}, "KHR_materials_ior": {"ior": 2},
    "KHR_materials_volume":
      {"thicknessFactor": 2, "attenuationDistance": 1, "attenuationColor": [1, 0.5, 0]}}})");
  EXPECT_EQ(solid.thin_walled, 0);
  EXPECT_EQ(solid.transmission_weight, 0.5f);
  EXPECT_EQ(solid.ior, 2);
  EXPECT_EQ(solid.base_color, Rgb::gray(1));
  EXPECT_EQ(material().extras.metal_color, Rgb::gray(1));
  EXPECT_EQ(material().extras.glass_color, (Rgb{1, 0.25f, 0}));
}

TEST_F(GltfMaterial, LayersAndEmissionAreRead) {
  const SurfaceParameters& surface = import_material(R"({
    "emissiveFactor": [1, 0.5, 0], "doubleSided": true, "extensions": {
    "KHR_materials_emissive_strength": {"emissiveStrength": 8},
    "KHR_materials_specular": {"specularFactor": 0.5, "specularTexture": {"index": 0}},
    "KHR_materials_clearcoat": {"clearcoatFactor": 0.75, "clearcoatRoughnessFactor": 0.125},
    "KHR_materials_diffuse_transmission": {"diffuseTransmissionFactor": 0.25}}})");
  EXPECT_EQ(surface.emission, (Rgb{8, 4, 0}));
  EXPECT_EQ(surface.emits_both_sides, 1);
  EXPECT_EQ(surface.specular_weight, 0.5f);
  EXPECT_EQ(binding(kSpecularWeight).channel, 3);
  EXPECT_EQ(surface.coat_weight, 0.75f);
  EXPECT_EQ(surface.coat_roughness, 0.125f);
  EXPECT_EQ(surface.base_color, Rgb::gray(1));  // Metal and glass keep all of it.
  EXPECT_EQ(surface.diffuse_weight, 0.75f);
  EXPECT_EQ(surface.diffuse_transmission, Rgb::gray(0.25f));
}

TEST_F(GltfMaterial, UnlitShowsItsColourAndReflectsNothing) {
  const SurfaceParameters& surface = import_material(R"({"extensions": {"KHR_materials_unlit": {}},
    "pbrMetallicRoughness": {"baseColorFactor": [0.5, 0, 1, 1], "baseColorTexture": {"index": 0}}})");
  EXPECT_EQ(surface.emission, (Rgb{0.5f, 0, 1}));
  EXPECT_TRUE(is_black(surface.base_color));
  EXPECT_EQ(surface.specular_weight + surface.metalness, 0);
  EXPECT_NE(binding(kEmission).texture, 0);
}

TEST_F(GltfMaterial, GlossinessBecomesRoughness) {
  const SurfaceParameters& surface = import_material(R"({"extensions":
    {"KHR_materials_pbrSpecularGlossiness": {"specularGlossinessTexture": {"index": 0}}}})");
  EXPECT_EQ(surface.metalness, 0);
  const TexelImage roughness = sink->textures.at(binding(kRoughness).texture).load();
  EXPECT_EQ(roughness.at(2, 0)[binding(kRoughness).channel], 15.0f / 255);
}

TEST_F(GltfMaterial, VertexColoursPaintAMeshThatHasNoTextures) {
  primitive()["attributes"]["COLOR_0"] =
      add_accessor<float>("VEC4", {1, 0.6f, 0, 1, 1, 0, 0, 1, 1, 0, 0.09f, 1});
  import();
  EXPECT_THAT(sink->meshes[0].mesh.uvs, ElementsAre(Vec2f{1, 0.6f}, Vec2f{1, 0}, Vec2f{1, 0}));
  EXPECT_EQ(sink->meshes[0].mesh.second_uvs.at(2).x, 0.09f);
  EXPECT_EQ(material().bindings.size(), 0);
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(GltfMaterial, SheenHasItsColourAndItsRoughnessFromAlpha) {
  import_material(R"({"extensions": {"KHR_materials_sheen": {
    "sheenColorFactor": [1, 0, 0], "sheenColorTexture": {"index": 0},
    "sheenRoughnessFactor": 0.25, "sheenRoughnessTexture": {"index": 0}}}})");
  EXPECT_EQ(material().extras, (SurfaceExtras{{1, 0, 0}, 0.25f}));
  EXPECT_EQ(sink->textures.at(binding(kSheenColor).texture).load().format, TexelFormat::kSrgb8);
  EXPECT_TRUE(binding(kSheenRoughness).channel == 3);
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(GltfMaterial, AnisotropyFollowsTheNormalMapsCoordinates) {
  import_material(R"({"alphaMode": "BLEND", "normalTexture": {"index": 0, "texCoord": 1},
    "pbrMetallicRoughness": {"baseColorFactor": [1, 1, 1, 0.5]}, "extensions":
    {"KHR_materials_anisotropy": {"anisotropyStrength": 1, "anisotropyTexture": {"index": 0}}}})");
  EXPECT_EQ(sink->meshes[0].mesh.uvs.at(1), (Vec2f{6, 5}));
  EXPECT_EQ(binding(kAlpha).strength, 0.5f);
}

TEST_F(GltfMaterial, WhatIsApproximatedOrIgnoredIsSaidOnce) {
  constexpr const char* kUnlit = R"({"extensions": {"KHR_materials_unlit": {}}})";
  gltf["animations"] = R"([{}, {}])"_json;
  gltf["extensionsUsed"] = {"KHR_materials_unlit", "KHR_materials_iridescence"};
  gltf["extensionsRequired"] = gltf["extensionsUsed"];
  gltf["materials"][1] = json::parse(kUnlit);
  gltf["meshes"][0]["primitives"][1] = json(primitive());
  gltf["meshes"][0]["primitives"][1]["material"] = 1;
  import_material(kUnlit);
  EXPECT_THAT(warnings, UnorderedElementsAre(HasSubstr("animation"), HasSubstr("unlit materials"),
                                             HasSubstr("iridescence")));
}

TEST_F(GltfMaterial, VertexColoursMultiplyATextureThroughATable) {
  constexpr const char* kTextured =
      R"({"pbrMetallicRoughness": {"baseColorTexture": {"index": 0}}})";
  primitive()["attributes"]["COLOR_0"] = add_accessor<float>("VEC3", {1, 0, 0, 1, 0, 0, 1, 0, 0});
  import_material(kTextured);
  ASSERT_EQ(material().bindings.size(), 2);
  EXPECT_EQ(sink->meshes[0].mesh.uvs.at(1), (Vec2f{1, 0}));
  const TexelImage table = sink->textures.at(material().bindings[1].texture).load();
  const auto [column, row] = sink->meshes[0].mesh.second_uvs.at(2);
  EXPECT_EQ(table.at(column, row)[0], 1);
  EXPECT_EQ(table.at(column, row + 2)[0], 0);
  EXPECT_EQ(unsupported, "");

  primitive()["attributes"]["COLOR_0"] = add_accessor<float>("VEC3", std::vector<float>(9, 1));
  import_material(kTextured);
  EXPECT_EQ(material().bindings.size(), 1);
  EXPECT_EQ(unsupported, "");

  primitive()["attributes"]["COLOR_0"] =
      add_accessor<float>("VEC4", {1, 1, 1, 0, 1, 1, 1, 1, 1, 1, 1, 1});
  import_material(kTextured);
  EXPECT_EQ(unsupported, "");
  import_material(R"({"alphaMode": "BLEND"})");
  EXPECT_EQ(unsupported, "primvars=1");
}

TEST_F(GltfMaterial, ASpecularColourAboveOneReflectsThatMuchMore) {
  const SurfaceParameters& surface = import_material(
      R"({"extensions": {"KHR_materials_specular": {"specularColorFactor": [2, 1, 0]}}})");
  const Rgb face_on = surface.specular_color * square((surface.ior - 1) / (surface.ior + 1));
  EXPECT_NEAR(face_on.r, 0.08, 1e-6);
  EXPECT_NEAR(face_on.g, 0.04, 1e-6);
  EXPECT_EQ(unsupported, "");
}

TEST_F(GltfMaterial, WhatWouldLookDifferentIsCountedByKind) {
  const json sound = gltf;
  for (const auto& [patch, expected] : std::vector<std::pair<const char*, const char*>>{
           {R"({"/images/0": {"uri": "gone.png"}})", "missing-files=1"},
           {R"({"/images/1": {"uri": "unused.png"}})", ""},
           {R"({"/textures/0": {"extensions": {"EXT_texture_webp": {"source": 0}}}})",
            "textures=1"},
           {R"({"/textures/0/extensions": {"EXT_texture_webp": {"source": 0}}})", ""},
           {R"({"/textures/0/sampler": 0, "/samplers": [{"magFilter": 9728}]})", "textures=1"},
           {R"({"/materials/0/normalTexture": {"index": 0, "texCoord": 2}})", "primvars=1"},
           {R"({"/materials/0/extensions/KHR_materials_unlit": {}})", "materials=1"},
           {R"({"/materials/1": {"extensions": {"KHR_materials_unlit": {}}}})", ""},
           {R"({"/materials/0/extensions/KHR_materials_iridescence": {},
                "/extensionsUsed": ["KHR_materials_iridescence"]})",
            ""},
           {R"({"/materials/0/extensions/KHR_materials_iridescence": {},
                "/extensionsRequired": ["KHR_materials_iridescence"]})",
            "materials=1"},
           {R"({"/materials/0/extensions/KHR_materials_pbrSpecularGlossiness": {}})",
            "materials=1"},
           {R"({"/materials/0/extensions/KHR_materials_pbrSpecularGlossiness":
                {"specularFactor": [0.04, 0.04, 0.04]}})",
            ""},
           {R"({"/materials/0/extensions/KHR_materials_clearcoat":
                {"clearcoatFactor": 1, "clearcoatNormalTexture": {"index": 0}}})",
            "materials=1"},
           {R"({"/materials/0/extensions/KHR_materials_clearcoat":
                {"clearcoatNormalTexture": {"index": 0}}})",
            ""},
           {R"({"/extensionsRequired": ["EXT_lights_image_based"]})", "lights=1"},
           {R"({"/nodes/0/extensions/KHR_lights_punctual/light": 0,
                "/extensions/KHR_lights_punctual/lights": [{"type": "point", "range": 2}]})",
            "lights=1"},
           {R"({"/meshes/0/primitives/1": {"mode": 0}, "/meshes/0/primitives/2": {"mode": 3}})",
            "geometry=2"}}) {
    gltf = sound;
    gltf["materials"][0] = R"({"pbrMetallicRoughness": {"baseColorTexture": {"index": 0}}})"_json;
    primitive()["material"] = 0;
    const json changes = json::parse(patch);
    for (const auto& [path, value] : changes.items()) gltf[json::json_pointer(path)] = value;
    import();
    EXPECT_EQ(unsupported, expected) << patch;
    EXPECT_EQ(sink->meshes.size(), 1) << patch;
  }
}

class GltfShot : public GltfFixture {
 protected:
  // The node is at (1, 2, 3), and is turned from -z to -x.
  void import_with_node(const json& contents) {
    json node = R"({"translation": [1, 2, 3], "rotation": [0, 1, 0, 1], "scale": [5, 5, 5]})"_json;
    node.update(contents);
    gltf["nodes"][1] = node;
    import();
  }

  template <typename Source>
  Source import_light(const char* text) {
    gltf["extensions"]["KHR_lights_punctual"]["lights"][0] = json::parse(text);
    import_with_node(R"({"extensions": {"KHR_lights_punctual": {"light": 0}}})"_json);
    return std::get<Source>(imported.shot.lights.at(0).source);
  }
};

TEST_F(GltfShot, ACameraThatNoNodeUsesIsNoCamera) {
  gltf["cameras"] = R"([{"type": "perspective", "perspective": {"yfov": 1}}])"_json;
  import();
  EXPECT_FALSE(imported.has_camera);
}

TEST_F(GltfShot, APerspectiveCameraSetsTheViewAndTheFramesShape) {
  gltf["cameras"] =
      R"([{"type": "perspective", "perspective": {"yfov": 0.5, "aspectRatio": 0.5}}])"_json;
  import_with_node({{"camera", 0}});
  const CameraSettings& camera = imported.shot.camera;
  EXPECT_TRUE(imported.has_camera);
  EXPECT_THAT(camera.position, IsAt(1, 2, 3));
  EXPECT_THAT(normalize(camera.look_at - camera.position), IsAt(-1, 0, 0));
  EXPECT_THAT(camera.up, IsAt(0, 1, 0));
  EXPECT_NEAR(camera.fov, 28.648, 1e-3);
  EXPECT_EQ(imported.shot.width * 2, imported.shot.height);
}

TEST_F(GltfShot, AnOrthographicCamerasMagnificationIsHalfItsView) {
  gltf["cameras"] = R"([{"type": "orthographic", "orthographic": {"xmag": 8, "ymag": 2}}])"_json;
  import_with_node({{"camera", 0}});
  EXPECT_EQ(imported.shot.camera.orthographic_height, 4);
  EXPECT_EQ(imported.shot.width, imported.shot.height * 4);
}

TEST_F(GltfShot, ACameraKeepsItsClippingPlanes) {
  gltf["cameras"] =
      R"([{"type": "perspective", "perspective": {"yfov": 1, "znear": 2, "zfar": 5}}])"_json;
  import_with_node({{"camera", 0}});
  EXPECT_EQ(imported.shot.camera.near_clip, 2);
  EXPECT_EQ(imported.shot.camera.far_clip, 5);
}

TEST_F(GltfShot, AHiddenNodeStillHasItsCamera) {
  gltf["cameras"] = R"([{"type": "perspective", "perspective": {"yfov": 1}}])"_json;
  import_with_node(
      R"({"camera": 0, "extensions": {"KHR_node_visibility": {"visible": false}}})"_json);
  EXPECT_TRUE(imported.has_camera);
  EXPECT_THAT(imported.shot.camera.position, IsAt(1, 2, 3));
}

TEST_F(GltfShot, LightsKeepTheirNumbersAndIgnoreScale) {
  const auto point =
      import_light<PointLight>(R"({"type": "point", "intensity": 400, "color": [1, 0.5, 0]})");
  EXPECT_EQ(point.intensity, (Rgb{400, 200, 0}));
  EXPECT_THAT(point.position, IsAt(1, 2, 3));
  EXPECT_THAT(import_light<DistantLight>(R"({"type": "directional"})").direction, IsAt(-1, 0, 0));
  const auto spot = import_light<SpotLight>(R"({"type": "spot", "spot": {"innerConeAngle": 0.5}})");
  EXPECT_NEAR(spot.inner_angle, 28.648, 1e-3);
  EXPECT_NEAR(spot.outer_angle, 45, 1e-9);
}

TEST_F(GltfShot, BlendersOtherLightingModesAreToldByTheirNumbers) {
  gltf["asset"]["generator"] = "Khronos glTF Blender I/O v4.2.57";
  const auto lamp = [&](double intensity) {
    const json light = {{"type", "point"}, {"intensity", intensity}};
    return import_light<PointLight>(light.dump().c_str()).intensity.r;
  };
  for (const float watts : {0.01f, 1.0f, 12.3f, 683.0f, 1000.0f, 1e6f}) {
    const double unitless = watts / (4 * std::numbers::pi);
    EXPECT_NEAR(lamp(unitless * 683) / unitless, 1, 1e-6) << watts;
    EXPECT_NEAR(lamp(unitless) / unitless, watts == 683 ? 1.0 / 683 : 1, 1e-6) << watts;
  }
  constexpr const char* kSun = R"({"type": "directional", "intensity": 2.5})";
  EXPECT_EQ(import_light<DistantLight>(kSun).irradiance, Rgb::gray(2.5f));
}

TEST_F(GltfShot, BlendersLumensAreTurnedBackIntoWatts) {
  constexpr const char* kSun = R"({"type": "directional", "intensity": 1366})";
  gltf["asset"]["generator"] = "Khronos glTF Blender I/O v4.2.57";
  EXPECT_EQ(import_light<DistantLight>(kSun).irradiance, Rgb::gray(2));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("683")));
  constexpr const char* kMoon = R"({"type": "directional", "intensity": 42.6875})";
  EXPECT_EQ(import_light<DistantLight>(kMoon).irradiance, Rgb::gray(0.0625f));
  gltf["asset"]["generator"] = "Khronos glTF Blender I/O v3.3.27";
  EXPECT_EQ(import_light<DistantLight>(kSun).irradiance, Rgb::gray(1366));
}

}  // namespace
}  // namespace ferry::testing
