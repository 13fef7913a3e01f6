#include <fstream>
#include <set>

#include "gltf_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;

class GltfGeometry : public GltfFixture {
 protected:
  Vec3d corner(size_t triangle, int index) const {
    return sink->meshes.at(0).corner(triangle, index);
  }

  // Vertex i is at x = i.
  void use_numbered_vertices(uint32_t count) {
    std::vector<float> positions(size_t{count} * 3);
    for (size_t i = 0; i < count; ++i) positions[i * 3] = static_cast<float>(i);
    const size_t accessor = add_accessor("VEC3", positions);
    primitive()["attributes"]["POSITION"] = accessor;
  }
  std::vector<uint32_t> corner_numbers() const {
    std::vector<uint32_t> numbers;
    for (const RecordingSink::PlacedMesh& run : sink->meshes) {
      EXPECT_EQ(run.mesh.first_index, numbers.size() / 3);
      for (size_t i = 0; i < run.mesh.triangles.size() * 3; ++i) {
        numbers.push_back(static_cast<uint32_t>(run.corner(i / 3, static_cast<int>(i % 3)).x));
      }
    }
    return numbers;
  }

  std::set<uint64_t> keys() const {
    std::set<uint64_t> all;
    for (const auto& placed : sink->meshes) all.insert(placed.prototype);
    for (const auto& [id, instance] : sink->instances) all.insert(id);
    return all;
  }
};

TEST_F(GltfGeometry, NodesComposeInDoublePrecision) {
  gltf["nodes"] = R"([
    {"mesh": 0, "translation": [0, 0, 0.001], "rotation": [0, 0, 1, 1], "scale": [2, 3, 1]},
    {"children": [0], "matrix": [-1,0,0,0, 0,1,0,0, 0,0,1,0, 7,0,500000,1]}])"_json;
  import();
  EXPECT_THAT(corner(0, 1), IsAt(7, 2, 500000.001));
  EXPECT_THAT(corner(0, 2), IsAt(10, 0, 500000.001));
  EXPECT_TRUE(sink->meshes[0].transform.mirrors());
}

TEST_F(GltfGeometry, OnlyVisibleNodesOfTheChosenSceneAreShown) {
  gltf.update(R"({"scene": 1, "scenes": [{"nodes": [0]}, {"nodes": [1, 2]}], "nodes": [
    {"mesh": 0}, {"mesh": 0, "translation": [5, 0, 0]},
    {"children": [3], "extensions": {"KHR_node_visibility": {"visible": false}}},
    {"mesh": 0}]})"_json);
  import();
  EXPECT_TRUE(sink->instances.empty());
  EXPECT_THAT(corner(0, 0), IsAt(5, 0, 0));
}

TEST_F(GltfGeometry, AScaleOfZeroFlattensOrHides) {
  gltf["nodes"] = R"([{"mesh": 0, "scale": [2, 2, 0]}, {"mesh": 0, "scale": [0, 0, 0]}])"_json;
  import();
  ASSERT_EQ(sink->instances.size(), 1);
  const Transform flat = sink->instances.begin()->second.to_world;
  EXPECT_GT(flat.linear.determinant(), 0);
  EXPECT_NEAR(flat.point({1, 1, 1}).z, 0, 1e-4);
}

TEST_F(GltfGeometry, StripsAndFansKeepTheirWindingAcrossRuns) {
  constexpr uint32_t kVertices = 70001;
  use_numbered_vertices(kVertices);
  std::vector<uint32_t> strip;
  std::vector<uint32_t> fan;
  for (uint32_t i = 0; i + 2 < kVertices; ++i) {
    strip.insert(strip.end(), {i, i % 2 == 0 ? i + 1 : i + 2, i % 2 == 0 ? i + 2 : i + 1});
    fan.insert(fan.end(), {i + 1, i + 2, 0});
  }
  primitive()["mode"] = 5;
  import();
  EXPECT_EQ(corner_numbers(), strip);
  primitive()["mode"] = 6;
  import();
  EXPECT_EQ(corner_numbers(), fan);
}

TEST_F(GltfGeometry, ScatteredIndicesFindTheirVertices) {
  constexpr uint32_t kVertices = 1000003;
  use_numbered_vertices(kVertices);
  std::vector<uint32_t> indices(3 * 66000);
  for (uint64_t i = 0; i < indices.size(); ++i) indices[i] = i * i % kVertices;
  primitive()["indices"] = add_accessor("SCALAR", indices);
  import();
  EXPECT_EQ(corner_numbers(), indices);
  EXPECT_LE(sink->meshes[0].mesh.triangles.size(), SceneSink::kMaxMeshTriangles);
}

