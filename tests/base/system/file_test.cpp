#include "base/system/file.h"

#include <gmock/gmock.h>

#include <climits>

#include "base/error.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

auto count_files(const TemporaryFolder& folder) {
  return std::distance(std::filesystem::directory_iterator(folder.path()), {});
}

TEST(File, ReadsBackWhatWasWritten) {
  const TemporaryFolder folder;
  File file = File::create(folder / "a");
  file.append(bytes_of("har"));
  File moved = std::move(file);
  moved.append(bytes_of("bour"));
  moved.write_at(0, bytes_of("H"));
  EXPECT_EQ(text_of(read_file(folder / "a")), "Harbour");
  Bytes middle(3);
  moved.read_at(2, middle);
  EXPECT_EQ(text_of(middle), "rbo");
}

TEST(File, ErrorsNameTheFileAndSayWhoseFaultItIs) {
  const TemporaryFolder folder;
  EXPECT_THAT([&] { read_file(folder / "absent"); }, ThrowsMessage<BadInput>(HasSubstr("absent")));
  EXPECT_THAT([&] { read_file(folder.path()); }, ThrowsMessage<BadInput>(HasSubstr("folder")));
  write_file_atomically(folder / "short", bytes_of("abc"));
  Bytes four(4);
  EXPECT_THAT([&] { File::open(folder / "short").read_at(0, four); },
              ThrowsMessage<BadInput>(AllOf(HasSubstr("short:"), HasSubstr("byte 3"))));
  EXPECT_THAT([&] { File::create("/dev/full").append(four); },
              ThrowsMessage<Failure>(AllOf(HasSubstr("/dev/full"), HasSubstr("No space"))));
}

TEST(AtomicFile, ReplacesTheOldFileOnlyWhenCommitted) {
  const TemporaryFolder folder;
  write_file_atomically(folder / "image", bytes_of("old"));
  for (const bool commit : {false, true}) {
    {
      AtomicFile file(folder / "image");
      file.draft().append(bytes_of("new"));
      EXPECT_EQ(text_of(read_file(folder / "image")), "old");
      if (commit) file.commit();
    }
    EXPECT_EQ(text_of(read_file(folder / "image")), commit ? "new" : "old");
    EXPECT_EQ(count_files(folder), 1);
  }
}

TEST(AtomicFile, TakesTheLongestNameThatAFileMayHave) {
  const TemporaryFolder folder;
  const std::filesystem::path path = folder.path() / std::string(NAME_MAX, 'x');
  write_file_atomically(path, bytes_of("new"));
  EXPECT_EQ(text_of(read_file(path)), "new");
  EXPECT_EQ(count_files(folder), 1);
}

TEST(AtomicFile, LeavesNothingWhenItCannotTakeItsName) {
  const TemporaryFolder folder;
  std::filesystem::create_directories(folder / "taken" / "inside");
  EXPECT_THROW(write_file_atomically(folder / "taken", bytes_of("new")), Error);
  EXPECT_EQ(count_files(folder), 1);
}

}  // namespace
}  // namespace ferry::testing
