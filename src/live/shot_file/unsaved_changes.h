#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/system/file.h"

namespace ferry {

// Keeps the page's unsaved changes on disk, beside the shot file, so that no end of `ferry live`
// loses them.
//
// While the session runs, they are in a hidden file that it holds locked. Changes that are left
// over go to a visible file, such as dusk.unsaved.json, which later sessions offer to the artist.
class UnsavedChanges {
 public:
  explicit UnsavedChanges(std::filesystem::path shot_file);

  // Puts the shot's whole text in the hidden file. It outlasts a loss of power from the moment that
  // this returns. Throws an Error if it cannot be written.
  void keep(const std::string& text);
  // Removes the hidden file.
  void forget();

  // Writes the text to a new visible file, unless one has it already, and returns that file's path.
  std::filesystem::path rescue(const std::string& text) const;
  // Rescues the hidden files of sessions that have died. Returns all the visible files that differ
  // from `saved_text`, from the newest.
  std::vector<std::filesystem::path> left_over(const std::string& saved_text) const;

 private:
  void rescue_if_abandoned(const std::filesystem::path& hidden) const;

  const std::filesystem::path shot_file_;
  const std::string hidden_prefix_;  // Of the names of all sessions' hidden files.
  const std::filesystem::path hidden_;
  std::optional<File> locked_;
  std::string kept_text_;
};

// Makes the folder of a shot file again, if it has been removed since the session began.
void restore_folder_of(const std::filesystem::path& file);

}  // namespace ferry
