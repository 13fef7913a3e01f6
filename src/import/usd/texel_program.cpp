#include "import/usd/texel_program.h"

#include "base/math/colorimetry.h"
#include "base/math/elementary.h"

namespace ferry::usd {
namespace {

Rgb tabled_blackbody(float kelvin) {
  constexpr double kStep = 25;
  static const std::vector<Rgb> kColors = [] {
    std::vector<Rgb> colors;
    for (int row = 0; kColdestKelvin + (row - 1) * kStep <= kHottestKelvin; ++row)
      colors.push_back(color_of_temperature(min(kColdestKelvin + row * kStep, kHottestKelvin)));
    return colors;
  }();
  const double place =
      (clamp<double>(kelvin, kColdestKelvin, kHottestKelvin) - kColdestKelvin) / kStep;
  const auto row = static_cast<size_t>(place);
  const float share = to_float(place - std::floor(place));
  return kColors[row] * (1 - share) + kColors[row + 1] * share;
}

}  // namespace

TexelProgram::TexelProgram(const Json& steps, size_t image_count) {
  if (steps.size() == 0 || steps.size() > kMaxSteps)
    steps.fail("an input may be computed in 1 to {} steps, and has {}", kMaxSteps, steps.size());
  for (const Json& step : steps.elements()) steps_.push_back(read_step(step, image_count));
}

TexelProgram::Step TexelProgram::read_step(const Json& json, size_t image_count) const {
  using enum Operation;
  Step step{choose<Operation>(json["operation"], {{"constant", kConstant},
                                                  {"image", kImage},
                                                  {"linear", kLinear},
                                                  {"add", kAdd},
                                                  {"multiply", kMultiply},
                                                  {"divide", kDivide},
                                                  {"power", kPower},
                                                  {"min", kMin},
                                                  {"max", kMax},
                                                  {"floor", kFloor},
                                                  {"at_least", kAtLeast},
                                                  {"blackbody", kBlackbody}})};
  const auto index_below = [](const Json& index, size_t count) {
    if (index.integer() >= count) index.fail("is out of range");
    return static_cast<uint32_t>(index.integer());
  };
  const auto lanes = [](const Json& numbers, size_t first) {
    Lanes result;
    for (size_t i = 0; i < result.size(); ++i)
      result[i] = static_cast<float>(numbers.at(first + i).number());
    return result;
  };

  if (step.operation == kConstant) {
    step.offset = lanes(json["value"], 0);
  } else if (step.operation == kImage) {
    step.inputs[0] = index_below(json["image"], image_count);
  } else if (step.operation == kBlackbody) {
    step.inputs[0] = index_below(json["inputs"].at(0), steps_.size());
  } else if (step.operation == kLinear) {
    step.inputs[0] = index_below(json["inputs"].at(0), steps_.size());
    for (size_t row = 0; row < 4; ++row) step.matrix[row] = lanes(json["matrix"], 4 * row);
    step.offset = lanes(json["offset"], 0);
  } else {
    for (size_t i = 0; i < 2; ++i)
      step.inputs[i] = index_below(json["inputs"].at(i), steps_.size());
  }
  return step;
}

float TexelProgram::apply(Operation operation, float a, float b) {
  switch (operation) {
    case Operation::kAdd: return a + b;
    case Operation::kMultiply: return a * b;
    case Operation::kDivide: return b == 0 ? 0 : a / b;
    case Operation::kPower: return b == 0 ? 1 : a > 0 ? elementary::pow(a, b) : 0;
    case Operation::kMin: return min(a, b);
    case Operation::kMax: return max(a, b);
    case Operation::kFloor: return std::floor(a);
    default: return a >= b ? 1 : 0;
  }
}

Rgb TexelProgram::operator()(std::span<const Rgba> texels) const {
  std::array<Lanes, kMaxSteps> values;
  for (size_t i = 0; i < steps_.size(); ++i) {
    const Step& step = steps_[i];
    const auto [first, second] = step.inputs;
    for (int lane = 0; lane < 4; ++lane) {
      float value = step.offset[lane];
      if (step.operation == Operation::kImage) {
        value = texels[first][lane];
      } else if (step.operation == Operation::kLinear) {
        for (int from = 0; from < 4; ++from) value += step.matrix[lane][from] * values[first][from];
      } else if (step.operation == Operation::kBlackbody) {
        value = lane < 3 ? tabled_blackbody(values[first][0])[lane] : 1;
      } else if (step.operation != Operation::kConstant) {
        value = apply(step.operation, values[first][lane], values[second][lane]);
      }
      values[i][lane] = std::isfinite(value) ? value : 0;
    }
  }
  const Lanes& result = values[steps_.size() - 1];
  return {result[0], result[1], result[2]};
}

}  // namespace ferry::usd
