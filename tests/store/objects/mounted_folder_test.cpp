#include <gmock/gmock.h>

#include "protocol/stored/store_link.h"
#include "store/objects/folder_objects.h"
#include "store/objects/threaded_store.h"
#include "store/objects/waiting_store.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

namespace fs = std::filesystem;

// A share that is there whenever its marker is looked for, and away for every other call.
class Flapping final : public BlockingObjects {
 public:
  Flapping(const fs::path& share, const bool& flaps)
      : share_(share), flaps_(flaps), folder_(share) {}

  Answer put(const std::string& key, ByteView bytes, CallProgress& progress) override {
    return while_away(key, [&] { return folder_.put(key, bytes, progress); });
  }
  Answer get(const std::string& key, std::optional<Range> range, CallProgress& progress) override {
    return while_away(key, [&] { return folder_.get(key, range, progress); });
  }
  Answer list(const std::string& prefix, const std::string& after,
              CallProgress& progress) override {
    return while_away(prefix, [&] { return folder_.list(prefix, after, progress); });
  }
  Answer remove(const std::string& key, CallProgress& progress) override {
    return while_away(key, [&] { return folder_.remove(key, progress); });
  }

 private:
  Answer while_away(const std::string& key, const std::function<Answer()>& call) const {
    if (!flaps_ || key.ends_with("marker")) return call();
    const fs::path away = share_.parent_path() / "away";
    fs::rename(share_, away);
    fs::create_directory(share_);
    Answer answer = call();
    fs::remove_all(share_);
    fs::rename(away, share_);
    return answer;
  }

  const fs::path share_;
  const bool& flaps_;
  FolderObjects folder_;
};

using MountedFolder = WaitingStoreTest;

TEST_F(MountedFolder, NoCallCountsThatMetTheBareMountPoint) {
  const TemporaryFolder folder;
  fs::create_directory(folder / "share");
  bool flaps = false;
  auto link = std::make_unique<StoreLink>(runtime, [&](const std::string& location) {
    return std::make_unique<ThreadedStore>(runtime, std::make_unique<Flapping>(location, flaps));
  });
  link->open(folder / "share");
  store = std::move(link);
  const StoreKeys keys(1);
  for (const std::string& key : {keys.marker(), keys.pins() + "old"})
    ASSERT_EQ(put(key, "x").error, "");

  flaps = true;
  for (const Answer& answer : {put(keys.pins() + "new", "x"), list(keys.pins()),
                               remove(keys.pins() + "old"), get(keys.pins() + "old")})
    EXPECT_THAT(answer.error, ::testing::HasSubstr("not mounted"));
}

TEST_F(MountedFolder, AListingThatIsMissingIsAFailure) {
  struct Unlistable final : BlockingObjects {
    Answer put(const std::string&, ByteView, CallProgress&) override { return {}; }
    Answer get(const std::string&, std::optional<Range>, CallProgress&) override { return {}; }
    Answer list(const std::string&, const std::string&, CallProgress&) override {
      return {Status::kMissing, "404"};
    }
    Answer remove(const std::string&, CallProgress&) override { return {}; }
  };
  auto link = std::make_unique<StoreLink>(runtime, [&](const std::string&) {
    return std::make_unique<ThreadedStore>(runtime, std::make_unique<Unlistable>());
  });
  link->open("s3://bucket");
  store = std::move(link);
  EXPECT_EQ(list("backups/").status, Status::kRefused);
}

}  // namespace
}  // namespace ferry::testing
