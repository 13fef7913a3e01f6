#include <fcntl.h>
#include <sys/file.h>

#include <condition_variable>
#include <set>

#include "client/outputs/doubted_keys.h"
#include "client/outputs/output_place.h"
#include "client/outputs/share_entries.h"
#include "protocol/outputs.h"
#include "store/objects/s3_files.h"

namespace ferry {
namespace {

constexpr int kTriesAtAChangingObject = 3;
constexpr const char* kScratchName = "ferry-frame";

// Returns nothing if another holds the folder's lock, or it is not this user's to open.
std::optional<File> lock_scratch(const std::filesystem::path& folder) {
  File lock(folder, ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (::flock(lock.descriptor(), LOCK_EX | LOCK_NB) != 0) return std::nullopt;
  return lock;
}

// A scratch folder that is not locked is a killed coordinator's.
void remove_dead_scratch() {
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(std::filesystem::temp_directory_path(), error)) {
    if (entry.path().filename().native().starts_with(fmt::format(".{}.", kScratchName)) &&
        lock_scratch(entry.path()))
      std::filesystem::remove_all(entry.path(), error);
  }
}

struct MadeFile {
  File file;  // It no longer has a name.
  std::string label;
};

MadeFile make_in_scratch(const OutputPlace::Replacement& replacement) {
  const Draft scratch(std::filesystem::temp_directory_path() / kScratchName);
  if (::mkdir(scratch.path().c_str(), S_IRWXU) != 0) fail_on_entry(scratch.path(), "create");
  const std::optional<File> lock = lock_scratch(scratch.path());
  std::string label = replacement.make(scratch.path() / "frame");
  return {File::open(scratch.path() / "frame"), std::move(label)};
}

// A frame is made in the system's temporary folder, and sent from there on the condition that the
// object is still the one that was judged. So a request that comes after a later file does nothing.
// This process's own uploads of one key also take turns, which needs no help from the server.
// Where the server ignores conditions, a late request is undone instead (doubted_keys.h).
class OutputBucket final : public OutputPlace {
 public:
  explicit OutputBucket(const std::string& location)
      : files_(location, open_s3_objects(location)) {}

  void inspect(const std::string& path) override {
    try {
      check_is_plain_path(path);
    } catch (const BadInput& error) {
      throw ForbiddenFile("{}", error.what());
    }
  }

  void read(const std::string& path, const std::function<void(const Found&)>& take) override {
    if (const std::optional<S3Files::Found> object = find(path)) take(view_of(path, *object));
  }

  void settle(const std::string& path) override { const UploadTurn turn(*this, path); }

  void put(const std::string& path, const Replacement& replacement) override {
    if (!has_swept_.test_and_set()) remove_dead_scratch();
    const auto made = std::make_shared<const MadeFile>(make_in_scratch(replacement));
    const UploadTurn turn(*this, path);
    doubted_.doubt(path, replacement.doubted_for);
    if (!upload(path, *made, replacement)) return;
    doubted_.keep(path, made->file.size(), [this, path, made, is_earlier = replacement.is_earlier] {
      put_back(path, *made, is_earlier);
    });
  }

 private:
  class UploadTurn {
   public:
    UploadTurn(OutputBucket& bucket, const std::string& key) : bucket_(bucket), key_(key) {
      std::unique_lock lock(bucket.mutex_);
      bucket.upload_ended_.wait(lock, [&] { return bucket.uploading_.insert(key).second; });
    }
    UploadTurn(const UploadTurn&) = delete;
    ~UploadTurn() {
      const std::lock_guard lock(bucket_.mutex_);
      bucket_.uploading_.erase(key_);
      bucket_.upload_ended_.notify_all();
    }

   private:
    OutputBucket& bucket_;
    const std::string& key_;
  };

  // Returns false if the replacement was not to go on.
  bool upload(const std::string& path, const MadeFile& made, const Replacement& replacement) {
    S3Files::Upload sent{made.file, made.label};
    for (int tries = 0; tries < kTriesAtAChangingObject; ++tries) {
      const std::optional<S3Files::Found> object = find(path);
      const Found found = object ? view_of(path, *object) : Found{};
      if (!replacement.may_go_on(object ? &found : nullptr)) return false;
      std::optional<std::string> tag;
      try {
        tag = files_.replace(path, object, sent);
      } catch (const Error&) {
        doubted_.doubt(path, kLifeOfARequest);
        throw;
      }
      if (!tag) continue;
      // The same bytes get the same tag, which would bar no request. In parts they get another.
      const bool bars_nothing = object && !tag->empty() && *tag == object->tag;
      if (!replacement.is_contested || !bars_nothing || sent.is_always_in_parts) return true;
      sent.is_always_in_parts = true;
    }
    throw Failure("{}: another writer keeps changing it", path);
  }

  // If the bucket does not answer, the next check tries again.
  void put_back(const std::string& path, const MadeFile& made,
                const std::function<bool(const Found&)>& is_earlier) try {
    const UploadTurn turn(*this, path);
    upload(path, made, {.may_go_on = [&](const Found* found) {
             return found != nullptr && is_earlier(*found);
           }});
  } catch (const std::exception&) {
    return;
  }

  std::optional<S3Files::Found> find(const std::string& path) {
    inspect(path);
    return files_.find(path);
  }

  Found view_of(const std::string& path, const S3Files::Found& object) const {
    if (!object.start) return {.label = object.label};
    const auto read_part = [this, &path, &object](uint64_t offset, std::span<uint8_t> into) {
      if (offset + into.size() > object.start->size()) return files_.read(path, offset, into);
      std::ranges::copy(std::span(*object.start).subspan(offset, into.size()), into.begin());
    };
    return {ReadableBytes{object.size, read_part}, object.label};
  }

  const S3Files files_;
  DoubtedKeys doubted_;
  std::atomic_flag has_swept_;
  std::mutex mutex_;
  std::condition_variable upload_ended_;
  std::set<std::string> uploading_;
};

}  // namespace

std::unique_ptr<OutputPlace> open_output_bucket(const std::string& location) {
  return std::make_unique<OutputBucket>(location);
}

}  // namespace ferry
