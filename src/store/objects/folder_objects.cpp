#include "store/objects/folder_objects.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/system/file.h"
#include "base/units.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPieceBytes = kMegabyte;
constexpr std::chrono::hours kLongestDraft{24};

[[noreturn]] void fail(const fs::path& path, const char* action, std::error_code error) {
  throw Failure("{}: cannot {}: {}", path.string(), action, error.message());
}

bool tells_of_no_room(std::string_view message) {
  return std::ranges::any_of(std::array{ENOSPC, EDQUOT}, [&](int number) {
    return message.ends_with(std::generic_category().message(number));
  });
}

void remove_if_forsaken(const fs::directory_entry& draft) {
  std::error_code error;
  const fs::file_time_type written = draft.last_write_time(error);
  if (!error && written + kLongestDraft < fs::file_time_type::clock::now())
    fs::remove(draft, error);
}

}  // namespace

FolderObjects::Answer FolderObjects::put(const std::string& key, ByteView bytes,
                                         CallProgress& progress) {
  require_root();
  try {
    make_folders_of(key);
    AtomicFile file(root_ / key);
    for (size_t done = 0; done < bytes.size(); done += kPieceBytes, ++progress.steps) {
      file.draft().append(bytes.subspan(done, std::min(kPieceBytes, bytes.size() - done)));
      file.draft().sync();  // Dirty pages cannot be dropped.
      file.draft().drop_cache();
    }
    file.commit();
    return {};
  } catch (const Failure& failure) {
    if (!tells_of_no_room(failure.what())) throw;
    return {Status::kFull, failure.what()};
  }
}

FolderObjects::Answer FolderObjects::get(const std::string& key, std::optional<Range> range,
                                         CallProgress& progress) {
  const fs::path path = root_ / key;
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    if (errno != ENOENT) fail(path, "open", {errno, std::generic_category()});
    require_root();
    return {Status::kMissing, key + " is missing"};
  }
  const File file(path, descriptor);
  const uint64_t whole = file.size();
  const auto [offset, size] = range.value_or(Range{0, whole});
  if (offset > whole || size > whole - offset) return {Status::kMissing, key + " is too short"};

  posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  Answer answer{.bytes = Bytes(size)};
  for (size_t done = 0; done < size; done += kPieceBytes, ++progress.steps) {
    file.read_at(offset + done,
                 std::span(answer.bytes).subspan(done, std::min(kPieceBytes, size - done)));
    file.drop_cache();
  }
  return answer;
}

FolderObjects::Answer FolderObjects::list(const std::string& prefix, const std::string& after,
                                          CallProgress& progress) {
  Answer answer;
  std::vector<std::string> unvisited{
      prefix.substr(0, prefix.rfind('/') + 1)};  // The first is last.
  while (!unvisited.empty() && answer.entries.size() < kPageEntries) {
    const std::string key = std::move(unvisited.back());
    unvisited.pop_back();
    ++progress.steps;
    if (key.empty() || key.ends_with('/')) {
      const std::vector<std::string> children = children_of(key, progress);
      std::copy_if(children.rbegin(), children.rend(), std::back_inserter(unvisited),
                   [&](const std::string& child) {
                     return child.starts_with(prefix) &&
                            (child > after || (child.ends_with('/') && after.starts_with(child)));
                   });
      continue;
    }
    std::error_code error;
    const uint64_t bytes = fs::file_size(root_ / key, error);
    if (error == std::errc::no_such_file_or_directory) continue;
    if (error) fail(root_ / key, "measure", error);
    answer.entries.push_back({key, bytes});
  }
  answer.has_more = !unvisited.empty();
  require_root();
  return answer;
}

FolderObjects::Answer FolderObjects::remove(const std::string& key, CallProgress& /*progress*/) {
  std::error_code error;
  fs::remove(root_ / key, error);
  if (error) fail(root_ / key, "delete", error);
  require_root();
  return {};
}

void FolderObjects::require_root() const {
  std::error_code error;
  if (!fs::is_directory(root_, error)) {
    throw Failure("{}: there is no such folder. Is it mounted?", root_.string());
  }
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

std::vector<std::string> FolderObjects::children_of(const std::string& folder,
                                                    CallProgress& progress) const {
  std::vector<std::string> children;
  std::error_code error;
  for (fs::directory_iterator child(root_ / folder, error), end; child != end;
       child.increment(error), ++progress.steps) {
    const std::string name = child->path().filename();
    std::error_code gone;
    if (!name.starts_with('.')) {
      children.push_back(folder + name + (child->is_directory(gone) ? "/" : ""));
    } else if (name.ends_with(".draft")) {
      remove_if_forsaken(*child);
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) fail(root_ / folder, "list", error);
  std::ranges::sort(children);
  return children;
}

}  // namespace ferry
