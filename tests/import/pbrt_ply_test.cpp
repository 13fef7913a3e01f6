#include "base/error.h"
#include "import/pbrt_fixture.h"

namespace ferry::testing {
namespace {

using PbrtPly = PbrtTest;

TEST_F(PbrtPly, ATextFileThatMayBeCutWithinItsLastNumberIsWarnedOf) {
  const std::string file =
      "ply\nformat ascii 1.0\nelement vertex 3\nproperty float x\nproperty float y\n"
      "property float z\nelement face 1\nproperty list uchar int vertex_indices\nend_header\n"
      "0 0 0\n1 0 0\n0 1 0\n3 0 1 2";
  const std::string shape = R"(Shape "plymesh" "string filename" "a.ply")";
  write("a.ply", file + "\n");
  load_world(shape);
  EXPECT_THAT(warnings, ::testing::IsEmpty());
  for (const char* end : {"", "."}) {
    write("a.ply", file + end);
    load_world(shape);
    EXPECT_THAT(warnings, ::testing::ElementsAre(::testing::HasSubstr("a.ply: its last line")));
  }
}

}  // namespace
}  // namespace ferry::testing
