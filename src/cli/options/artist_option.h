#pragma once

#include <CLI/CLI.hpp>

namespace ferry {

// The option --artist.
class ArtistOption {
 public:
  // This object must outlive the parsing of the command line.
  void add_to(CLI::App& command);

  // By default, the user's name.
  std::string name() const;

 private:
  std::string name_;
};

}  // namespace ferry
