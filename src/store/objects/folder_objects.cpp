#include "store/objects/folder_objects.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/hash.h"
#include "base/system/mount_id.h"
#include "base/units.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPieceBytes = kMegabyte;
constexpr time_t kLongestDraftSeconds = time_t{24} * 3600;

[[noreturn]] void fail(const fs::path& path, const char* action,
                       std::error_code error = {errno, std::generic_category()}) {
  throw Failure("{}: cannot {}: {}", path.string(), action, error.message());
}

bool tells_of_no_room(std::string_view message) {
  return std::ranges::any_of(std::array{ENOSPC, EDQUOT}, [&](int number) {
    return message.ends_with(std::generic_category().message(number));
  });
}

// A new mount may have the device number that the last one freed, and a root with the same inode.
uint64_t volume_of(const File& root) {
  struct statx status {};
  if (statx(root.descriptor(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME | kUniqueMountId,
            &status) != 0)
    fail(root.path(), "measure");
  return hash_of(status.stx_dev_major, status.stx_dev_minor, status.stx_ino, status.stx_mnt_id,
                 status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

// Returns nothing if there is no such name.
std::optional<File> open_in(const File& folder, const std::string& name) {
  const fs::path path = (folder.path() / name).lexically_normal();
  const int descriptor = openat(folder.descriptor(), name.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor >= 0) return File(path, descriptor);
  if (errno != ENOENT) fail(path, "open");
  return std::nullopt;
}

// An NFS client remembers for up to a minute that a name was absent, unless its folder is opened.
// So a name is absent only if that is still so once each folder on the way has been.
std::optional<File> open_under(const File& root, const std::string& key) {
  std::optional<File> found = open_in(root, "./" + key);
  if (found) return found;
  found = open_in(root, ".");
  for (const fs::path& name : fs::path(key)) {
    if (found && !name.empty()) found = open_in(*found, name);
  }
  return found;
}

std::optional<struct stat> status_in(const File& folder, const std::string& name) {
  const fs::path path = folder.path() / name;
  struct stat status {};
  if (fstatat(folder.descriptor(), name.c_str(), &status, 0) == 0) return status;
  if (errno != ENOENT) fail(path, "measure");
  return std::nullopt;
}

bool is_a_folder(const File& parent, const dirent& child) {
  if (child.d_type != DT_UNKNOWN && child.d_type != DT_LNK) return child.d_type == DT_DIR;
  const auto status = status_in(parent, child.d_name);
  return status && S_ISDIR(status->st_mode);
}

bool is_forsaken(const File& folder, const char* name) {
  struct stat status {};
  return fstatat(folder.descriptor(), name, &status, 0) == 0 &&
         status.st_mtime + kLongestDraftSeconds < std::time(nullptr);
}

// Each image has a folder. The others are few, and a put may be about to use them, so they stay.
void remove_if_emptied(const File& root, const fs::path& folder) {
  if (folder.parent_path().filename() == "images")
    unlinkat(root.descriptor(), folder.c_str(), AT_REMOVEDIR);
}

// The keys of a folder's files, and those of its folders with a slash at the end. Sorted.
std::vector<std::string> children_of(const File& root, const std::string& key,
                                     CallProgress& progress) {
  const std::optional<File> folder = open_under(root, key);
  if (!folder) return {};
  const int copy = fcntl(folder->descriptor(), F_DUPFD_CLOEXEC, 0);
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(copy < 0 ? nullptr : fdopendir(copy), closedir);
  if (!stream) {
    const std::error_code error(errno, std::generic_category());
    if (copy >= 0) close(copy);
    fail(folder->path(), "list", error);
  }
  std::vector<std::string> children;
  for (errno = 0; const dirent* child = readdir(stream.get()); errno = 0, ++progress.steps) {
    const std::string name = child->d_name;
    if (!name.starts_with('.')) {
      children.push_back(key + name + (is_a_folder(*folder, *child) ? "/" : ""));
    } else if (name.ends_with(".draft") && is_forsaken(*folder, child->d_name)) {
      unlinkat(folder->descriptor(), child->d_name, 0);
    }
  }
  if (errno != 0) fail(folder->path(), "list");
  if (children.empty() && is_forsaken(*folder, "."))
    remove_if_emptied(root, fs::path(key).parent_path());
  std::ranges::sort(children);
  return children;
}

}  // namespace

FolderObjects::Answer FolderObjects::put(const std::string& key, ByteView bytes,
                                         CallProgress& progress) {
  const File root = open_root();
  try {
    make_folders_of(key);
    AtomicFile file(root_ / key);
    for (size_t done = 0; done < bytes.size(); done += kPieceBytes, ++progress.steps) {
      file.draft().append(bytes.subspan(done, std::min(kPieceBytes, bytes.size() - done)));
      file.draft().sync();  // Dirty pages cannot be dropped.
      file.draft().drop_cache();
    }
    file.commit();
    if (!open_under(root, key))
      throw Failure("{}: it went as it was written. Is it mounted?", (root_ / key).string());
    return {.volume = volume_of(root)};
  } catch (const Failure& failure) {
    if (!tells_of_no_room(failure.what())) throw;
    return {Status::kFull, failure.what()};
  }
}

FolderObjects::Answer FolderObjects::get(const std::string& key, std::optional<Range> range,
                                         CallProgress& progress) {
  const File root = open_root();
  const uint64_t volume = volume_of(root);
  const std::optional<File> found = open_under(root, key);
  if (!found) return {.status = Status::kMissing, .error = key + " is missing", .volume = volume};
  const File& file = *found;
  const uint64_t whole = file.size();
  const auto [offset, size] = range.value_or(Range{0, whole});
  if (offset > whole || size > whole - offset)
    return {.status = Status::kMissing, .error = key + " is too short", .volume = volume};

  posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  Answer answer{.bytes = Bytes(size), .volume = volume};
  for (size_t done = 0; done < size; done += kPieceBytes, ++progress.steps) {
    file.read_at(offset + done,
                 std::span(answer.bytes).subspan(done, std::min(kPieceBytes, size - done)));
    file.drop_cache();
  }
  return answer;
}

FolderObjects::Answer FolderObjects::list(const std::string& prefix, const std::string& after,
                                          CallProgress& progress) {
  const File root = open_root();
  Answer answer{.volume = volume_of(root)};
  std::vector<std::string> unvisited{
      prefix.substr(0, prefix.rfind('/') + 1)};  // The first is last.
  while (!unvisited.empty() && answer.entries.size() < kPageEntries) {
    const std::string key = std::move(unvisited.back());
    unvisited.pop_back();
    ++progress.steps;
    if (key.empty() || key.ends_with('/')) {
      const std::vector<std::string> children = children_of(root, key, progress);
      std::copy_if(children.rbegin(), children.rend(), std::back_inserter(unvisited),
                   [&](const std::string& child) {
                     return child.starts_with(prefix) &&
                            (child > after || (child.ends_with('/') && after.starts_with(child)));
                   });
      continue;
    }
    if (const auto status = status_in(root, key))
      answer.entries.push_back({key, static_cast<uint64_t>(status->st_size)});
  }
  answer.has_more = !unvisited.empty();
  return answer;
}

FolderObjects::Answer FolderObjects::remove(const std::string& key, CallProgress& /*progress*/) {
  const File root = open_root();
  const fs::path path = root_ / key;
  const std::string name = path.filename();
  const std::optional<File> folder = open_under(root, fs::path(key).parent_path());
  if (folder && unlinkat(folder->descriptor(), name.c_str(), 0) != 0 && errno != ENOENT)
    fail(path, "delete");
  remove_if_emptied(root, fs::path(key).parent_path());
  return {.volume = volume_of(root)};
}

File FolderObjects::open_root() const {
  const int descriptor = open(root_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (descriptor >= 0) return {root_, descriptor};
  if (errno != ENOENT && errno != ENOTDIR) fail(root_, "open");
  throw Failure("{}: there is no such folder. Is it mounted?", root_.string());
}

void FolderObjects::make_folders_of(const std::string& key) const {
  fs::path parent = root_;
  for (const fs::path& name : fs::path(key).parent_path()) {
    std::error_code error;
    fs::create_directory(parent / name, error);
    if (error) fail(parent / name, "create", error);
    sync_folder(parent);  // Whoever made it first may not have done so yet.
    parent /= name;
  }
}

}  // namespace ferry
