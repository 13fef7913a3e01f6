#pragma once

#include <array>
#include <chrono>
#include <filesystem>
#include <optional>
#include <string>

namespace ferry {

// Notices when a file has been saved. It polls the path, which unlike inotify also works when an
// editor saves by renaming, when the path is a link, and when another machine writes over NFS.
class FileWatcher {
 public:
  // `text` is what the caller takes the file to hold.
  FileWatcher(std::filesystem::path path, std::string text)
      : path_(std::move(path)), text_(std::move(text)) {}

  // Returns the file's text if it has changed. A file that is missing or empty is taken to be in
  // the middle of a save, and so unchanged. Throws an Error if the file cannot be read.
  std::optional<std::string> poll();
  // Whether it was there, and has since been missing or empty for longer than a save takes.
  bool has_gone() const;
  // Writes the file whole, with the group and mode that it has, and through any link to it.
  // Throws BadInput if that would replace a text that `poll` has not returned, or a file that
  // another program is writing.
  void save(std::string text);

  // As last read or saved.
  const std::string& text() const { return text_; }
  const std::filesystem::path& path() const { return path_; }

 private:
  using Clock = std::chrono::steady_clock;

  const std::filesystem::path path_;
  std::string text_;
  std::array<int64_t, 4> stamp_{};  // The file's inode and size, and when it last changed.
  Clock::time_point stamped_at_;
  std::optional<Clock::time_point> seen_at_;
};

}  // namespace ferry
