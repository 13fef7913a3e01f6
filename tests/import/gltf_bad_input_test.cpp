#include "gltf_fixture.h"

namespace ferry::testing {
namespace {

using GltfBadInput = GltfFixture;

TEST_F(GltfBadInput, EachFaultIsNamedWithItsPlace) {
  struct Fault {
    const char* path;
    const char* value;
    const char* mention;
  };
  const json sound = gltf;
  for (const auto& [path, value, mention] : std::initializer_list<Fault>{
           {"/asset/version", R"("1.0")", "/asset/version: Ferry reads glTF 2"},
           {"/extensionsRequired", R"(["ACME_splines"])", "requires ACME_splines"},
           {"/buffers", R"([{"uri": "absent.bin", "byteLength": 36}])", "absent.bin"},
           {"/buffers", R"([{"uri": "scene.gltf", "byteLength": 99999}])", "is cut short"},
           {"/buffers", R"([{"uri": "https://a.example/b", "byteLength": 1}])", "local files"},
           {"/buffers", R"([{"uri": "data:,text", "byteLength": 1}])", "/uri: is not base64"},
           {"/buffers", R"([{"byteLength": 36}])", "has no data"},
           {"/bufferViews/0/byteOffset", "4", "/bufferViews/0: 36 bytes from byte 4"},
           {"/bufferViews/0/byteStride", "4", "/bufferViews/0/byteStride"},
           {"/accessors/0/count", "6", "/accessors/0: 72 bytes from byte 0"},
           {"/accessors/0/count", "2", "whole triangles"},
           {"/accessors/0/count", "-3", "/accessors/0/count"},
           {"/accessors/0/type", R"("VEC2")", "/accessors/0/type: must be VEC3"},
           {"/accessors/0", R"({"type": "VEC3", "componentType": 5126, "count": 3e9})", "/count"},
           {"/accessors/0", R"({"type": "VEC3", "componentType": 5126, "count": 3})",
            "buffer view"},
           {"/meshes/0/primitives/0/mode", "7", "/mode: 7 is not a mode of triangles"},
           {"/meshes/0/primitives/0/material", "0", "there are 0 materials"},
           {"/nodes/0/mesh", "1", "/nodes/0/mesh: 1 is out of range"},
           {"/nodes/0/scale", "[1, 1]", "/nodes/0/scale: must have 3 numbers"},
           {"/nodes/0/translation", R"([0, "NaN", 0])", "/translation/1: must be a number"},
           {"/nodes/0/children", "[0]", "cycle"},
           {"/nodes", R"([{"children": [1]}, {"children": [0]}])", "cycle"},
           {"/nodes", R"([{"children": [2]}, {"children": [2]}, {}])", "two parents"},
           {"/nodes", "{}", "/nodes: must be an array"},
       }) {
    SCOPED_TRACE(value);
    gltf = sound;
    gltf[json::json_pointer(path)] = json::parse(value);
    expect_refusal(mention);
  }
}

TEST_F(GltfBadInput, JsonThatFitsIsNotRefusedForTheLengthOfItsNumbersOrItsText) {
  gltf["extras"] = {std::vector(5000, 0.18257418583505536), std::string(100'000, ':')};
  memory = kMegabyte;
  EXPECT_NO_THROW(import());
}

TEST_F(GltfBadInput, JsonThatWouldExceedTheMemory) {
  memory = 16 * kMegabyte;
  gltf["extras"] = std::vector<int>(kMegabyte);
  expect_refusal("--memory");
}

TEST_F(GltfBadInput, AnIndexBeyondTheVertices) {
  primitive()["indices"] = add_accessor<uint16_t>("SCALAR", {0, 3, 1});
  expect_refusal("/accessors/1: the index 3 in element 1 is out of range");
}

TEST_F(GltfBadInput, APositionThatIsNotANumber) {
  const std::vector<float> positions{0, 0, 1, 1, 0, 1, 0, std::nanf(""), 1};
  primitive()["attributes"]["POSITION"] = add_accessor("VEC3", positions);
  expect_refusal("/accessors/1: element 2 is NaN");
}

// JavaScript writes null for NaN and for infinity.
TEST_F(GltfBadInput, AValueOfAnotherTypeIsNeverTakenForItsDefault) {
  const size_t texture = add_texture({1, 2});
  primitive().update({{"material", 0}, {"mode", 4}});
  primitive()["attributes"]["TEXCOORD_0"] = add_accessor<float>("VEC2", {0, 0, 1, 0, 0, 1});
  gltf.update(R"({"scene": 0, "scenes": [{"nodes": [0, 1]}],
    "cameras": [{"type": "perspective", "perspective": {"yfov": 1, "aspectRatio": 1, "znear": 1, "zfar": 9}}],
    "extensions": {"KHR_lights_punctual": {"lights": [
      {"type": "spot", "intensity": 2, "color": [1, 1, 0], "spot": {"outerConeAngle": 1}}]}},
    "nodes": [{"camera": 0, "translation": [1, 1, 1], "extensions": {"KHR_lights_punctual": {"light": 0}}},
              {"mesh": 0, "scale": [1, 2, 3]}],
    "materials": [{"alphaMode": "MASK", "alphaCutoff": 0.2, "emissiveFactor": [1, 0, 0],
      "pbrMetallicRoughness": {"metallicFactor": 0, "roughnessFactor": 0.5, "baseColorFactor": [1, 1, 1, 1],
        "baseColorTexture": {"texCoord": 0, "extensions": {"KHR_texture_transform": {"rotation": 1}}}},
      "extensions": {"KHR_materials_ior": {"ior": 2}, "KHR_materials_emissive_strength": {"emissiveStrength": 3}}}]})"_json);
  gltf["materials"][0]["pbrMetallicRoughness"]["baseColorTexture"]["index"] = texture;
  import();

  const json sound = gltf;
  const json leaves = sound.flatten();
  for (const auto& leaf : leaves.items()) {
    for (json::json_pointer path(leaf.key()); !path.empty(); path.pop_back()) {
      if (path.back() == "name" || path.back() == "mimeType") continue;
      for (const json& value : R"([null, false, "1", [], {}, 0])"_json) {
        const json& right = sound[path];
        if (value.type() == right.type() || (value.is_number() && right.is_number())) continue;
        gltf = sound;
        gltf[path] = value;
        EXPECT_THROW(import(), BadInput) << path.to_string() << " is " << value;
      }
    }
  }
}

TEST_F(GltfBadInput, ANullNameIsNoName) {
  gltf["nodes"][0]["name"] = gltf["meshes"][0]["name"] = nullptr;
  import();
  EXPECT_EQ(sink->meshes.size(), 1);
}

// Any other exception, a failed assertion or a crash fails this.
TEST_F(GltfBadInput, AnyValueMayBeReplacedByAnyOther) {
  const size_t texture = add_texture({1, 2});
  const size_t bytes = add_accessor<uint8_t>("SCALAR", {0, 1, 2});
  const size_t uvs = add_accessor<uint8_t>("VEC2", {0, 0, 1, 0, 0, 1});
  const size_t joints = add_accessor("VEC4", std::vector<uint8_t>(12));
  primitive().update({{"indices", bytes}, {"material", 0}, {"targets", {{{"POSITION", 0}}}}});
  primitive()["attributes"].update(
      {{"NORMAL", 0}, {"TEXCOORD_0", uvs}, {"JOINTS_0", joints}, {"WEIGHTS_0", joints}});
  gltf["materials"][0]["pbrMetallicRoughness"]["baseColorTexture"]["index"] = texture;
  gltf["accessors"][0]["sparse"] = R"({"count": 2, "values": {"bufferView": 0},
    "indices": {"bufferView": 2, "componentType": 5121}})"_json;
  gltf.update(R"({"scene": 0, "scenes": [{"nodes": [0]}], "skins": [{"joints": [0]}],
    "cameras": [{"type": "perspective", "perspective": {"yfov": 1, "aspectRatio": 1}}],
    "nodes": [{"children": [1], "camera": 0, "scale": [1, 1, 1]},
              {"mesh": 0, "skin": 0, "weights": [1], "extensions":
                {"EXT_mesh_gpu_instancing": {"attributes": {"SCALE": 0}}}}],
    "animations": [{"samplers": [{"input": 1, "output": 0}],
                    "channels": [{"sampler": 0, "target": {"node": 0, "path": "translation"}}]}]})"_json);
  options.frame = 12;
  import();

  const json sound = gltf;
  const json leaves = sound.flatten();
  const json values = R"([null, true, "", [], {}, -1, 0, 1, 0.5, 4294967295, 1e300])"_json;
  int refused = 0;
  for (const auto& leaf : leaves.items()) {
    const json::json_pointer path(leaf.key());
    for (size_t i = 0; i < values.size() * 2; ++i) {
      gltf = sound;
      const bool whole = i % 2 == 1 && !path.parent_pointer().empty();
      gltf[whole ? path.parent_pointer() : path] = values[i / 2];
      try {
        import();
      } catch (const BadInput& error) {
        EXPECT_THAT(error.what(), ::testing::HasSubstr("scene.gltf: /"));
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace ferry::testing
