#pragma once

#include <CLI/CLI.hpp>

#include "client/viewer.h"

namespace ferry {

// The option --display HOST:PORT. Copies of this object share one viewer.
class DisplayOption {
 public:
  // This object must outlive the parsing of the command line.
  void add_to(CLI::App& command);

  // Null if the option was not given.
  Viewer* viewer() const { return viewer_.get(); }

 private:
  std::shared_ptr<Viewer> viewer_;
};

}  // namespace ferry
