#pragma once

#include <string>
#include <vector>

#include "render/image/image.h"

namespace ferry {

// One line for each way in which the images differ; none if their frames, windows and channels are
// the same bit for bit. So 0 differs from -0, and a NaN equals itself. Attributes are not compared.
std::vector<std::string> describe_differences(const Image& a, const Image& b);

}  // namespace ferry
