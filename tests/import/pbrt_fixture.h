#pragma once

#include <gmock/gmock.h>

#include "base/error.h"
#include "base/system/file.h"
#include "import/pbrt/pbrt_importer.h"
#include "import/recording_sink.h"

namespace ferry::testing {

// In the plane z = 0, facing +z.
inline const std::string kTriangle = R"(Shape "trianglemesh" "point3 P" [0 0 0 1 0 0 0 1 0] )";

class PbrtTest : public ::testing::Test {
 protected:
  void write(const std::filesystem::path& name, std::string_view content) const {
    std::filesystem::create_directories((folder / name).parent_path());
    File::create(folder / name).append(bytes_of(content));
  }

  // A gray PFM image, given by rows from the top.
  void write_image(const std::string& name, const std::vector<std::vector<float>>& rows) const {
    std::string file = fmt::format("Pf\n{} {}\n-1\n", rows[0].size(), rows.size());
    for (size_t y = rows.size(); y-- > 0;) file += text_of(bytes_of(rows[y]));
    write(name, file);
  }

  void load(const std::string& text) {
    write("scene.pbrt", text);
    sink = std::make_unique<RecordingSink>();
    Warnings heard;
    const ImportedShot imported = import_pbrt(folder / "scene.pbrt", *sink, heard);
    shot = imported.shot;
    has_camera = imported.has_camera;
    warnings = heard.messages();
    unsupported = heard.unsupported_counts();
  }
  void load_world(const std::string& text) { load(fmt::format("WorldBegin {}", text)); }

  std::string error_of(const std::string& text) {
    try {
      load(text);
    } catch (const BadInput& error) {
      return error.what();
    }
    return "no error";
  }

  const RecordingSink::PlacedMesh& only_mesh() const {
    EXPECT_EQ(sink->meshes.size(), 1);
    return sink->meshes.at(0);
  }

  template <typename Source>
  const Source& light(size_t index = 0) const {
    return std::get<Source>(shot.lights.at(index).source);
  }

  TemporaryFolder folder;
  std::unique_ptr<RecordingSink> sink;
  Shot shot;
  bool has_camera = false;
  std::vector<std::string> warnings;
  std::string unsupported;
};

inline auto is_at(double x, double y, double z) {
  return ::testing::ResultOf(
      [](Vec3d v) {
        return std::vector{v.x, v.y, v.z};
      },
      ::testing::Pointwise(::testing::DoubleNear(1e-5), std::vector{x, y, z}));
}

inline auto is_color(float r, float g, float b, float tolerance = 1e-5f) {
  return ::testing::ResultOf(
      [](Rgb c) {
        return std::vector{c.r, c.g, c.b};
      },
      ::testing::Pointwise(::testing::FloatNear(tolerance), std::vector{r, g, b}));
}

}  // namespace ferry::testing
