#include <fcntl.h>
#include <unistd.h>

#include <mutex>

#include "client/farm_client.h"
#include "client/outputs/mounts.h"
#include "client/outputs/output_place.h"
#include "client/outputs/share_entries.h"
#include "protocol/outputs.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// Each file's drafts have a hidden folder of their own, which lasts only while there is one. So
// they are found without a listing of all the frames.
fs::path drafts_of(const fs::path& name) {
  return fmt::format("{}{:016x}", kDraftsPrefix, hash_text(without_case(name)));
}

// This clears away what a killed writer left. It is also the fence: a writer that was frozen just
// before its rename then has nothing to rename.
void remove_drafts(const File& drafts, const fs::path& but = {}) {
  std::error_code error;
  for (fs::directory_iterator entry(pinned_path(drafts), error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::path other = entry->path().filename();
    if (other == but || ::unlinkat(drafts.descriptor(), other.c_str(), 0) == 0) continue;
    // NFS renames a file that is removed while it is open, and will not remove that.
    if (errno != ENOENT && errno != EBUSY) fail_on_entry(drafts.path() / other, "remove");
  }
}

void read_entry(const File& folder, const fs::path& name,
                const std::function<void(const OutputPlace::Found&)>& take) {
  if (!has_entry(folder, name, S_IFREG)) return;
  if (::faccessat(folder.descriptor(), name.c_str(), R_OK, AT_EACCESS) != 0) return take({});
  const File file = open_entry(folder, name, O_RDONLY);
  take({ReadableBytes::of(file), read_label(file)});
  file.drop_cache();
}

class OutputFolder final : public OutputPlace {
 public:
  explicit OutputFolder(fs::path root) : root_(std::move(root)) {}

  std::set<std::string> mounts() override {
    const std::lock_guard lock(mutex_);
    return mounts_around(std::array{root_, real_root_});
  }

  void inspect(const std::string& path) override {
    if (const std::optional<File> folder = folder_of(path, false))
      has_entry(*folder, fs::path(path).filename(), S_IFREG);
  }

  void read(const std::string& path, const std::function<void(const Found&)>& take) override {
    if (const std::optional<File> folder = folder_of(path, false))
      read_entry(*folder, fs::path(path).filename(), take);
  }

  void settle(const std::string& path) override {
    const fs::path name = fs::path(path).filename();
    std::optional<File> folder = folder_of(path, false);
    if (!folder) return;
    if (const fs::path drafts = drafts_of(name); has_entry(*folder, drafts, S_IFDIR)) {
      remove_drafts(open_entry(*folder, drafts, O_RDONLY | O_DIRECTORY));
      ::unlinkat(folder->descriptor(), drafts.c_str(), AT_REMOVEDIR);
    }
    // Its writer may have died just after the rename.
    if (has_entry(*folder, name, S_IFREG)) folder->sync();
  }

  void put(const std::string& path, const Replacement& replacement) override {
    const fs::path name = fs::path(path).filename();
    File folder = folder_of(path, true).value();
    const File drafts = make_shared_folder(folder, drafts_of(name));
    const fs::path draft = fmt::format("{:016x}.draft", draw_change_key());
    const auto clear_away = [&] {
      ::unlinkat(drafts.descriptor(), draft.c_str(), 0);
      ::unlinkat(folder.descriptor(), drafts_of(name).c_str(), AT_REMOVEDIR);
    };
    try {
      const std::string label = replacement.make(pinned_path(drafts) / draft);
      finish_draft(open_entry(drafts, draft, O_RDWR), label, folder);
      remove_drafts(drafts, draft);
      require_in_place(folder, path);
      std::optional<bool> goes_on;
      read_entry(folder, name, [&](const Found& old) { goes_on = replacement.may_go_on(&old); });
      if ((goes_on ? *goes_on : replacement.may_go_on(nullptr)) &&
          ::renameat(drafts.descriptor(), draft.c_str(), folder.descriptor(), name.c_str()) != 0)
        fail_on_entry(folder.path() / name, "replace");
    } catch (const std::exception& error) {
      clear_away();
      std::string_view why = error.what();
      if (const size_t at = why.find(draft.native() + ": "); at != why.npos) {
        why.remove_prefix(why.find(' ', at));
        throw Failure("{}:{}", (folder.path() / name).string(), why);
      }
      throw;
    }
    clear_away();
    folder.sync();
  }

 private:
  // Opens each folder from the one above, so that no link can be slipped in between.
  std::optional<File> folder_of(const fs::path& path, bool creates) const {
    File folder(root_, ::open(root_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (folder.descriptor() < 0) fail_on_entry(root_, "open");
    note_real_root(folder);
    for (const fs::path& part : path.parent_path()) {
      FERRY_ASSERT(part != ".." && part.is_relative());
      const bool is_new = !has_entry(folder, part, S_IFDIR);
      if (is_new && !creates) return std::nullopt;
      File inner = is_new ? make_shared_folder(folder, part)
                          : open_entry(folder, part, O_RDONLY | O_DIRECTORY);
      if (is_new) folder.sync();
      folder = std::move(inner);
    }
    return folder;
  }

  // The root's own path may have links.
  void note_real_root(const File& root) const {
    std::error_code error;
    fs::path real = fs::read_symlink(pinned_path(root), error);
    const std::lock_guard lock(mutex_);
    if (!error) real_root_ = std::move(real);
  }

  void require_in_place(const File& folder, const fs::path& path) const {
    const std::optional<File> now = folder_of(path, false);
    if (!now || status_of_entry(*now).st_ino != status_of_entry(folder).st_ino ||
        status_of_entry(*now).st_dev != status_of_entry(folder).st_dev)
      throw Failure("{}: it was moved while a frame was written there", folder.path().string());
  }

  static void finish_draft(File file, const std::string& label, const File& folder) {
    write_label(file, label);
    share_file(file, folder);
    file.sync();
    file.drop_cache();
  }

  const fs::path root_;
  mutable std::mutex mutex_;
  mutable fs::path real_root_ = root_;
};

}  // namespace

std::unique_ptr<OutputPlace> open_output_folder(std::filesystem::path folder) {
  return std::make_unique<OutputFolder>(std::move(folder));
}

}  // namespace ferry
