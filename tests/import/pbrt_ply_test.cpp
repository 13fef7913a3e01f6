#include "base/error.h"
#include "import/pbrt_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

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
};

TEST_F(PbrtPly, ATextFileThatMayBeCutWithinItsLastIndexIsRefused) {
  const std::string header = fmt::format("{}{}", kVertices, kFaces);
  EXPECT_THAT(error_of_ply(header, positions() + "3 4 5 1"),
              AllOf(HasSubstr("a.ply:23"), HasSubstr("may be cut short")));
  // Of 13 vertices, no index starts with any of these but the first, whose line is ended.
  for (const char* last : {"1\n", "12", "2", "0"}) {
    EXPECT_EQ(error_of_ply(header, positions() + "3 4 5 " + last), "no error");
    EXPECT_THAT(warnings, ::testing::IsEmpty());
  }
  EXPECT_EQ(error_of_ply(header + "property uchar red\n", positions() + "3 4 5 1 25"), "no error");
}

TEST_F(PbrtPly, ATextFileThatMayBeCutWithinItsLastCoordinateIsRefused) {
  const std::string header = fmt::format("{}{}", kFaces, kVertices);
  std::string body = "3 4 5 12\n" + positions();
  EXPECT_EQ(error_of_ply(header, body), "no error");
  for (int cut = 0; cut < 4; ++cut) {
    body.pop_back();
    EXPECT_THAT(error_of_ply(header, body), HasSubstr("may be cut short"));
  }
}

}  // namespace
}  // namespace ferry::testing
