#include "store/local_disk.h"

#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/sampling/random.h"
#include "base/units.h"
#include "support/noise.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

long cached_pages(const std::filesystem::path& path) {
  const File file = File::open(path);
  void* const mapping = mmap(nullptr, file.size(), PROT_READ, MAP_SHARED, file.descriptor(), 0);
  Bytes pages(file.size() / 4096 + 1);
  EXPECT_EQ(mincore(mapping, file.size(), pages.data()), 0);
  munmap(mapping, file.size());
  return std::ranges::count_if(pages, [](uint8_t page) { return (page & 1) != 0; });
}

class LocalDiskTest : public ::testing::Test {
 protected:
  TemporaryFolder folder;
  const std::filesystem::path root = folder / "new/root";
  LocalDisk disk{root};
};

TEST_F(LocalDiskTest, WritesCommitsListsReadsAndRemoves) {
  const Bytes content = noise(3 * kMegabyte + 5);
  disk.write_at("in/x", 100, ByteView(content).subspan(100));
  disk.write_at("in/x", 0, ByteView(content).first(100));
  disk.commit("in/x", "out/b");
  disk.write_at("out/a", 0, {});
  EXPECT_TRUE(disk.list("in").empty());
  EXPECT_TRUE(disk.list("absent").empty());
  const std::vector<Disk::Entry> entries = disk.list("out");
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[1].name, "b");
  EXPECT_EQ(entries[1].bytes, content.size());

  Bytes read(content.size());
  disk.read_at("out/b", 0, read);
  EXPECT_TRUE(read == content);
  EXPECT_THROW(disk.read_at("out/b", 1, read), BadInput);
  disk.remove("out/b");
  disk.remove("out/b");
  EXPECT_THROW(disk.read_at("out/b", 0, read), BadInput);
}

TEST_F(LocalDiskTest, ReadsABigRangeAtAnyAlignmentAndTouchesNothingElse) {
  const Bytes content = noise(300'000);
  disk.write_at("in/x", 0, content);
  for (const size_t offset : {0, 1, 4095, 4096, 100'001}) {
    for (const size_t margin : {0, 1, 2048, 4095}) {
      const ByteView wanted = ByteView(content).subspan(offset);
      Bytes expected(wanted.size() + 2 * margin);
      Bytes read = expected;
      std::ranges::copy(wanted, &expected[margin]);
      disk.read_at("in/x", offset, std::span(read).subspan(margin, wanted.size()));
      EXPECT_TRUE(read == expected) << offset << " " << margin;
    }
  }
}

TEST_F(LocalDiskTest, ReadsScatteredPiecesTogetherAndLeavesThoseThatAreNotThere) {
  const std::array contents = {noise(1'000'003), noise(5000)};
  for (size_t file = 0; file < 2; ++file)
    disk.write_at(fmt::format("in/{}", file), 0, contents[file]);
  Random random(1);
  std::vector<Bytes> buffers(300);
  std::vector<Disk::Piece> pieces;
  for (Bytes& buffer : buffers) {
    const uint32_t file = random.below(3);
    buffer.resize(1 + random.below(4400));
    pieces.push_back(
        {fmt::format("in/{}", file), random.below(file == 0 ? 1'010'000 : 6000), buffer});
  }
  disk.try_reading(pieces);
  if (std::ranges::none_of(pieces, &Disk::Piece::was_read))
    GTEST_SKIP() << root << " cannot be read directly";
  for (const Disk::Piece& piece : pieces) {
    const ByteView content = piece.name == "in/2" ? ByteView{} : contents[piece.name == "in/1"];
    ASSERT_EQ(piece.was_read, piece.offset + piece.into.size() <= content.size());
    ASSERT_TRUE(!piece.was_read ||
                std::ranges::equal(piece.into, content.subspan(piece.offset, piece.into.size())));
  }
}

TEST_F(LocalDiskTest, LeavesNothingInThePageCache) {
  struct statfs system {};
  ASSERT_EQ(statfs(root.c_str(), &system), 0);
  if (system.f_type == TMPFS_MAGIC) GTEST_SKIP() << root << " is in memory";
  Bytes content = noise(4 * kMegabyte);
  disk.write_at("in/x", 0, content);
  EXPECT_EQ(cached_pages(root / "in/x"), 0);
  disk.write_at("in/x", content.size(), noise(10'000));
  disk.commit("in/x", "out/x");
  EXPECT_EQ(cached_pages(root / "out/x"), 0);
  for (const size_t size : {size_t{5000}, content.size()}) {
    disk.read_at("out/x", 0, std::span(content).first(size));
    EXPECT_EQ(cached_pages(root / "out/x"), 0);
  }
  read_file(root / "out/x");
  EXPECT_GT(cached_pages(root / "out/x"), 0);
}

TEST_F(LocalDiskTest, DoesNotTakeLackOfDescriptorsForAMissingFile) {
  disk.write_at("in/x", 0, noise(1));
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  EXPECT_THROW(disk.read_at("in/x", 0, {}), Failure);
  EXPECT_THROW(disk.list("in"), Failure);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
}

TEST_F(LocalDiskTest, AFullDiskAndASyncThatFailsAreFailures) {
  disk.write_at("in/x", 0, {});
  std::filesystem::create_symlink("/dev/full", root / "in/full");
  EXPECT_THROW(disk.write_at("in/full", 0, noise(1)), Failure);
  EXPECT_THROW(disk.commit("in/full", "out/x"), Failure);
  EXPECT_TRUE(disk.list("out").empty());
}

TEST_F(LocalDiskTest, HasItsFolderToItselfAndKnowsWhoSharesItsVolume) {
  EXPECT_THROW(LocalDisk{root}, Failure);
  EXPECT_EQ(LocalDisk(folder / "other").space().volume, disk.space().volume);
  EXPECT_GT(LocalDisk(folder / "other").space().free_bytes, 0);
}

// Opening a named pipe blocks until its other end is opened, which stands in for a hung disk.
TEST(LocalDisk, OneThatWasMovedNeitherWritesNorDeletesAtItsOldPath) {
  const TemporaryFolder folder;
  LocalDisk moved(folder / "disk");
  std::filesystem::rename(folder / "disk", folder / "elsewhere");
  EXPECT_THROW(moved.write_at("blobs/a", 0, noise(3)), Failure);
  LocalDisk successor(folder / "disk");
  successor.write_at("blobs/a", 0, noise(3));
  EXPECT_THROW(moved.commit("blobs/a", "blobs/b"), Failure);
  moved.remove("blobs/a");
  EXPECT_EQ(successor.list("blobs").size(), 1);
}

TEST(LocalDisk, TimesACallThatHangsWhileOthersGoThrough) {
  using namespace std::chrono_literals;
  const TemporaryFolder folder;
  LocalDisk disk(folder.path());
  disk.write_at("blobs/plain", 0, Bytes(10));
  ASSERT_EQ(mkfifo((folder.path() / "blobs/stuck").c_str(), 0600), 0);
  EXPECT_EQ(disk.longest_wait(), 0us);

  Bytes byte(1);
  std::thread reader([&] { EXPECT_THROW(disk.read_at("blobs/stuck", 0, byte), Error); });
  for (int i = 0; i < 10'000 && disk.longest_wait() < 50ms; ++i) std::this_thread::sleep_for(5ms);
  disk.write_at("blobs/plain", 0, Bytes(10));
  EXPECT_GE(disk.longest_wait(), 50ms);

  const std::ofstream other_end(folder.path() / "blobs/stuck");
  reader.join();
  EXPECT_EQ(disk.longest_wait(), 0us);
}

}  // namespace
}  // namespace ferry::testing
