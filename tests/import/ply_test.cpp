#include "import/ply.h"

#include <gmock/gmock.h>

#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

const std::string kPositions = "property float x\nproperty float y\nproperty float z\n";
const std::string kCorners = "property list uchar int vertex_indices\n";

std::string text_file(const std::string& vertices, const std::string& faces,
                      const std::string& data) {
  return "ply\nformat ascii 1.0\nelement vertex " + vertices + "\n" + kPositions + "element face " +
         faces + "\n" + kCorners + "end_header\n" + data;
}

// One quad, with faces before vertices, odd types, and things to skip.
std::string binary_file(bool big_endian) {
  std::string file = fmt::format(
      "ply\r\nformat binary_{}_endian 1.0\r\ncomment a quad\r\n"
      "element edge 1\r\nproperty list int8 double weights\r\n"
      "element face 1\r\nproperty uchar flags\r\nproperty list ushort uint vertex_index\r\n"
      "element vertex 4\r\nproperty short y\r\nproperty double x\r\nproperty uchar red\r\n"
      "property char z\r\nproperty float s\r\nproperty float t\r\nend_header\r\n",
      big_endian ? "big" : "little");
  const auto put = [&](auto... values) {
    const auto put_one = [&](auto value) {
      auto bytes = std::bit_cast<std::array<char, sizeof value>>(value);
      if (big_endian) std::ranges::reverse(bytes);
      file.append(bytes.data(), bytes.size());
    };
    (put_one(values), ...);
  };
  put(int8_t{2}, 0.5, 0.25, uint8_t{9}, uint16_t{4}, 3u, 2u, 1u, 0u);
  for (int i = 0; i < 4; ++i) {
    put(static_cast<int16_t>(-300 * i), 0.5 * i, uint8_t{255}, int8_t{-1}, 0.25f, 0.75f);
  }
  return file;
}

class Ply : public ::testing::Test {
 protected:
  Mesh read(std::string_view content) {
    File::create(folder_ / "a.ply").append(bytes_of(content));
    return read_ply(folder_ / "a.ply", folder_.path()).run(0);
  }

  std::string error_of(std::string_view content) {
    try {
      read(content);
    } catch (const BadInput& error) {
      return error.what();
    }
    return "no error";
  }

 private:
  TemporaryFolder folder_;
};

TEST_F(Ply, ReadsBothByteOrdersAndAnyTypes) {
  for (const bool big_endian : {false, true}) {
    const Mesh mesh = read(binary_file(big_endian));
    EXPECT_THAT(mesh.triangles, ElementsAre(IndexedTriangle{3, 2, 1}, IndexedTriangle{3, 1, 0}));
    EXPECT_EQ(mesh.positions.at(3), (Vec3f{1.5f, -900, -1}));
    EXPECT_EQ(mesh.uvs.at(3), (Vec2f{0.25f, 0.75f}));
    EXPECT_TRUE(mesh.normals.empty());
  }
}

TEST_F(Ply, AConcavePolygonKeepsItsShape) {
  const Mesh mesh =
      read(text_file("6", "1", "2 0 0\n2 1 0\n1 1 0\n+1 2 0\n0 2e0 0\n0 0 1e-60\n6 1 2 3 4 5 0"));
  float area = 0;
  for (const auto& [a, b, c] : mesh.triangles) {
    const std::vector<Vec3f>& p = mesh.positions;
    area += std::abs(cross(p[b] - p[a], p[c] - p[a]).z) / 2;
  }
  EXPECT_EQ(area, 3);
}

TEST_F(Ply, AConcaveQuadKeepsItsShapeWhereverItsDentIsAndWhateverComesFirst) {
  const std::string vertices = "-3 -3 0\n0 2 0\n3 -3 0\n0 3 0\n";
  constexpr int kFaces = 10000;  // More than are cut at once.
  std::string faces;
  for (int i = 0; i < kFaces; ++i)
    faces += fmt::format("4 {} {} {} {}\n", i % 4, (i + 1) % 4, (i + 2) % 4, (i + 3) % 4);
  const std::string faces_first =
      fmt::format("ply\nformat ascii 1.0\nelement face {}\n{}element vertex 4\n{}end_header\n{}{}",
                  kFaces, kCorners, kPositions, faces, vertices);
  for (const std::string& file :
       {text_file("4", std::to_string(kFaces), vertices + faces), faces_first}) {
    const Mesh mesh = read(file);
    const std::vector<Vec3f>& p = mesh.positions;
    double area = 0;
    for (const auto& [a, b, c] : mesh.triangles)
      area += std::abs(cross(p[b] - p[a], p[c] - p[a]).z) / 2;
    EXPECT_EQ(area, 3 * kFaces);
  }
}

TEST_F(Ply, FacesThatItsHeaderDoesNotCountAreAnError) {
  const std::string data = "0 0 0\n1 0 0\n0 1 0\n3 0 1 2\n3 2 1 0\n";
  EXPECT_THAT(error_of(text_file("3", "0", data)), HasSubstr("no faces"));
  EXPECT_THAT(error_of(text_file("3", "1", data)), HasSubstr("more data"));
  EXPECT_THAT(error_of(binary_file(false) + "\x09\x04\x01\x01\x01"), HasSubstr("more data"));
  EXPECT_EQ(error_of(binary_file(false) + "\r\n"), "no error");
}

TEST_F(Ply, EveryCutIsAnError) {
  const std::string whole = binary_file(false);
  for (size_t length = 3; length < whole.size(); ++length) {
    ASSERT_THAT(error_of(whole.substr(0, length)),
                AllOf(HasSubstr("a.ply:"), HasSubstr("cut short")));
  }
}

TEST_F(Ply, SaysWhereItIsWrong) {
  const std::string vertices = "0 0 0\n1 0 0\n0 1 0\n";
  EXPECT_THAT(error_of(text_file("3", "1", vertices + "3 0 1 3\n")),
              HasSubstr("a.ply:13: face 0 of 1: vertex index 3 is out of range"));
  EXPECT_THAT(error_of(text_file("3", "1", vertices + "3 0 1 -1\n")), HasSubstr("index -1"));
  EXPECT_THAT(error_of(text_file("3", "1", vertices + "2 0 1\n")), HasSubstr("only 2 corners"));
  EXPECT_THAT(error_of(text_file("3", "1", "0 0 0\n1 nan 0\n")),
              HasSubstr("a.ply:11: vertex 1 of 3: y is not a finite number"));
  EXPECT_THAT(error_of(text_file("4000000000", "1", vertices)), HasSubstr("cut short"));
  EXPECT_THAT(error_of(text_file("3", "-1", vertices)), HasSubstr("a.ply:7: a count"));
  EXPECT_THAT(error_of("solid cube"), HasSubstr("not a PLY file"));
}

}  // namespace
}  // namespace ferry::testing
