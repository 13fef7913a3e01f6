#include "base/system/source_version.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/system/file.h"
#include "base/system/stamp.h"
#include "base/system/temporary_file.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

class SourceVersions : public testing::Test {
 protected:
  fs::path at(const char* name) const { return folder_.path() / name; }

  void save(const char* name, std::string_view text) const {
    fs::create_directories(at(name).parent_path());
    write_file_atomically(at(name), bytes_of(text));
  }
  void edit_keeping_size_and_time(const char* name) const {
    const auto time = fs::last_write_time(at(name));
    File file(at(name), ::open(at(name).c_str(), O_WRONLY | O_CLOEXEC));
    file.write_at(0, bytes_of("z"));
    fs::last_write_time(at(name), time);
  }
  void read(SourceVersion& version, std::initializer_list<const char*> names) const {
    version.watch([&] {
      for (const char* name : names) Stamp::of_file(at(name));
    });
  }
  void read(std::initializer_list<const char*> names) { read(version_, names); }

  const TemporaryDraft folder_;
  SourceVersion version_;
};

TEST_F(SourceVersions, OnlyAChangeToWhatWasReadEndsASequence) {
  save("first", "a");
  read({"first"});
  save("second", "b");
  save("second", "bb");
  fs::create_hard_link(at("first"), at("backup"));
  EXPECT_NO_THROW(read({"second"}));
  save("first", "a");
  fs::remove(at("second"));
  EXPECT_NO_THROW(read({"first"}));
  save("first", "b");
  EXPECT_THROW(read({}), BadInput);
}

TEST_F(SourceVersions, AFileOfAnySizeMayBeLinkedButNotEditedUnderItsOldTime) {
  for (const uint64_t size :
       {uint64_t{1}, uint64_t{1} << 20, SourceVersion::kMostBytesToDigest + 1}) {
    SourceVersion version;
    save("file", "a");
    fs::resize_file(at("file"), size);
    read(version, {"file"});
    fs::remove(at("backup"));
    fs::create_hard_link(at("file"), at("backup"));
    EXPECT_NO_THROW(read(version, {"file"})) << size;
    fs::permissions(at("file"), fs::perms::owner_all);
    EXPECT_NO_THROW(read(version, {})) << size;
    EXPECT_NO_THROW(read(version, {"file"})) << size;
    edit_keeping_size_and_time("file");
    EXPECT_THROW(read(version, {"file"}), BadInput) << size;
  }
}

TEST_F(SourceVersions, AMovedLinkIsSeenThoughEachFrameHasAFileOfItsOwn) {
  for (const char* name : {"v1/1", "v1/2", "v2/1", "v2/2"}) save(name, name);
  fs::last_write_time(at("v2/1"), fs::last_write_time(at("v1/1")));
  fs::create_directory_symlink("v1", at("latest"));
  read({"latest/1"});
  fs::remove(at("latest"));
  fs::create_directory_symlink("v2", at("latest"));
  EXPECT_THROW(read({"latest/2"}), BadInput);
}

TEST_F(SourceVersions, AFileThatWasLookedForMayNeitherComeNorGo) {
  save("found", "a");
  read({"hider", "found"});
  SourceVersion other = version_;
  fs::remove(at("found"));
  EXPECT_THROW(read(other, {"found"}), BadInput);
  save("hider", "a");
  EXPECT_THROW(read({}), BadInput);
}

TEST_F(SourceVersions, NorMayATile) {
  const auto list = [&](SourceVersion version) {
    version.watch([&] { FileVersions::note_family({at("wood."), ".png"}); });
    return version;
  };
  save("wood.1001.png", "a");
  version_ = list({});
  save("wood.7.png", "a");
  EXPECT_NO_THROW(list(version_));
  fs::remove(at("wood.1001.png"));
  EXPECT_THROW(list(version_), BadInput);
  EXPECT_NO_THROW(read({})) << "no later frame needs that set";
  save("wood.1002.png", "a");
  EXPECT_THROW(read({}), BadInput);
}

TEST_F(SourceVersions, ANameMayNotResolveElsewhere) {
  const auto resolve = [&](const char* name, const char* place) {
    version_.watch([&] { FileVersions::note_answer(name, place); });
  };
  resolve("asset:hat", "/v1/hat.usd");
  EXPECT_NO_THROW(resolve("asset:hat", "/v1/hat.usd"));
  EXPECT_NO_THROW(resolve("asset:coat", "/v2/coat.usd"));
  EXPECT_THROW(resolve("asset:hat", "/v2/hat.usd"), BadInput);
}

TEST_F(SourceVersions, AllOfItReachesAnotherProcess) {
  save("stage", "a");
  read({"stage", "missing"});
  version_.watch([&] { FileVersions::note_family({at("wood."), ".png"}); });
  version_.add_answer("asset:hat", "v1");
  const Bytes bytes = version_.encode();
  const auto check = [&] { SourceVersion::decode(bytes).add({}); };

  EXPECT_THROW(SourceVersion::decode(bytes).add_answer("asset:hat", "v2"), BadInput);
  for (const char* name : {"missing", "wood.1001.png", "stage"}) {
    save("stage", "a");
    EXPECT_NO_THROW(check());
    save(name, "b");
    EXPECT_THROW(check(), BadInput) << name;
    fs::remove(at(name));
  }
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(SourceVersion::decode(ByteView(bytes).first(size)), BadInput);
}

}  // namespace
}  // namespace ferry
