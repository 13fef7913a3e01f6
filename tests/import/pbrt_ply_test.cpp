#include <zlib.h>

#include "base/error.h"
#include "import/pbrt_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class PbrtPly : public PbrtTest {
 protected:
  static constexpr std::string_view kVertices =
      "element vertex 13\nproperty float x\nproperty float y\nproperty float z\n";
  static constexpr std::string_view kFaces =
      "element face 1\nproperty list uchar int vertex_indices\n";

  static std::string positions() {
    std::string text;
    for (int i = 0; i < 13; ++i) text += fmt::format("{} {} 0.25\n", i, i * i);
    return text;
  }

  std::string error_of_ply(const std::string& header, const std::string& body) {
    write("a.ply", "ply\nformat ascii 1.0\n" + header + "end_header\n" + body);
    return error_of(R"(WorldBegin Shape "plymesh" "string filename" "a.ply")");
  }

  void write_gzipped(const std::string& name, std::string_view text) const {
    gzFile file = gzopen((folder / name).c_str(), "wb");
    gzfwrite(text.data(), 1, text.size(), file);
    ASSERT_EQ(gzclose(file), Z_OK);
  }

  void expect_the_warning() const {
    EXPECT_THAT(warnings, ElementsAre(HasSubstr("a.ply may be cut short")));
  }
};

TEST_F(PbrtPly, ATextFileThatMayBeCutWithinItsLastIndexIsReadWithAWarning) {
  const std::string header = fmt::format("{}{}", kVertices, kFaces);
  EXPECT_EQ(error_of_ply(header, positions() + "3 4 5 1"), "no error");
  expect_the_warning();
  // Of 13 vertices, no index starts with any of these but the first, whose line is ended.
  for (const char* last : {"1\n", "12", "2", "0"}) {
    EXPECT_EQ(error_of_ply(header, positions() + "3 4 5 " + last), "no error");
    EXPECT_THAT(warnings, IsEmpty());
  }
  EXPECT_EQ(error_of_ply(header + "property uchar red\n", positions() + "3 4 5 1 1"), "no error");
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(PbrtPly, ATextFileThatMayBeCutWithinItsLastCoordinateIsReadWithAWarning) {
  const std::string header = fmt::format("{}{}", kFaces, kVertices);
  std::string body = "3 4 5 12\n" + positions();
  EXPECT_EQ(error_of_ply(header, body), "no error");
  EXPECT_THAT(warnings, IsEmpty());
  for (int cut = 0; cut < 4; ++cut) {
    body.pop_back();
    EXPECT_EQ(error_of_ply(header, body), "no error");
    expect_the_warning();
  }
}

TEST_F(PbrtPly, EveryCutThatCanBeToldIsRefused) {
  const std::string header = fmt::format("{}{}", kVertices, kFaces);
  for (std::string body = positions() + "3 4 5 "; !body.empty(); body.pop_back())
    EXPECT_THAT(error_of_ply(header, body), HasSubstr("is cut short")) << body;

  // A normal that is no number would otherwise be replaced in silence.
  const std::string with_normals = fmt::format(
      "{}element vertex 3\nproperty float x\nproperty float y\nproperty float z\n"
      "property float nx\nproperty float ny\nproperty float nz\n",
      kFaces);
  const std::string body = "3 0 1 2\n0 0 0 0 0 1\n1 0 0 0 0 1\n0 1 0 0 0 ";
  for (const char* last : {"-", "-1e", "-1E+", "-1e-"})
    EXPECT_THAT(error_of_ply(with_normals, body + last), HasSubstr("is cut short")) << last;
  EXPECT_EQ(error_of_ply(with_normals, body + "nan"), "no error");
}

TEST_F(PbrtPly, EachFileInDoubtIsNamedThoughItIsGzipped) {
  const std::string text = fmt::format("ply\nformat ascii 1.0\n{}{}end_header\n{}{}3 4 5 1",
                                       kVertices, kFaces, positions(), std::string(1'000'000, ' '));
  write("a.ply", text);
  write_gzipped("b.ply.gz", text);
  write_gzipped("c.ply.gz", text + "\n");
  load_world(R"(Shape "plymesh" "string filename" "a.ply"
                Shape "plymesh" "string filename" "b.ply.gz"
                Shape "plymesh" "string filename" "c.ply.gz")");
  EXPECT_THAT(warnings,
              ElementsAre(HasSubstr("a.ply may be cut"), HasSubstr("b.ply.gz may be cut")));
}

}  // namespace
}  // namespace ferry::testing
