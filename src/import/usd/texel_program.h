#pragma once

#include "base/hash.h"
#include "base/texel_image.h"
#include "import/usd/records.h"

namespace ferry::usd {

// The arithmetic between a material's images and one of its inputs, which is done once for each
// texel while the scene is baked. translator/shading/textures.py writes it.
class TexelProgram {
 public:
  static constexpr size_t kMaxSteps = 256;

  // Throws BadInput unless each step reads only earlier steps, or one of that many images.
  TexelProgram(const Json& steps, size_t image_count);

  // The value of the last step.
  Rgb operator()(std::span<const Rgba> texels) const;
  uint64_t hash() const { return hash_bytes(bytes_of(steps_)); }

 private:
  enum class Operation : uint32_t {
    kConstant,
    kImage,
    kLinear,
    kAdd,
    kMultiply,
    kDivide,
    kPower,
    kMin,
    kMax,
    kFloor,
    kAtLeast,
    kBlackbody,
  };
  using Lanes = std::array<float, 4>;

  struct Step {
    Operation operation = Operation::kConstant;
    std::array<uint32_t, 2> inputs{};  // Earlier steps, or an image.
    std::array<Lanes, 4> matrix{};
    Lanes offset{};  // Or the constant.
  };

  Step read_step(const Json& json, size_t image_count) const;
  static float apply(Operation operation, float a, float b);

  std::vector<Step> steps_;
};

}  // namespace ferry::usd
