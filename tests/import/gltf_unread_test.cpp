#include "base/sampling/random.h"
#include "gltf_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

// It has one of everything, and a second material and node that are not shown.
class GltfUnread : public GltfFixture {
 protected:
  GltfUnread() {
    add_texture({0xffffffff});
    gltf["textures"][0]["sampler"] = 0;
    gltf["samplers"] = R"([{}])"_json;
    gltf["materials"] =
        R"([{"pbrMetallicRoughness": {"baseColorTexture": {"index": 0}}}, {}])"_json;
    primitive()["material"] = 0;
    primitive()["attributes"]["TEXCOORD_0"] = add_accessor<float>("VEC2", {0, 0, 1, 0, 0, 1});
    gltf["cameras"] = R"([{"type": "perspective", "perspective": {"yfov": 1}}])"_json;
    gltf["extensions"]["KHR_lights_punctual"]["lights"] =
        R"([{"type": "point", "intensity": 683}])"_json;
    gltf["nodes"][0]["camera"] = 0;
    gltf["nodes"][0]["extensions"]["KHR_lights_punctual"]["light"] = 0;
    gltf["nodes"][1] = {{"mesh", 0}};
    gltf["scenes"] = R"([{"nodes": [0]}])"_json;
  }

  // The keys are at frames 0 and 24.
  void play(const std::string& pointer, const std::string& type, const std::vector<float>& values,
            double frame = 12) {
    json& animation = gltf["animations"][0];
    animation["samplers"][0] = {{"input", add_accessor<float>("SCALAR", {0, 1})},
                                {"output", add_accessor(type, values)}};
    animation["channels"][0] = R"({"sampler": 0, "target": {"path": "pointer"}})"_json;
    animation["channels"][0]["target"]["extensions"]["KHR_animation_pointer"]["pointer"] = pointer;
    options.frame = frame;
    import();
  }
};

TEST_F(GltfUnread, AStepWithinTheShutterIsRefused) {
  play("/nodes/0/translation", "VEC3", {0, 0, 0, 1, 0, 0});
  gltf["animations"][0]["samplers"][0]["interpolation"] = "STEP";
  options.shutter = 0.5;
  for (const double frame : {23.0, 24.0, 23.75}) {
    options.frame = frame;
    import();
    EXPECT_EQ(unsupported, frame == 23.75 ? "motion=1" : "");
  }
}

TEST_F(GltfUnread, AnUnknownExtensionIsRefusedByNameWhereverItIsShown) {
  const std::vector<std::pair<std::string, std::string>> places = {
      {"/scenes/0", "geometry=1"},
      {"/nodes/0", "geometry=1"},
      {"/meshes/0", "geometry=1"},
      {"/meshes/0/primitives/0", "geometry=1"},
      {"/materials/0", "materials=1"},
      {"/materials/0/pbrMetallicRoughness/baseColorTexture", "textures=1"},
      {"/textures/0", "textures=1"},
      {"/samplers/0", "textures=1"},
      {"/images/0", "textures=1"},
      {"/cameras/0", "camera=1"},
      {"/extensions/KHR_lights_punctual/lights/0", "lights=1"},
      {"/nodes/1", ""},
      {"/materials/1", ""}};
  const json sound = gltf;
  Random random(1);
  for (const auto& [place, expected] : places) {
    const std::string name = fmt::format("ACME_feature_{}", random.below(1000000));
    gltf = sound;
    gltf[json::json_pointer(place)]["extensions"]["KHR_xmp_json_ld"] = json::object();
    gltf[json::json_pointer(place)]["extensions"][name] = json::object();
    import();
    EXPECT_EQ(unsupported, expected) << place;
    EXPECT_THAT(warnings, Contains(HasSubstr(name)).Times(expected.empty() ? 0 : 1));
  }
}

TEST_F(GltfUnread, IridescenceIsRefusedUnlessItIsOff) {
  for (const int factor : {0, 1}) {
    gltf["materials"][0]["extensions"]["KHR_materials_iridescence"]["iridescenceFactor"] = factor;
    import();
    EXPECT_EQ(unsupported, factor == 0 ? "" : "materials=1");
  }
}

TEST_F(GltfUnread, AThicknessThatVariesIsRefusedIfTheGlassAbsorbs) {
  json& extensions = gltf["materials"][0]["extensions"];
  extensions = R"({"KHR_materials_transmission": {"transmissionFactor": 1},
      "KHR_materials_volume": {"thicknessFactor": 1, "thicknessTexture": {"index": 0},
                               "attenuationDistance": 1}})"_json;
  import();
  EXPECT_EQ(unsupported, "");
  extensions["KHR_materials_volume"]["attenuationColor"] = {1, 0.5, 0};
  import();
  EXPECT_EQ(unsupported, "materials=1");
}

