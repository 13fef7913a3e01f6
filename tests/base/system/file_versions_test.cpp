#include "base/system/file_versions.h"

#include <gtest/gtest.h>

#include "base/system/file.h"
#include "base/system/stamp.h"
#include "base/system/temporary_file.h"

namespace ferry {
namespace {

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
