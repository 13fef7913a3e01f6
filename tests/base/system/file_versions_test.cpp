#include "base/system/file_versions.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/system/file.h"
#include "base/system/stamp.h"
#include "base/system/temporary_file.h"

namespace ferry {
namespace {

TEST(FileVersions, OnlyAChangeToWhatWasReadEndsASequence) {
  const TemporaryDraft folder;
  const std::filesystem::path first = folder.path() / "first";
  const std::filesystem::path second = folder.path() / "second";
  FileVersions versions;
  write_file_atomically(first, bytes_of("a"));
  versions.watch([&] { Stamp::of_file(first); });

  write_file_atomically(second, bytes_of("b"));
  Stamp::of_file(second);
  write_file_atomically(second, bytes_of("bb"));
  std::filesystem::create_hard_link(first, folder.path() / "backup");
  EXPECT_NO_THROW(versions.watch([&] { Stamp::of_file(second); }));
  std::filesystem::remove(second);
  EXPECT_NO_THROW(versions.watch([] {}));

  write_file_atomically(first, bytes_of("aa"));
  EXPECT_THROW(versions.watch([] {}), BadInput);
}

TEST(FileVersions, SoDoesANameThatResolvesElsewhere) {
  FileVersions versions;
  const auto resolve = [&](const char* name, const char* place) {
    versions.watch([&] { FileVersions::note_resolution(name, place); });
  };
  resolve("asset:hat", "/v1/hat.usd");
  EXPECT_NO_THROW(resolve("asset:hat", "/v1/hat.usd"));
  EXPECT_NO_THROW(resolve("asset:coat", "/v2/coat.usd"));
  EXPECT_THROW(resolve("asset:hat", "/v2/hat.usd"), BadInput);
}

TEST(FileVersions, SoDoesANewFileThatMayHideOneThatWasRead) {
  const TemporaryDraft folder;
  const auto save = [&](const char* place) {
    std::filesystem::create_directory(folder.path() / place);
    std::filesystem::path path = folder.path() / place / "tree.usd";
    write_file_atomically(path, bytes_of("a"));
    Stamp::of_file(path);  // It waits for the file system's clock to tick.
    return path;
  };
  const std::filesystem::path first = save("first");
  const std::filesystem::path second = save("second");
  const std::filesystem::path third = save("third");
  FileVersions versions;
  versions.watch([&] { Stamp::of_file(first); });
  EXPECT_NO_THROW(versions.watch([&] { Stamp::of_file(second); }));

  // The file system's clock may be several ticks behind.
  const auto began = std::filesystem::file_time_type::clock::now();
  while (std::filesystem::last_write_time(save("unread")) <= began) continue;
  std::filesystem::create_hard_link(third, folder.path() / "backup");
  EXPECT_NO_THROW(versions.watch([&] { Stamp::of_file(third); }));

  const std::filesystem::path own = save("own");
  EXPECT_THROW(versions.watch([&] { Stamp::of_file(own); }), BadInput);
}

TEST(FileVersions, OnlyTheSourcesOwnFilesPutItOutOfDate) {
  const TemporaryDraft folder;
  const auto save = [&](const char* name) {
    write_file_atomically(folder.path() / name, bytes_of("a"));
    Stamp::of_file(folder.path() / name);  // It waits for the file system's clock to tick.
  };
  const auto read = [&] {
    FileVersions versions;
    versions.record([&] {
      for (const char* name : {"stage", "missing"}) Stamp::of_file(folder.path() / name);
      FileVersions::note_family({folder.path() / "wood.", ".png"});
      const FileVersions::Aside aside;
      Stamp::of_file(folder.path() / "sky");
    });
    return versions;
  };
  save("stage");
  const FileVersions first = read();
  for (const char* name : {"sky", "shot.json", "wood.old.png", "wood.png", "wood.1001.png~"})
    save(name);
  EXPECT_FALSE(first.is_out_of_date());

  for (const char* name : {"stage", "missing", "wood.1001.png", "wood.u2_v1.png"}) {
    const FileVersions versions = read();
    FileVersions heir;
    heir.record([] {});
    heir.heed_files_of(versions);
    EXPECT_FALSE(versions.is_out_of_date() || heir.is_out_of_date()) << name;
    save(name);
    EXPECT_TRUE(versions.is_out_of_date() && heir.is_out_of_date()) << name;
  }
}

}  // namespace
}  // namespace ferry
