#include "base/system/file_versions.h"

#include <memory>
#include <mutex>

#include "base/error.h"

namespace ferry {
namespace {

using Clock = std::chrono::system_clock;

struct Watch {
  std::mutex mutex;
  FileVersions* by = nullptr;
};

Watch& the_watch() {
  static Watch watch;
  return watch;
}

void set_watcher(FileVersions* versions) {
  const std::lock_guard lock(the_watch().mutex);
  the_watch().by = versions;
}

// A time in the future is that of a file server whose clock is ahead, and tells nothing.
bool has_changed_since(const std::filesystem::path& path, Clock::time_point since) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return false;
  const Clock::time_point changed =
      Clock::from_time_t(status.st_ctim.tv_sec) + std::chrono::nanoseconds(status.st_ctim.tv_nsec);
  return changed > since && changed <= Clock::now();
}

// A backup's hard link, or a new mode, changes a file's status but not its folder's.
bool has_arrived_since(const std::filesystem::path& path, Clock::time_point since) {
  std::error_code ignored;
  return has_changed_since(path, since) &&
         has_changed_since(std::filesystem::canonical(path, ignored).parent_path(), since);
}

[[noreturn]] void refuse(const std::filesystem::path& path) {
  throw BadInput(
      "{}: has changed since the sequence began, so its later frames would not match the earlier "
      "ones; start it again",
      path.string());
}

}  // namespace

FileVersions::Version FileVersions::Version::of(const struct stat& status) {
  const auto seconds = static_cast<uint64_t>(status.st_mtim.tv_sec);
  return {static_cast<uint64_t>(status.st_size),
          (seconds * 1'000'000'000 + status.st_mtim.tv_nsec) % (uint64_t{1} << 52)};
}

void FileVersions::watch(const std::function<void()>& read) {
  const auto stop = [](FileVersions* /*versions*/) { set_watcher(nullptr); };
  std::unique_ptr<FileVersions, decltype(stop)> watching(this, stop);
  if (first_read_.empty()) began_ = Clock::now();
  set_watcher(this);
  read();
  watching.reset();
  for (const auto& [path, version] : newly_read_) {
    if (names_.contains(path.filename()) && has_arrived_since(path, began_)) refuse(path);
  }
  for (const auto& [path, version] : newly_read_) names_.insert(path.filename());
  first_read_.merge(newly_read_);
  for (const auto& [path, version] : first_read_) {
    struct stat status {};
    if (::stat(path.c_str(), &status) == 0 && Version::of(status) != version) refuse(path);
  }
}

void FileVersions::note(const std::filesystem::path& path, Version version) {
  const std::lock_guard lock(the_watch().mutex);
  FileVersions* versions = the_watch().by;
  if (versions != nullptr && !versions->first_read_.contains(path))
    versions->newly_read_.emplace(path, version);
}

}  // namespace ferry
