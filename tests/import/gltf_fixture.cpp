#include "gltf_fixture.h"

#include <fstream>

namespace ferry::testing {

GltfFixture::GltfFixture() {
  gltf = R"({"asset": {"version": "2.0"}, "nodes": [{"mesh": 0}]})"_json;
  const size_t positions = add_accessor<float>("VEC3", {0, 0, 0, 1, 0, 0, 0, 1, 0});
  primitive()["attributes"]["POSITION"] = positions;
}

size_t GltfFixture::add_view(ByteView bytes) {
  json& views = gltf["bufferViews"];
  views.push_back({{"buffer", 0}, {"byteOffset", buffer.size()}, {"byteLength", bytes.size()}});
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
  return views.size() - 1;
}

size_t GltfFixture::add_accessor(const std::string& type, int component_type, ByteView bytes,
                                 size_t components) {
  const size_t each = type == "SCALAR" ? 1 : type == "MAT4" ? 16 : type.back() - '0';
  const size_t view = add_view(bytes);
  gltf["accessors"].push_back({{"bufferView", view},
                               {"componentType", component_type},
                               {"type", type},
                               {"count", components / each}});
  return gltf["accessors"].size() - 1;
}

size_t GltfFixture::add_texture(const std::vector<uint32_t>& texels) {
  Bytes tga(18);
  tga[2] = 2;
  tga[12] = static_cast<uint8_t>(texels.size());
  tga[14] = 1;
  tga[16] = 32;
  const ByteView samples = bytes_of(texels);
  std::ranges::copy(samples, std::back_inserter(tga));
  const size_t view = add_view(tga);
  gltf["images"].push_back({{"bufferView", view}});
  const size_t image = gltf["images"].size() - 1;
  gltf["textures"].push_back({{"source", image}});
  return image;
}

std::filesystem::path GltfFixture::write() {
  json file = gltf;
  if (!file.contains("buffers")) {
    file["buffers"] = {{{"uri", "scene.bin"}, {"byteLength", buffer.size()}}};
    std::ofstream(folder / "scene.bin") << text_of(buffer);
  }
  std::ofstream(folder / "scene.gltf") << file;
  return folder / "scene.gltf";
}

void GltfFixture::import(const std::filesystem::path& path) {
  sink = std::make_unique<RecordingSink>();
  sink->memory = memory;
  Warnings collected;
  imported = import_gltf(path, *sink, collected, options);
  warnings = collected.messages();
  unsupported = collected.unsupported_counts();
}

void GltfFixture::expect_refusal(const std::string& mention) {
  using ::testing::HasSubstr;
  const auto message = ::testing::AllOf(HasSubstr("scene.gltf: "), HasSubstr(mention));
  EXPECT_THAT([&] { import(); }, ::testing::ThrowsMessage<BadInput>(message));
}

}  // namespace ferry::testing