TEST_F(GltfUnread, PointersAnimateNodesMaterialsCamerasAndLights) {
  gltf["extensionsRequired"] = {"KHR_animation_pointer"};
  play("/nodes/0/translation", "VEC3", {0, 0, 0, 0, 4, 0});
  EXPECT_THAT(sink->meshes.at(0).corner(0, 1), IsAt(1, 2, 0));
  play("/materials/0/pbrMetallicRoughness/roughnessFactor", "SCALAR", {0, 0.5});
  EXPECT_EQ(sink->meshes.at(0).mesh.material->parameters.roughness, 0.25f);
  play("/cameras/0/perspective/yfov", "SCALAR", {1, 2});
  EXPECT_NEAR(imported.shot.camera.fov, 85.94, 0.01);
  gltf["asset"]["generator"] = "Khronos glTF Blender I/O v4.2.0";
  // Its keys are watts times 683 for a point, and plain watts for a sun.
  play("/extensions/KHR_lights_punctual/lights/0/intensity", "SCALAR", {0, 200 * 683});
  EXPECT_FLOAT_EQ(std::get<PointLight>(imported.shot.lights.at(0).source).intensity[0],
                  100 / (4 * std::numbers::pi_v<float>));
  // In the Unitless mode and in the Raw one they are watts, whatever the intensity is.
  for (const double spread : {4 * std::numbers::pi, 1.0}) {
    gltf["extensions"]["KHR_lights_punctual"]["lights"][0]["intensity"] = 200 / spread;
    play("/extensions/KHR_lights_punctual/lights/0/intensity", "SCALAR", {0, 200});
    EXPECT_FLOAT_EQ(std::get<PointLight>(imported.shot.lights.at(0).source).intensity[0],
                    static_cast<float>(100 / spread));
  }
  gltf["extensions"]["KHR_lights_punctual"]["lights"][0]["intensity"] = 200 * 683;
  gltf["extensions"]["KHR_lights_punctual"]["lights"][0]["type"] = "directional";
  play("/extensions/KHR_lights_punctual/lights/0/intensity", "SCALAR", {0, 200});
  EXPECT_FLOAT_EQ(std::get<DistantLight>(imported.shot.lights.at(0).source).irradiance[0], 100);
  gltf["asset"].erase("generator");
  import();
  EXPECT_FLOAT_EQ(std::get<DistantLight>(imported.shot.lights.at(0).source).irradiance[0], 100);
  EXPECT_EQ(unsupported, "");
}

TEST_F(GltfUnread, AnAnimationThatIsLeftOutIsNoReasonToRefuse) {
  options.shutter = 0.5;
  play("/nodes/0/translation", "VEC3", {0, 0, 0, 1, 0, 0}, 23.75);
  gltf["animations"].push_back(json(gltf["animations"][0]));
  gltf["animations"][1]["samplers"][0]["interpolation"] = "STEP";
  import();
  EXPECT_EQ(unsupported, "");
}

TEST_F(GltfUnread, APointerHidesANodeAndItsLightOnPurpose) {
  for (const int frame : {0, 24}) {
    play("/nodes/0/extensions/KHR_node_visibility/visible", "SCALAR", {1, 0}, frame);
    EXPECT_EQ(sink->meshes.size() + imported.shot.lights.size(), frame == 0 ? 2 : 0);
  }
  EXPECT_TRUE(imported.is_dark_on_purpose);
}

TEST_F(GltfUnread, AChannelThatIsNotPlayedIsRefusedIfItCouldBeSeen) {
  for (const char* pointer : {"/nodes/0/weights/0", "/nodes/7/scale", "/materials/9/alphaCutoff",
                              "/materials/0/~", "/accessors/0/count", ""}) {
    play(pointer, "SCALAR", {0, 1});
    EXPECT_EQ(unsupported, "motion=1") << pointer;
  }
  for (const char* pointer : {"/nodes/0/extras/mood", "/extensions/KHR_audio/sources/0/gain"}) {
    play(pointer, "SCALAR", {0, 1});
    EXPECT_EQ(unsupported, "") << pointer;
  }
  options.shutter = 0.5;
  play("/cameras/0/perspective/yfov", "SCALAR", {1, 2});
  EXPECT_EQ(unsupported, "motion=1");
}

}  // namespace
}  // namespace ferry::testing
