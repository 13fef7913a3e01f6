#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "client/farm_client.h"
#include "client/outputs/hallmark.h"
#include "client/outputs/output_place.h"
#include "render/image/image_output.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// A PNG's hallmark is an extended attribute, so that its bytes stay those of `ferry render`.
constexpr const char* kHallmarkOfAPng = "user.ferry.hallmark";

[[noreturn]] void fail_on(const fs::path& path, const char* action) {
  throw Failure("{}: cannot {}: {}", path.string(), action, std::generic_category().message(errno));
}

struct stat status_of(const File& file) {
  struct stat status {};
  if (::fstat(file.descriptor(), &status) != 0) fail_on(file.path(), "look at it");
  return status;
}

// Returns whether the folder has the name. Throws BadInput if that is not of the wanted kind.
bool has_entry(const File& folder, const fs::path& name, mode_t kind) {
  const fs::path path = folder.path() / name;
  struct stat status {};
  if (::fstatat(folder.descriptor(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
    if (errno != ENOENT) fail_on(path, "look at it");
    return false;
  }
  if (S_ISLNK(status.st_mode))
    throw BadInput("{}: is a link, and the farm follows none in its outputs", path.string());
  if ((status.st_mode & S_IFMT) != kind)
    throw BadInput("{}: is not a {}", path.string(), kind == S_IFDIR ? "folder" : "plain file");
  return true;
}

File open_in(const File& folder, const fs::path& name, int flags) {
  const fs::path path = folder.path() / name;
  const int descriptor =
      ::openat(folder.descriptor(), name.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) fail_on(path, "open");
  return {path, descriptor};
}

// A coordinator with secrets makes only private files, which no artist could read. Some shares
// decide the permissions themselves, and refuse this.
void take_permissions(const File& made, const File& folder, mode_t mask) {
  ::fchmod(made.descriptor(), status_of(folder).st_mode & mask & ~S_IWOTH);
}

// A path that leads to the open folder, whatever is renamed or linked meanwhile.
fs::path pinned(const File& folder) { return fmt::format("/proc/self/fd/{}", folder.descriptor()); }

std::string draft_prefix(const fs::path& name) {
  return fmt::format(".ferry-{:016x}-", hash_text(name.native()));
}

// This clears away what a killed writer left. It also keeps a leader that was frozen just before
// its rename from replacing a later image with its own.
void remove_drafts(const File& folder, const fs::path& name, const fs::path& but = {}) {
  const std::string prefix = draft_prefix(name);
  std::error_code error;
  for (fs::directory_iterator entry(pinned(folder), error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::path other = entry->path().filename();
    if (other != but && other.native().starts_with('.') && other.native().find(prefix) <= 1)
      ::unlinkat(folder.descriptor(), other.c_str(), 0);
  }
}

class OutputFolder final : public OutputPlace {
 public:
  explicit OutputFolder(fs::path root) : root_(std::move(root)) {}

  void inspect(const std::string& path) override {
    if (const std::optional<File> folder = folder_of(path, false))
      has_entry(*folder, fs::path(path).filename(), S_IFREG);
  }

  bool has(const Outputs::Target& target) override {
    const fs::path name = fs::path(target.path).filename();
    std::optional<File> folder = folder_of(target.path, false);
    if (!folder) return false;
    remove_drafts(*folder, name);
    if (!has_entry(*folder, name, S_IFREG) ||
        ::faccessat(folder->descriptor(), name.c_str(), R_OK, AT_EACCESS) != 0)
      return false;
    const File file = open_in(*folder, name, O_RDONLY);
    const bool is_it = is_exr_name(name) ? has_hallmark(ReadableBytes::of(file), target.recipe)
                                         : has_outer_hallmark(file, target.recipe);
    file.drop_cache();
    if (is_it) folder->sync();  // Its writer may have died just after the rename.
    return is_it;
  }

  void put(const Outputs::Target& target, const Make& make,
           const std::function<void()>& confirm) override {
    const fs::path name = fs::path(target.path).filename();
    File folder = folder_of(target.path, true).value();
    const fs::path draft = fmt::format("{}{:016x}.draft", draft_prefix(name), draw_change_key());
    try {
      make(pinned(folder) / draft);
      finish_draft(folder, draft, target);
      remove_drafts(folder, name, draft);
      has_entry(folder, name, S_IFREG);
      require_in_place(folder, target.path);
      confirm();
      if (::renameat(folder.descriptor(), draft.c_str(), folder.descriptor(), name.c_str()) != 0)
        fail_on(folder.path() / name, "replace");
    } catch (const std::exception& error) {
      ::unlinkat(folder.descriptor(), draft.c_str(), 0);
      std::string_view why = error.what();
      if (const size_t at = why.find(".draft: "); at != why.npos) {
        why.remove_prefix(why.find(' ', at));
        throw Failure("{}:{}", (folder.path() / name).string(), why);
      }
      throw;
    }
    folder.sync();
  }

 private:
  // Opens each folder from the one above, so that no link can be slipped in between.
  std::optional<File> folder_of(const fs::path& path, bool creates) const {
    File folder(root_, ::open(root_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (folder.descriptor() < 0) fail_on(root_, "open");
    for (const fs::path& part : path.parent_path()) {
      FERRY_ASSERT(part != ".." && part.is_relative());
      const bool is_new = !has_entry(folder, part, S_IFDIR);
      if (is_new && !creates) return std::nullopt;
      if (is_new && ::mkdirat(folder.descriptor(), part.c_str(), ACCESSPERMS) != 0 &&
          errno != EEXIST)
        fail_on(folder.path() / part, "create");
      File inner = open_in(folder, part, O_RDONLY | O_DIRECTORY);
      if (is_new) {
        take_permissions(inner, folder, ACCESSPERMS | S_ISGID);
        folder.sync();
      }
      folder = std::move(inner);
    }
    return folder;
  }

  void require_in_place(const File& folder, const fs::path& path) const {
    const std::optional<File> now = folder_of(path, false);
    if (!now || status_of(*now).st_ino != status_of(folder).st_ino ||
        status_of(*now).st_dev != status_of(folder).st_dev)
      throw Failure("{}: it was moved while a frame was written there", folder.path().string());
  }

  static bool has_outer_hallmark(const File& file, const BlobId& recipe) {
    std::string hallmark = blank_hallmark(recipe);
    return ::fgetxattr(file.descriptor(), kHallmarkOfAPng, hallmark.data(), hallmark.size()) > 0 &&
           hallmark.starts_with(recipe.hex()) &&
           hallmark == outer_hallmark(ReadableBytes::of(file), recipe);
  }

  // Where a PNG can have no extended attribute, it is traced again in every sequence.
  static void finish_draft(const File& folder, const fs::path& draft,
                           const Outputs::Target& target) {
    File file = open_in(folder, draft, O_RDWR);
    if (is_exr_name(target.path)) {
      hallmark_exr(file, target.recipe);
    } else {
      const std::string hallmark = outer_hallmark(ReadableBytes::of(file), target.recipe);
      ::fsetxattr(file.descriptor(), kHallmarkOfAPng, hallmark.data(), hallmark.size(), 0);
    }
    take_permissions(file, folder, DEFFILEMODE);
    file.sync();
    file.drop_cache();
  }

  const fs::path root_;
};

}  // namespace

std::unique_ptr<OutputPlace> open_output_folder(std::filesystem::path folder) {
  return std::make_unique<OutputFolder>(std::move(folder));
}

}  // namespace ferry
