#pragma once

#include <string>

namespace ferry {

// Why no worker that is up has a job's shot, or an image that the shot brought.
struct BlobLoss {
  std::string why;        // For people. It is empty if nothing is lost.
  bool is_final = false;  // Whether waiting will not bring it back.
};

}  // namespace ferry
