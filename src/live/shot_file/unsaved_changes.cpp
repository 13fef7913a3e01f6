#include "live/shot_file/unsaved_changes.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "client/uploads.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHiddenEnding = ".unsaved";

bool holds(const fs::path& file, const std::string& text) try {
  return fs::is_regular_file(file) && text_of(read_file(file)) == text;
} catch (const Error&) {
  return false;
}

// Returns the files beside `file` whose names start and end so. A folder that cannot be listed has
// none.
std::vector<fs::path> files_beside(const fs::path& file, std::string_view start,
                                   std::string_view ending) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator entry(file.parent_path() / ".", error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with(start) && name.ends_with(ending) && entry->is_regular_file(error))
      files.push_back(file.parent_path() / name);
  }
  return files;
}

}  // namespace

void restore_folder_of(const fs::path& file) {
  fs::create_directories(fs::absolute(file).parent_path());
}

// The hidden name has a hash of the shot's name, which may be too long to be a part of another.
UnsavedChanges::UnsavedChanges(fs::path shot_file)
    : shot_file_(std::move(shot_file)),
      hidden_prefix_(
          fmt::format(".ferry-live-{:016x}-", hash_text(shot_file_.filename().native()))),
      hidden_(shot_file_.parent_path() /
              fmt::format("{}{}{}", hidden_prefix_, draw_request_key(), kHiddenEnding)) {}

void UnsavedChanges::keep(const std::string& text) {
  if (locked_ && text == kept_text_) return;
  const Draft draft(hidden_);
  File file = File::create(draft.path());
  ::fchmod(file.descriptor(), S_IRUSR | S_IWUSR);
  ::flock(file.descriptor(), LOCK_EX | LOCK_NB);
  file.append(bytes_of(text));
  file.sync();
  fs::rename(draft.path(), hidden_);
  locked_ = std::move(file);
  kept_text_.clear();
  sync_folder(fs::absolute(hidden_).parent_path());
  kept_text_ = text;
}

void UnsavedChanges::forget() {
  std::error_code ignored;
  if (locked_) fs::remove(hidden_, ignored);
  locked_.reset();
}

fs::path UnsavedChanges::rescue(const std::string& text) const {
  restore_folder_of(shot_file_);
  fs::path path = fs::path(shot_file_).replace_extension(".unsaved.json");
  for (int number = 2; fs::exists(fs::symlink_status(path)); ++number) {
    if (holds(path, text)) return path;
    path = fs::path(shot_file_).replace_extension(fmt::format(".unsaved-{}.json", number));
  }
  write_new_file(path, bytes_of(text));
  return path;
}

// One that cannot be read or rescued, such as another user's, stays for a later session.
void UnsavedChanges::rescue_if_abandoned(const fs::path& hidden) const try {
  const File file = File::open(hidden);
  if (::flock(file.descriptor(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) return;
  // A running session unlocks a file once it has put a newer one in its place.
  if (struct stat status{}; ::fstat(file.descriptor(), &status) != 0 || status.st_nlink == 0)
    return;
  const fs::path visible = rescue(std::string(text_of(read_file(hidden))));
  std::error_code ignored;
  fs::last_write_time(visible, fs::last_write_time(hidden), ignored);
  fs::remove(hidden);
} catch (const std::exception&) {
  return;
}

std::vector<fs::path> UnsavedChanges::left_over(const std::string& saved_text) const {
  for (const fs::path& hidden : files_beside(shot_file_, hidden_prefix_, kHiddenEnding))
    rescue_if_abandoned(hidden);
  std::vector<std::pair<fs::file_time_type, fs::path>> dated;
  for (fs::path& file :
       files_beside(shot_file_, shot_file_.stem().native() + ".unsaved", ".json")) {
    std::error_code ignored;
    if (!holds(file, saved_text))
      dated.emplace_back(fs::last_write_time(file, ignored), std::move(file));
  }
  std::ranges::sort(dated, std::greater());
  std::vector<fs::path> files;
  files.reserve(dated.size());
  for (auto& entry : dated) files.push_back(std::move(entry.second));
  return files;
}

}  // namespace ferry
