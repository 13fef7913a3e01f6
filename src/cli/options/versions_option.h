#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "cli/options/shot_options.h"

namespace ferry {

// The options --versions and --saved-before, for a sequence whose frames are submitted by separate
// commands. Those share a file with all that they have read. See journal/one-version.md.
class VersionsOption {
 public:
  // This object and the shot must outlive the parsing of the command line.
  void add_to(CLI::App& command, ShotOptions& shot);

  // Has the next reading check all that other commands have put in the shared file, if there is
  // one. `output` is the image's pattern.
  void learn(const ShotOptions& shot, const std::string& scene, const std::string& output) const;
  // Adds what the shot's frames have read to that file. Throws BadInput, and adds nothing, if
  // another command has read another version.
  void share(const ShotOptions& shot, const std::string& scene, const std::string& output) const;

 private:
  std::filesystem::path file_for(const std::string& scene, const std::string& output) const;

  std::string file_;
  std::optional<double> saved_before_;
};

}  // namespace ferry
