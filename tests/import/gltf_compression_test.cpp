#include <draco/compression/encode.h>
#include <draco/mesh/triangle_soup_mesh_builder.h>
#include <meshoptimizer.h>

#include <fstream>

#include "base/math/elementary.h"
#include "base/sampling/random.h"
#include "gltf_fixture.h"

namespace ferry::testing {
namespace {

// A fan of triangles on the unit sphere, where a vertex's normal is its position.
class GltfCompression : public GltfFixture {
 protected:
  static constexpr uint32_t kTriangles = 40;

  GltfCompression() {
    for (uint32_t i = 0; i <= kTriangles + 1; ++i) {
      const auto [sine, cosine] = elementary::sin_cos(to_float(i) * 0.15f);
      points.push_back(i == 0 ? Vec3f{0, 0, 1} : Vec3f{0.8f * cosine, 0.8f * sine, -0.6f});
      if (i > 1) corners.insert(corners.end(), {0, i - 1, i});
    }
    gltf["extensionsRequired"] = {"KHR_draco_mesh_compression", "EXT_meshopt_compression"};
  }

  size_t add_bare_accessor(const char* type, int component_type, size_t count) {
    gltf["accessors"].push_back(
        {{"type", type}, {"componentType", component_type}, {"count", count}});
    return gltf["accessors"].size() - 1;
  }

  void compress_with_draco() {
    draco::TriangleSoupMeshBuilder builder;
    builder.Start(kTriangles);
    const int normals =
        builder.AddAttribute(draco::GeometryAttribute::NORMAL, 3, draco::DT_FLOAT32);
    const int positions =
        builder.AddAttribute(draco::GeometryAttribute::POSITION, 3, draco::DT_FLOAT32);
    for (uint32_t i = 0; i < kTriangles; ++i) {
      for (const int attribute : {positions, normals}) {
        builder.SetAttributeValuesForFace(attribute, draco::FaceIndex(i), &points[0],
                                          &points[i + 1], &points[i + 2]);
      }
    }
    draco::Encoder encoder;
    encoder.SetAttributeQuantization(draco::GeometryAttribute::POSITION, 14);
    encoder.SetAttributeQuantization(draco::GeometryAttribute::NORMAL, 10);
    draco::EncoderBuffer bytes;
    ASSERT_TRUE(encoder.EncodeMeshToBuffer(*builder.Finalize(), &bytes).ok());
    const size_t view = add_view(bytes_of(std::string_view(bytes.data(), bytes.size())));
    for (const char* name : {"POSITION", "NORMAL"})
      primitive()["attributes"][name] = add_bare_accessor("VEC3", 5126, points.size());
    primitive()["extensions"]["KHR_draco_mesh_compression"] = {
        {"bufferView", view}, {"attributes", {{"POSITION", positions}, {"NORMAL", normals}}}};
  }

  // The view is of buffer 1, which has no data.
  size_t add_meshopt(const char* type, int component_type, ByteView encoded, json extension) {
    json& view = gltf["bufferViews"][add_view(encoded)];
    extension.update(view);
    view = {{"buffer", 1},
            {"byteLength", extension["count"].get<int>() * extension["byteStride"].get<int>()}};
    if (extension["mode"] == "ATTRIBUTES") view["byteStride"] = extension["byteStride"];
    view["extensions"]["EXT_meshopt_compression"] = extension;
    const size_t accessor = add_bare_accessor(type, component_type, extension["count"]);
    gltf["accessors"][accessor]["bufferView"] = gltf["bufferViews"].size() - 1;
    return accessor;
  }

  size_t add_vertices(int component_type, ByteView filtered, const char* filter) {
    const size_t stride = filtered.size() / points.size();
    Bytes encoded(meshopt_encodeVertexBufferBound(points.size(), stride));
    encoded.resize(meshopt_encodeVertexBuffer(encoded.data(), encoded.size(), filtered.data(),
                                              points.size(), stride));
    return add_meshopt("VEC3", component_type, encoded,
                       {{"mode", "ATTRIBUTES"},
                        {"filter", filter},
                        {"count", points.size()},
                        {"byteStride", stride}});
  }

  void compress_with_meshopt(int normal_bytes) {
    Bytes filtered(12 * points.size());
    meshopt_encodeFilterExp(filtered.data(), points.size(), 12, 16, &points[0].x);
    primitive()["attributes"]["POSITION"] = add_vertices(5126, filtered, "EXPONENTIAL");
    std::vector<float> padded;
    for (const Vec3f point : points) padded.insert(padded.end(), {point.x, point.y, point.z, 0});
    filtered.resize(4 * points.size() * normal_bytes);
    meshopt_encodeFilterOct(filtered.data(), points.size(), size_t{4} * normal_bytes,
                            8 * normal_bytes, padded.data());
    const size_t normals = add_vertices(5118 + 2 * normal_bytes, filtered, "OCTAHEDRAL");
    gltf["accessors"][normals]["normalized"] = true;
    primitive()["attributes"]["NORMAL"] = normals;
    Bytes encoded(meshopt_encodeIndexBufferBound(corners.size(), points.size()));
    encoded.resize(
        meshopt_encodeIndexBuffer(encoded.data(), encoded.size(), corners.data(), corners.size()));
    primitive()["indices"] =
        add_meshopt("SCALAR", 5123, encoded,
                    {{"mode", "TRIANGLES"}, {"count", corners.size()}, {"byteStride", 2}});
    write();
    gltf["buffers"] = {{{"uri", "scene.bin"}, {"byteLength", buffer.size()}},
                       {{"byteLength", 9999}}};
  }

