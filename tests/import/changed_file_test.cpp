#include <gtest/gtest.h>

#include <fstream>

#include "base/error.h"
#include "import/byte_source.h"
#include "import/input_stream.h"
#include "import/ply.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

namespace fs = std::filesystem;

// What is read is cached under the stamp that was taken before, so it must be of that very file.
class ChangedFile : public ::testing::Test {
 protected:
  ChangedFile() {
    write("one", 1);
    write("two", 2);
    point_at("one");
  }

  void write(const char* name, int z) const {
    std::ofstream(folder / name) << "ply\nformat ascii 1.0\nelement vertex 3\nproperty float x\n"
                                    "property float y\nproperty float z\nelement face 1\n"
                                    "property list uchar int vertex_indices\nend_header\n"
                                    "0 0 0\n1 0 0\n0 1 "
                                 << z << "\n3 0 1 2\n";
  }
  void point_at(const char* name) const {
    fs::remove(link);
    fs::create_symlink(name, link);
  }

  const TemporaryFolder folder;
  const fs::path link = folder / "current";
};

TEST_F(ChangedFile, ALinkThatMovesGivesNoBytesOfTheOtherFile) {
  const ByteSource source = ByteSource::of_file(link).slice(1, 8, "a part");
  const Stamp stamp = Stamp::of_file(link);
  point_at("two");
  EXPECT_THROW(source.read(0, 4), BadInput);
  EXPECT_THROW(read_ply(link, folder / "", stamp), BadInput);
  const ByteSource held = source.held_open();
  point_at("one");
  EXPECT_THROW(held.read(0, 4), BadInput);
  EXPECT_NO_THROW(source.read(0, 4));
  EXPECT_NO_THROW(read_ply(link, folder / "", stamp));
}

TEST_F(ChangedFile, AStreamWithNoStampStillSeesASave) {
  InputStream stream(link);
  write("one", 3);
  EXPECT_THROW(stream.peek(1), BadInput);
}

TEST_F(ChangedFile, AnEditOfAnOpenFileIsSeenThoughItKeepsTheSizeAndTime) {
  const ByteSource held = ByteSource::of_file(link).held_open();
  const auto written = fs::last_write_time(link);
  write("one", 3);
  fs::last_write_time(link, written);
  EXPECT_THROW(held.read(0, 4), BadInput);
}

}  // namespace
}  // namespace ferry::testing
