#include "base/system/file_versions.h"

#include <fcntl.h>

#include <algorithm>
#include <memory>
#include <mutex>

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

std::set<std::string> names_in_folder(const std::filesystem::path& folder) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder / ".", error), end; entry != end;
       entry.increment(error))
    names.insert(entry->path().filename());
  return names;
}

// Such as 1001, or u1_v1.
bool is_mark_of_a_tile(std::string_view text) {
  if (text.starts_with('u')) return text.find_first_not_of("0123456789uv_") == std::string::npos;
  return text.size() == 4 && text.find_first_not_of("0123456789") == std::string::npos;
}

// An empty path stays so.
std::filesystem::path from_the_root(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::absolute(path, ignored);
}

}  // namespace

FileVersions::Version FileVersions::Version::of(const struct stat& status) {
  constexpr uint64_t kModulus = uint64_t{1} << 52;
  const auto nanoseconds = [](const timespec& time) {
    return (static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec) % kModulus;
  };
  return {static_cast<uint64_t>(status.st_size), nanoseconds(status.st_mtim),
          status.st_ino % kModulus, nanoseconds(status.st_ctim)};
}

std::optional<FileVersions::Version> FileVersions::Version::of_file(
    const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  const File file(path, descriptor);
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return std::nullopt;
  return of(status);
}

FileVersions::Aside::Aside() { ++open_asides; }
FileVersions::Aside::~Aside() { --open_asides; }

void FileVersions::record(const std::function<void()>& read) {
  const auto stop = [](FileVersions* versions) {
    set_watcher(nullptr);
    versions->families_ = with_present_members(std::move(versions->families_));
  };
  const std::unique_ptr<FileVersions, decltype(stop)> recording(this, stop);
  began_ = Clock::now();
  set_watcher(this);
  read();
}

// A reading that fails notes its files afterwards, when they may have been mended already.
bool FileVersions::is_out_of_date() const {
  const auto is_changed = [&](const std::filesystem::path& path) {
    return has_changed_since(path, began_);
  };
  const auto differs = [&](const auto& file) {
    return Version::of_file(file.first) != file.second || is_changed(file.first);
  };
  const auto has_appeared = [](const auto& path) { return Version::of_file(path).has_value(); };
  const auto has_changed_member = [&](const auto& family) {
    return std::ranges::any_of(family.second, is_changed);
  };
  return std::ranges::any_of(files_, differs) || std::ranges::any_of(missing_, has_appeared) ||
         std::ranges::any_of(families_, has_changed_member) ||
         families_ != with_present_members(families_);
}

void FileVersions::heed_files_of(const FileVersions& earlier) {
  const auto heed = [&](const std::filesystem::path& path) {
    if (files_.contains(path) || missing_.contains(path)) return;
    if (const std::optional<Version> version = Version::of_file(path)) {
      files_.emplace(path, *version);
    } else {
      missing_.insert(path);
    }
  };
  for (const auto& [path, version] : earlier.files_) heed(path);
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
      const std::string rest = name->substr(start.size());
      if (rest.ends_with(family.ending) &&
          is_mark_of_a_tile(rest.substr(0, rest.size() - family.ending.size())))
        members.insert(folder / *name);
    }
  }
  return families;
}

void FileVersions::note(const std::filesystem::path& path, Version version) {
  tell_watcher([&](FileVersions& versions) {
    if (versions.files_.try_emplace(from_the_root(path), version).first->second != version)
      versions.unsteady_ = path;
  });
}

void FileVersions::note_missing(const std::filesystem::path& path) {
  tell_watcher([&](FileVersions& versions) { versions.missing_.insert(from_the_root(path)); });
}

void FileVersions::note_family(const Family& family) {
  tell_watcher([&](FileVersions& versions) {
    const std::filesystem::path start = from_the_root("." / family.start);
    versions.families_.try_emplace({start, family.ending});
  });
}

void FileVersions::note_answer(const std::string& question, const std::string& answer) {
  tell_watcher([&](FileVersions& versions) {
    if (versions.answers_.try_emplace(question, answer).first->second != answer)
      versions.unsteady_ = question;
  });
}

}  // namespace ferry
