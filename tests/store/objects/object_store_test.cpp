#include <gmock/gmock.h>

#include <fstream>

#include "store/objects/open_store.h"
#include "store/objects/waiting_store.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

namespace fs = std::filesystem;
using Keys = std::vector<std::string>;

// On a folder, or on the store that FERRY_TEST_STORE names.
class AnyObjectStore : public WaitingStoreTest {
 protected:
  void SetUp() override {
    const char* given = std::getenv("FERRY_TEST_STORE");
    const char* test = ::testing::UnitTest::GetInstance()->current_test_info()->name();
    store = open_object_store(
        runtime, given != nullptr ? fmt::format("{}/{}", given, test) : folder.path().string());
  }

  Keys all_keys(const std::string& prefix, std::string after = "") {
    Keys keys;
    for (bool has_more = true; has_more;) {
      const Answer page = list(prefix, after);
      EXPECT_EQ(page.error, "");
      for (const auto& entry : page.entries) after = keys.emplace_back(entry.key);
      has_more = page.has_more;
    }
    return keys;
  }

  TemporaryFolder folder;
};
using FolderStore = AnyObjectStore;

TEST_F(AnyObjectStore, APutReplacesTheWhole) {
  ASSERT_EQ(put("key", "older and longer").error, "");
  ASSERT_EQ(put("key", "new").error, "");
  EXPECT_EQ(text("key"), "new");
}

TEST_F(AnyObjectStore, ObjectsOfAnySizeComeBack) {
  std::string large;
  while (large.size() < 20'000'000) large += std::to_string(large.size()) + '\0';
  for (const std::string& content : {std::string(), std::string("x"), large}) {
    ASSERT_EQ(put("a/b/c.d_e-f", content).error, "");
    EXPECT_TRUE(text("a/b/c.d_e-f") == content);
    EXPECT_EQ(list("").entries, (std::vector<ObjectStore::Entry>{{"a/b/c.d_e-f", content.size()}}));
  }
  EXPECT_TRUE(text("a/b/c.d_e-f", Range{3'000'001, 9'000'000}) ==
              large.substr(3'000'001, 9'000'000));
}

TEST_F(AnyObjectStore, ARangeComesWholeOrIsMissing) {
  ASSERT_EQ(put("digits", "0123456789").error, "");
  EXPECT_EQ(text("digits", Range{0, 10}), "0123456789");
  EXPECT_EQ(text("digits", Range{0, 1}), "0");
  EXPECT_EQ(text("digits", Range{7, 3}), "789");
  for (const Range range : {Range{7, 4}, Range{0, 11}, Range{10, 1}, Range{99, 5}}) {
    EXPECT_EQ(get("digits", range).status, Status::kMissing) << range.offset;
  }
}

TEST_F(AnyObjectStore, RemovingIsSafeToRepeat) {
  ASSERT_EQ(put("a/b", "x").error, "");
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_EQ(remove("a/b").error, "");
    EXPECT_EQ(get("a/b").status, Status::kMissing);
  }
  EXPECT_EQ(get("never/made").status, Status::kMissing);
  EXPECT_EQ(all_keys(""), Keys{});
}

TEST_F(AnyObjectStore, AListingHasThePrefixAtAnyDepth) {
  for (const char* key : {"b/2", "a/x/1", "a/1", "ab", "a/y/1"}) ASSERT_EQ(put(key, "x").error, "");
  EXPECT_EQ(all_keys(""), (Keys{"a/1", "a/x/1", "a/y/1", "ab", "b/2"}));
  EXPECT_EQ(all_keys("a"), (Keys{"a/1", "a/x/1", "a/y/1", "ab"}));
  EXPECT_EQ(all_keys("a/", "a/x/1"), Keys{"a/y/1"});
  EXPECT_EQ(all_keys("a/", "a/x/0"), (Keys{"a/x/1", "a/y/1"}));
  EXPECT_EQ(all_keys("c/"), Keys{});
}

TEST_F(AnyObjectStore, ALongListingComesInPages) {
  Keys keys;
  for (int number = 0; number < 1100; ++number) {
    store->put(keys.emplace_back(fmt::format("k/{}/{:04}", number / 400, number)), shared("x"),
               collect());
  }
  for (size_t count = 0; count < keys.size(); ++count) ASSERT_EQ(next_answer().error, "");
  EXPECT_TRUE(list("k/").has_more);
  EXPECT_EQ(all_keys("k/"), keys);
}

TEST_F(FolderStore, OneThatIsNotMountedIsNotEmpty) {
  store = open_object_store(runtime, folder / "share");
  for (const Answer& answer : {put("a/b", "x"), get("a/b"), list("a/"), remove("a/b")}) {
    EXPECT_EQ(answer.status, Status::kUnavailable);
    EXPECT_THAT(answer.error, ::testing::HasSubstr("mounted"));
  }
  EXPECT_FALSE(fs::exists(folder / "share"));
}

TEST_F(FolderStore, OnlyOldDraftsAreDeleted) {
  for (const char* name : {".old.1.draft", ".new.1.draft", ".other"})
    std::ofstream(folder / name) << 1;
  for (const char* name : {".old.1.draft", ".other"}) {
    fs::last_write_time(folder / name, fs::file_time_type::clock::now() - 25h);
  }
  EXPECT_EQ(all_keys(""), Keys{});
  EXPECT_FALSE(fs::exists(folder / ".old.1.draft"));
  EXPECT_TRUE(fs::exists(folder / ".new.1.draft"));
  EXPECT_TRUE(fs::exists(folder / ".other"));
}

TEST(StoreLocation, HasOneSpelling) {
  EXPECT_EQ(normal_store_location("s3://my.bucket/a/b/"), "s3://my.bucket/a/b");
  EXPECT_EQ(normal_store_location("s3://bucket/"), "s3://bucket");
  EXPECT_EQ(normal_store_location("/mnt//my share/./"), "/mnt/my share");
  EXPECT_EQ(normal_store_location("here"), (fs::current_path() / "here").string());
  for (const char* bad :
       {"", "s3://", "s3:/bucket", "gs://bucket", "s3://Bucket", "s3://bucket/../a",
        "s3://bucket/a?b", "s3://key:secret@bucket", "s3://bucket/a//b", "/mnt/caf\xe9"}) {
    EXPECT_THROW(normal_store_location(bad), BadInput) << bad;
  }
}

}  // namespace
}  // namespace ferry::testing
