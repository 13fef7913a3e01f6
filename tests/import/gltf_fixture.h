#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/system/file.h"
#include "import/gltf/gltf_importer.h"
#include "recording_sink.h"

namespace ferry::testing {

// Builds a small glTF file, which starts as one node that shows one triangle, and imports it.
class GltfFixture : public ::testing::Test {
 protected:
  using json = nlohmann::json;

  GltfFixture();

  // Each returns the index of what it added.
  size_t add_view(ByteView bytes);
  template <typename Component>
  size_t add_accessor(const std::string& type, const std::vector<Component>& components) {
    const int component_type = std::is_floating_point_v<Component> ? 5126
                               : sizeof(Component) == 4
                                   ? 5125
                                   : 5118 + 2 * sizeof(Component) + std::is_unsigned_v<Component>;
    return add_accessor(type, component_type, bytes_of(components), components.size());
  }
  // Of one row of texels.
  size_t add_texture(const std::vector<uint32_t>& texels);

  json& primitive() { return gltf["meshes"][0]["primitives"][0]; }
  // Writes scene.gltf, and scene.bin unless the buffer has a URI already.
  std::filesystem::path write();
  void import(const std::filesystem::path& path);
  void import() { import(write()); }
  void expect_refusal(const std::string& mention);

  TemporaryFolder folder;
  json gltf;
  Bytes buffer;
  ImportOptions options;
  uint64_t memory = 256 * kMegabyte;

  std::unique_ptr<RecordingSink> sink;
  ImportedShot imported;
  std::vector<std::string> warnings;
  std::string unsupported;

 private:
  size_t add_accessor(const std::string& type, int component_type, ByteView bytes,
                      size_t components);
};

MATCHER_P3(IsAt, x, y, z, "") {
  *result_listener << "at " << arg.x << ", " << arg.y << ", " << arg.z;
  return std::abs(arg.x - x) + std::abs(arg.y - y) + std::abs(arg.z - z) < 1e-6;
}

}  // namespace ferry::testing