TEST_F(GltfGeometry, QuantizedAttributesMayBeInterleaved) {
  const size_t positions = add_accessor<int16_t>(
      "VEC3", {7, -300, 2, 0, 0, 0, 0, 0, 0, 32767, -32768, 0, 0, 0, 0, 0, 0, 0});
  gltf["bufferViews"][positions]["byteStride"] = 12;
  gltf["accessors"][positions]["count"] = 3;
  json normals = gltf["accessors"][positions];
  normals.update({{"byteOffset", 6}, {"normalized", true}});
  gltf["accessors"].push_back(normals);
  primitive()["attributes"] = {{"POSITION", positions}, {"NORMAL", positions + 1}};
  primitive()["indices"] = add_accessor<uint8_t>("SCALAR", {2, 0, 1});
  import();
  EXPECT_THAT(corner(0, 1), IsAt(7, -300, 2));
  EXPECT_THAT(sink->meshes[0].mesh.normals.at(1), IsAt(1, -1, 0));
}

TEST_F(GltfGeometry, SparseElementsReplaceDenseOnes) {
  constexpr uint32_t kVertices = 60000;
  use_numbered_vertices(kVertices);
  std::vector<uint32_t> expected(kVertices);
  std::vector<uint16_t> ids;
  std::vector<float> values;
  for (uint32_t i = 0; i < kVertices; ++i) {
    expected[i] = i % 5 == 3 ? 2 * i : i;
    if (i % 5 != 3) continue;
    ids.push_back(i);
    values.insert(values.end(), {static_cast<float>(2 * i), 0, 0});
  }
  json sparse = {{"count", ids.size()}, {"indices", {{"componentType", 5123}}}};
  sparse["indices"]["bufferView"] = add_view(bytes_of(ids));
  sparse["values"]["bufferView"] = add_view(bytes_of(values));
  gltf["accessors"][1]["sparse"] = sparse;
  import();
  EXPECT_EQ(corner_numbers(), expected);

  gltf["accessors"][1].erase("bufferView");
  import();
  EXPECT_THAT(corner(1, 0), IsAt(6, 0, 0));
  EXPECT_THAT(corner(1, 1), IsAt(0, 0, 0));
}

TEST_F(GltfGeometry, ANodesMorphWeightsOverrideItsMeshs) {
  primitive()["targets"][0]["POSITION"] = add_accessor<float>("VEC3", {0, 0, 4, 0, 0, 0, 0, 0, 0});
  gltf["meshes"][0]["weights"] = {0.5};
  import();
  EXPECT_THAT(corner(0, 0), IsAt(0, 0, 2));
  gltf["nodes"][0]["weights"] = {0.25};
  import();
  EXPECT_THAT(corner(0, 0), IsAt(0, 0, 1));
}

TEST_F(GltfGeometry, ASkinFollowsItsJointsAndNotItsNode) {
  gltf["nodes"] = R"([{"mesh": 0, "skin": 0, "translation": [99, 0, 0]},
    {"children": [2], "translation": [0, 0, 10]}, {"translation": [0, 6, 0]}])"_json;
  const size_t unbind =
      add_accessor<float>("MAT4", {1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0, 0, 0,  0, 1,
                                   1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0, 0, -2, 0, 1});
  gltf["skins"][0] = {{"joints", {1, 2}}, {"inverseBindMatrices", unbind}};
  json& attributes = primitive()["attributes"];
  attributes["JOINTS_0"] = add_accessor<uint8_t>("VEC4", {0, 0, 0, 0, 0, 1, 0, 0, 1, 0, 0, 0});
  attributes["WEIGHTS_0"] = add_accessor<float>("VEC4", {1, 0, 0, 0, 0.5, 0.5, 0, 0, 1, 0, 0, 0});
  import();
  EXPECT_THAT(corner(0, 0), IsAt(0, 0, 10));
  EXPECT_THAT(corner(0, 1), IsAt(1, 2, 10));
  EXPECT_THAT(corner(0, 2), IsAt(0, 5, 10));
}

TEST_F(GltfGeometry, ASharedMeshIsAPrototypeEvenWhereItsNodesCoincide) {
  gltf["nodes"] = R"([{"mesh": 0}, {"mesh": 0}])"_json;
  import();
  ASSERT_EQ(sink->meshes.size(), 1);
  ASSERT_EQ(sink->instances.size(), 2);
  EXPECT_EQ(sink->instances.begin()->first, sink->instances.rbegin()->first);  // They are copies.
  EXPECT_EQ(sink->instances.begin()->second.prototype, sink->meshes[0].prototype);
}

