#pragma once

#include <memory>

#include "base/texel_image.h"
#include "import/usd/records.h"
#include "shading/network/program.h"

namespace ferry::usd {

// Of the steps that translator/shading/programs/steps.py writes. Each is a list of its operation,
// its detail and its operands. Throws BadInput unless they are a sound program.
std::shared_ptr<const Program> read_program(const Json& steps);

// What a program stores, for each of the results in turn, given a texel of each of its images. This
// is how the arithmetic between images and one input is done while the scene is baked.
void run_on_texels(const Program& program, std::span<const Rgba> texels, std::span<Rgb> results);

}  // namespace ferry::usd
