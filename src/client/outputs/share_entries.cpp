#include "client/outputs/share_entries.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <future>

#include "base/error.h"
#include "client/outputs/hallmark.h"
#include "render/image/png_text.h"

namespace ferry {
namespace {

constexpr const char* kLabelAttribute = "user.ferry.hallmark";
constexpr size_t kLongestLabel = 256;

// The mode must be right from the start. A chmod clears the set-group-id bit unless the user is in
// the group, and systemd's RestrictSUIDSGID refuses one that keeps the bit. So a thread with a
// umask of its own makes the folder. Returns the error's number, or zero.
int make_folder_without_umask(const File& folder, const std::filesystem::path& name, mode_t mode) {
  const auto make = [&] {
    if (::unshare(CLONE_FS) == 0) ::umask(0);
    return ::mkdirat(folder.descriptor(), name.c_str(), mode) == 0 ? 0 : errno;
  };
  return std::async(std::launch::async, make).get();
}

// Some shares decide the group and the permissions themselves, and refuse these calls.
void give_access(const File& made, gid_t group, mode_t mode) {
  const struct stat status = status_of_entry(made);
  if (status.st_gid != group) std::ignore = ::fchown(made.descriptor(), -1, group);
  if ((status.st_mode & ALLPERMS) != mode && ::fchmod(made.descriptor(), mode) != 0)
    ::fchmod(made.descriptor(), mode & ~S_ISGID);
}

}  // namespace

void fail_on_entry(const std::filesystem::path& path, const char* action) {
  const int error = errno;
  const std::string text = fmt::format("{}: cannot {}: {}", path.string(), action,
                                       std::generic_category().message(error));
  if (error == ENAMETOOLONG || error == EILSEQ) throw ForbiddenFile("{}", text);
  throw Failure("{}", text);
}

struct stat status_of_entry(const File& file) {
  struct stat status {};
  if (::fstat(file.descriptor(), &status) != 0) fail_on_entry(file.path(), "look at it");
  return status;
}

std::filesystem::path pinned_path(const File& folder) {
  return fmt::format("/proc/self/fd/{}", folder.descriptor());
}

bool has_entry(const File& folder, const std::filesystem::path& name, mode_t kind) {
  const std::filesystem::path path = folder.path() / name;
  struct stat status {};
  if (::fstatat(folder.descriptor(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
    if (errno != ENOENT) fail_on_entry(path, "look at it");
    return false;
  }
  if (S_ISLNK(status.st_mode))
    throw BadInput("{}: is a link, and the farm follows none in its outputs", path.string());
  if ((status.st_mode & S_IFMT) != kind)
    throw BadInput("{}: is not a {}", path.string(), kind == S_IFDIR ? "folder" : "plain file");
  return true;
}

File open_entry(const File& folder, const std::filesystem::path& name, int flags) {
  const std::filesystem::path path = folder.path() / name;
  const int descriptor =
      ::openat(folder.descriptor(), name.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) fail_on_entry(path, "open");
  return {path, descriptor};
}

File make_shared_folder(const File& folder, const std::filesystem::path& name) {
  const struct stat above = status_of_entry(folder);
  const mode_t mode = (above.st_mode & (ACCESSPERMS | S_ISVTX)) | S_IRWXU;
  const int error = make_folder_without_umask(folder, name, mode);
  errno = error;
  if (error != 0 && error != EEXIST) fail_on_entry(folder.path() / name, "create");
  File made = open_entry(folder, name, O_RDONLY | O_DIRECTORY);
  if (error == 0) give_access(made, above.st_gid, mode | (above.st_mode & S_ISGID));
  return made;
}

// In a sticky folder nobody may remove another's file, so nobody may write to it either.
void share_file(const File& made, const File& folder) {
  const struct stat above = status_of_entry(folder);
  const mode_t withheld = (above.st_mode & S_ISVTX) != 0 ? S_IWGRP | S_IWOTH : 0;
  give_access(made, above.st_gid, (above.st_mode & DEFFILEMODE & ~withheld) | S_IRUSR | S_IWUSR);
}

void write_label(File& file, const std::string& label) {
  if (::fsetxattr(file.descriptor(), kLabelAttribute, label.data(), label.size(), 0) != 0)
    end_png_with_text(file, kHallmarkAttribute, label);
}

std::string read_label(const File& file) {
  std::string label(kLongestLabel, '\0');
  const ssize_t size = ::fgetxattr(file.descriptor(), kLabelAttribute, label.data(), label.size());
  return size > 0 ? label.substr(0, size) : text_at_end_of_png(file, kHallmarkAttribute);
}

}  // namespace ferry