  void expect_the_fan(float normal_error) {
    import();
    const Mesh& mesh = sink->meshes.at(0).mesh;
    ASSERT_EQ(mesh.triangles.size(), kTriangles);
    double area = 0;
    for (const auto& [a, b, c] : mesh.triangles) {
      area +=
          cross(mesh.positions[b] - mesh.positions[a], mesh.positions[c] - mesh.positions[a]).z / 2;
    }
    EXPECT_NEAR(area, kTriangles * 0.32 * elementary::sin(0.15), 1e-3);
    for (size_t i = 0; i < mesh.positions.size(); ++i) {
      EXPECT_NEAR(length(mesh.positions[i]), 1, 1e-3);
      EXPECT_LT(length(mesh.normals.at(i) - mesh.positions[i]), normal_error);
    }
    memory = 300;
    expect_refusal("--memory");
  }

  // Any other exception, a failed assertion or a crash fails this.
  void expect_damage_to_be_survived() {
    const Bytes sound = buffer;
    Random random(1);
    int refusals = 0;
    for (int i = 0; i < 300; ++i) {
      buffer = sound;
      const size_t place = random.below(buffer.size());
      buffer[place] = static_cast<uint8_t>(random.bits());
      std::ofstream(folder / "scene.bin") << text_of(buffer);
      try {
        import();
      } catch (const BadInput&) {
        ++refusals;
      }
    }
    EXPECT_GT(refusals, 10);
  }

  std::vector<Vec3f> points;
  std::vector<uint32_t> corners;
};

TEST_F(GltfCompression, Draco) {
  compress_with_draco();
  expect_the_fan(0.005f);
}

TEST_F(GltfCompression, MeshoptWithNormalsInBytes) {
  compress_with_meshopt(1);
  expect_the_fan(0.02f);
}

TEST_F(GltfCompression, MeshoptWithNormalsInShorts) {
  compress_with_meshopt(2);
  expect_the_fan(0.0005f);
}

TEST_F(GltfCompression, DamagedDraco) {
  compress_with_draco();
  expect_damage_to_be_survived();
}

TEST_F(GltfCompression, DamagedMeshopt) {
  compress_with_meshopt(1);
  expect_damage_to_be_survived();
  gltf["bufferViews"][1]["extensions"]["EXT_meshopt_compression"]["byteStride"] = 6;
  expect_refusal("cannot have");
}

TEST_F(GltfCompression, DracosAttributesMayNotClaimMoreThanTheMemory) {
  constexpr uint32_t kPoints = 3000;
  draco::Mesh mesh;
  mesh.set_num_points(kPoints);
  for (uint32_t i = 0; i < kPoints; i += 3)
    mesh.AddFace({draco::PointIndex(i), draco::PointIndex(i + 1), draco::PointIndex(i + 2)});
  const auto add = [&](draco::GeometryAttribute::Type type, uint8_t components) {
    draco::GeometryAttribute attribute;
    attribute.Init(type, nullptr, components, draco::DT_INT32, false, 4 * components, 0);
    mesh.AddAttribute(attribute, true, kPoints);
  };
  add(draco::GeometryAttribute::POSITION, 3);
  for (int i = 0; i < 4; ++i) add(draco::GeometryAttribute::GENERIC, 100);
  for (const int method : {draco::MESH_SEQUENTIAL_ENCODING, draco::MESH_EDGEBREAKER_ENCODING}) {
    draco::Encoder encoder;
    encoder.SetEncodingMethod(method);
    draco::EncoderBuffer bytes;
    ASSERT_TRUE(encoder.EncodeMeshToBuffer(mesh, &bytes).ok());
    primitive()["attributes"] = {{"POSITION", add_bare_accessor("VEC3", 5126, kPoints)}};
    primitive()["extensions"]["KHR_draco_mesh_compression"] = {
        {"bufferView", add_view(bytes_of(std::string_view(bytes.data(), bytes.size())))},
        {"attributes", {{"POSITION", 0}}}};
    memory = 16 * kMegabyte;
    import();
    memory = 4 * kMegabyte;
    expect_refusal("--memory leaves");
  }
}

TEST_F(GltfCompression, ADracoHeaderMayNotClaimMoreThanTheMemory) {
  using namespace std::string_literals;
  compress_with_draco();
  const std::string many = "\x80\x80\x80\x04";  // 2^23
  const std::string edgebreaker = "DRACO\2\2\1\1\0\0\0"s + many + many + "\1" + many;
  const std::string sequential = "DRACO\2\2\1\0\0\0\0"s + many;
  for (const std::string& header : {edgebreaker, sequential}) {
    primitive()["extensions"]["KHR_draco_mesh_compression"]["bufferView"] =
        add_view(bytes_of(std::string_view(header + std::string(64, '\0'))));
    expect_refusal("--memory leaves");
  }
}

}  // namespace
}  // namespace ferry::testing
