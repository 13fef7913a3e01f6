#pragma once

#include <CLI/CLI.hpp>

#include "client/viewer.h"

namespace ferry {

// --display HOST:PORT. Copies share one viewer.
class DisplayOption {
 public:
  // This must outlive the parse.
  void add_to(CLI::App& command);

  // Null if the option was not given.
  Viewer* viewer() const { return viewer_.get(); }

 private:
  std::shared_ptr<Viewer> viewer_;
};

}  // namespace ferry
