#include "base/system/file_versions.h"

#include <fcntl.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "base/system/file.h"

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

thread_local int open_asides = 0;

// Calls `note` with the FileVersions that is recording, if there is one.
void tell_watcher(const std::function<void(FileVersions&)>& note) {
  const std::lock_guard lock(the_watch().mutex);
  if (the_watch().by != nullptr && open_asides == 0) note(*the_watch().by);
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

bool was_saved_after(const struct stat& status, double unix_seconds) {
  const Clock::time_point saved =
      Clock::from_time_t(status.st_mtim.tv_sec) + std::chrono::nanoseconds(status.st_mtim.tv_nsec);
  return std::chrono::duration<double>(saved.time_since_epoch()).count() > unix_seconds &&
         saved <= Clock::now();
}

// A backup's hard link, or a new mode, changes a file's status but not its folder's.
bool has_arrived_since(const std::filesystem::path& path, Clock::time_point since) {
  std::error_code ignored;
  return has_changed_since(path, since) &&
         has_changed_since(std::filesystem::canonical(path, ignored).parent_path(), since);
}

// Returns nothing if the file cannot be opened. NFS may answer `stat` from its cache for a minute
// after an edit, but asks its server at `open`.
std::optional<FileVersions::Version> present_version(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  const File file(path, descriptor);
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return std::nullopt;
  return FileVersions::Version::of(status);
}

std::set<std::string> names_in_folder(const std::filesystem::path& folder) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder / ".", error), end; entry != end;
       entry.increment(error))
    names.insert(entry->path().filename());
  return names;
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

FileVersions::Aside::Aside() { ++open_asides; }
FileVersions::Aside::~Aside() { --open_asides; }

void FileVersions::record(const std::function<void()>& read) {
  const auto stop = [](FileVersions* versions) {
    set_watcher(nullptr);
    versions->families_ = with_present_members(std::move(versions->families_));
  };
  const std::unique_ptr<FileVersions, decltype(stop)> recording(this, stop);
  if (first_read_.empty()) began_ = Clock::now();
  set_watcher(this);
  read();
}

void FileVersions::watch(const std::function<void()>& read) {
  record(read);
  if (!republished_.empty()) refuse(republished_);
  for (const auto& [path, version] : newly_read_) {
    if (names_.contains(path.filename()) && has_arrived_since(path, began_)) refuse(path);
  }
  for (const auto& [path, version] : newly_read_) names_.insert(path.filename());
  first_read_.merge(newly_read_);
  for (const auto& [path, version] : first_read_) {
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0) continue;
    if (Version::of(status) != version || was_saved_after(status, saved_before_)) refuse(path);
  }
}

// The time of a file's status also shows an edit that has kept its size and its modification time.
bool FileVersions::is_out_of_date() const {
  const auto is_changed = [&](const std::filesystem::path& path) {
    return has_changed_since(path, began_);
  };
  const auto differs = [&](const auto& file) {
    return present_version(file.first) != file.second || is_changed(file.first);
  };
  const auto has_appeared = [](const auto& path) { return present_version(path).has_value(); };
  const auto has_changed_member = [&](const auto& family) {
    return std::ranges::any_of(family.second, is_changed);
  };
  return std::ranges::any_of(first_read_, differs) || std::ranges::any_of(newly_read_, differs) ||
         std::ranges::any_of(missing_, has_appeared) ||
         std::ranges::any_of(families_, has_changed_member) ||
         families_ != with_present_members(families_);
}

void FileVersions::heed_files_of(const FileVersions& earlier) {
  const auto heed = [&](const std::filesystem::path& path) {
    if (first_read_.contains(path) || newly_read_.contains(path) || missing_.contains(path)) return;
    if (const std::optional<Version> version = present_version(path)) {
      newly_read_.emplace(path, *version);
    } else {
      missing_.insert(path);
    }
  };
  for (const auto& [path, version] : earlier.first_read_) heed(path);
  for (const auto& [path, version] : earlier.newly_read_) heed(path);
  std::ranges::for_each(earlier.missing_, heed);
  families_.merge(with_present_members(earlier.families_));
}

// Each folder is listed once, since it may hold thousands of families.
FileVersions::Families FileVersions::with_present_members(Families families) {
  std::map<std::filesystem::path, std::set<std::string>> listings;
  for (auto& [family, members] : families) {
    const std::filesystem::path folder = family.start.parent_path();
    const std::string start = family.start.filename();
    const auto [listing, is_new] = listings.try_emplace(folder);
    if (is_new) listing->second = names_in_folder(folder);
    members.clear();
    for (auto name = listing->second.lower_bound(start);
         name != listing->second.end() && name->starts_with(start); ++name) {
      // A tile's name has its number, or else u1_v1, between the two parts.
      const size_t mark = name->find_first_not_of("0123456789uv_", start.size());
      const size_t end = name->size() - std::min(name->size(), family.ending.size());
      if (name->ends_with(family.ending) && end > start.size() && mark >= end)
        members.push_back(folder / *name);
    }
  }
  return families;
}

void FileVersions::note(const std::filesystem::path& path, Version version) {
  tell_watcher([&](FileVersions& versions) {
    if (!versions.first_read_.contains(path)) versions.newly_read_.emplace(path, version);
  });
}

void FileVersions::note_missing(const std::filesystem::path& path) {
  tell_watcher([&](FileVersions& versions) { versions.missing_.insert(path); });
}

void FileVersions::note_family(const Family& family) {
  tell_watcher([&](FileVersions& versions) { versions.families_.try_emplace(family); });
}

void FileVersions::note_resolution(const std::string& name, const std::string& place) {
  tell_watcher([&](FileVersions& versions) {
    if (versions.places_.try_emplace(name, place).first->second != place)
      versions.republished_ = name;
  });
}

}  // namespace ferry
