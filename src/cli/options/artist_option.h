#pragma once

#include <CLI/CLI.hpp>

namespace ferry {

// --artist.
class ArtistOption {
 public:
  // This must outlive the parse.
  void add_to(CLI::App& command);

  // By default, the user's name.
  std::string name() const;

 private:
  std::string name_;
};

}  // namespace ferry
