#include "shading/network/interpreter.h"

#include <algorithm>

#include "base/math/colorimetry.h"
#include "base/math/elementary.h"
#include "shading/network/noise.h"

namespace ferry {
namespace {

using enum Operation;

constexpr size_t kMostResults = 8;
constexpr float kLeastNormal = std::numeric_limits<float>::min();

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

Floats finite_or_zero(Floats x) { return select(isfinite(x), x, 0); }

Floats power(Floats base, Floats exponent) {
  const Floats result = elementary::exp2(elementary::log2(max(base, kLeastNormal)) * exponent);
  return select(exponent == 0, 1, select(base >= kLeastNormal, result, 0));
}

template <typename Record>
void put_all(const Record& record, std::span<Floats> results) {
  using Numbers = std::array<Floats, sizeof(Record) / (kLaneCount * sizeof(float))>;
  std::ranges::copy(std::bit_cast<Numbers>(record), results.begin());
}

// The steps that cost far more than calling them does.
[[gnu::noinline]] void perform_long_step(const ProgramStep& step, const StepOperands& in,
                                         std::span<Floats> out, Surroundings& surroundings) {
  switch (step.operation) {
    case kPower: return put_all(power(in[0], in[1]), out);
    case kAtan2: return put_all(elementary::atan2(in[0], in[1]), out);
    case kLog: return put_all(elementary::log(max(in[0], kLeastNormal)), out);
    case kExp: return put_all(elementary::exp(min(in[0], 88)), out);
    case kSinCos: return put_all(elementary::sin_cos(in[0]), out);
    case kBlackbody:
      return put_all(gather([&](int lane) { return tabled_blackbody(in[0][lane]); }), out);
    case kPerlin2: return perlin_noise<2>({in[0], in[1]}, out.first(step.detail));
    case kPerlin3: return perlin_noise<3>({in[0], in[1], in[2]}, out.first(step.detail));
    case kCell: return put_all(cell_noise(std::span(in).first(step.detail)), out);
    case kWorley2: return put_all(worley_noise<2>({in[0], in[1]}, in[2]), out);
    case kWorley3: return put_all(worley_noise<3>({in[0], in[1], in[2]}, in[3]), out);
    case kFlake: return put_all(flake_noise({in[0], in[1], in[2]}, in[3]), out);
    default: return surroundings.perform(step, in, out);
  }
}

}  // namespace

void run_program(std::span<const ProgramStep> steps, Surroundings& surroundings) {
  thread_local std::vector<Floats> room;
  const size_t most = std::min(steps.size() * kMostResults, ProgramFacts::kMostValues);
  if (room.size() < most) room = std::vector<Floats>(most);
  const std::span<const OperationShape> shapes = operation_shapes();
  Floats* const values = room.data();
  Floats* next = values;
  const auto give = [&](Floats value) { *next++ = finite_or_zero(value); };
  for (const ProgramStep& step : steps) {
    const auto in = [&](size_t operand) { return values[step.operands[operand]]; };
    switch (step.operation) {
      case kConstant:
        give(std::bit_cast<float>(std::array{step.operands[0], step.operands[1]}));
        break;
      case kAdd: give(in(0) + in(1)); break;
      case kSubtract: give(in(0) - in(1)); break;
      case kMultiply: give(in(0) * in(1)); break;
      case kDivide: give(in(0) / in(1)); break;
      case kMin: *next++ = min(in(0), in(1)); break;
      case kMax: *next++ = max(in(0), in(1)); break;
      case kAtLeast: *next++ = select(in(0) >= in(1), Floats(1), 0); break;
      case kSelect: *next++ = select(in(0) == 0, in(2), in(1)); break;
      case kFloor: *next++ = floor(in(0)); break;
      case kSqrt: give(sqrt(in(0))); break;
      default:
        const OperationShape& shape = shapes[static_cast<size_t>(step.operation)];
        StepOperands operands;
        for (size_t i = 0; i < shape.operands; ++i) operands[i] = in(i);
        std::array<Floats, kMostResults> results;
        perform_long_step(step, operands, std::span(results).first(shape.results), surroundings);
        for (size_t i = 0; i < shape.results; ++i) give(results[i]);
    }
  }
}

}  // namespace ferry