TEST_F(GltfGeometry, GpuInstancesLieInTheirNodesSpace) {
  json attributes;
  attributes["TRANSLATION"] = add_accessor<float>("VEC3", {1, 0, 0, 0, 0, 3});
  attributes["ROTATION"] = add_accessor<int8_t>("VEC4", {0, 0, 0, 127, 0, 0, 127, 0});
  gltf["nodes"][0]["scale"] = {2, 2, 2};
  gltf["nodes"][0]["extensions"]["EXT_mesh_gpu_instancing"]["attributes"] = attributes;
  import();
  std::vector<Vec3d> points;
  for (const auto& [id, instance] : sink->instances) {
    points.push_back(instance.to_world.point({1, 0, 0}));
  }
  EXPECT_THAT(points, ::testing::UnorderedElementsAre(IsAt(4, 0, 0), IsAt(-2, 0, 6)));
}

TEST_F(GltfGeometry, KeysSurviveInsertionsThatShiftEveryIndex) {
  gltf["meshes"][1] = gltf["meshes"][0];
  gltf["nodes"] = R"([{"mesh": 0}, {"mesh": 1}, {"mesh": 1, "scale": [2, 2, 2]}])"_json;
  import();
  const std::set<uint64_t> before = keys();

  gltf["meshes"][2] = gltf["meshes"][0];
  use_numbered_vertices(6);
  for (json& node : gltf["nodes"]) node["mesh"] = node["mesh"].get<int>() + 1;
  gltf["nodes"].insert(gltf["nodes"].begin(), {R"({"mesh": 0})"_json, json::object()});
  std::filesystem::rename(write(), folder / "renamed.gltf");
  import(folder / "renamed.gltf");
  EXPECT_EQ(keys(), before);
}

TEST_F(GltfGeometry, DataUrisAreReadAtEveryAlignmentWithOrWithoutEscapes) {
  // The bytes ff ff ff 03 02 01 00.
  for (const std::string digits : {"////AwIBAA==", "////AwIBAA", R"(\/\/\/\/AwIBAA==)"}) {
    for (uint32_t offset = 0; offset < 5; ++offset) {
      std::ofstream(folder / "embedded.gltf")
          << R"({"asset": {"version": "2.0"},
        "nodes": [{"mesh": 0, "name": "\"data:\\"}],
        "meshes": [{"primitives": [{"attributes": {"POSITION": 0}, "indices": 1}]}],
        "bufferViews": [{"buffer": 0, "byteLength": 7}], "accessors": [
          {"bufferView": 0, "componentType": 5121, "type": "VEC3", "count": 1, "byteOffset": )"
          << offset << R"(}, {"componentType": 5121, "type": "SCALAR", "count": 3}],
        "buffers": [{"byteLength": 7, "uri": "data:application/gltf-buffer;base64,)"
          << digits << R"("}]})";
      import(folder / "embedded.gltf");
      const std::array<int, 7> bytes{255, 255, 255, 3, 2, 1, 0};
      EXPECT_THAT(corner(0, 0), IsAt(bytes[offset], bytes[offset + 1], bytes[offset + 2]));
    }
  }
}

TEST_F(GltfGeometry, UrisArePercentDecoded) {
  std::ofstream(folder / "100% a+b.bin") << text_of(buffer);
  gltf["buffers"] = {{{"uri", "100%%20a+b.bin"}, {"byteLength", buffer.size()}}};
  import();
  EXPECT_THAT(corner_numbers(), ElementsAre(0, 1, 0));
}

TEST_F(GltfGeometry, AGlbIsReadWholeAndRefusedWhenCutAnywhere) {
  gltf["buffers"] = {{{"byteLength", buffer.size()}}};
  const std::string text = gltf.dump();
  const auto words = [](const std::vector<size_t>& values) {
    return std::string(text_of(bytes_of(std::vector<uint32_t>(values.begin(), values.end()))));
  };
  std::string glb = "glTF" + words({2, 28 + text.size() + buffer.size(), text.size()}) + "JSON";
  glb += text + words({buffer.size(), 0x4e4942}) + std::string(text_of(buffer));
  std::ofstream(folder / "scene.glb") << glb;
  import(folder / "scene.glb");
  EXPECT_THAT(corner(0, 2), IsAt(0, 1, 0));

  for (size_t size = glb.size(); size-- > 0;) {
    std::filesystem::resize_file(folder / "scene.glb", size);
    EXPECT_THROW(import(folder / "scene.glb"), BadInput) << size;
  }
}

}  // namespace
}  // namespace ferry::testing
