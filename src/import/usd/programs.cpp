#include "import/usd/programs.h"

#include "shading/material/parameter_table.h"
#include "shading/network/interpreter.h"

namespace ferry::usd {
namespace {

// In the order of ProgramInput, and of ProgramOutput.
constexpr std::string_view kInputs[] = {
    "position",    "object_position", "normal",      "tangent", "bitangent",
    "view",        "first_step",      "second_step", "width",   "to_object_x",
    "to_object_y", "to_object_z",     "u",           "v",       "second_u",
    "second_v",    "instance_place"};
static_assert(std::size(kInputs) == static_cast<size_t>(ProgramInput::kCount));
constexpr std::string_view kOutputs[] = {"normal", "base_normal", "coat_normal", "layer0",
                                         "layer1", "layer2",      "layer3"};
static_assert(std::size(kOutputs) == static_cast<size_t>(ProgramOutput::kEnd) -
                                         static_cast<size_t>(ProgramOutput::kNormal));

template <typename Name = std::identity>
uint16_t place_of(const Json& name, const auto& list, Name name_of = {}) {
  const auto found = std::ranges::find(list, name.text(), name_of);
  if (found == std::end(list)) name.fail("\"{:.40}\" is not known", name.text());
  return static_cast<uint16_t>(found - std::begin(list));
}

uint16_t small_number(const Json& json) {
  if (json.integer() > UINT16_MAX) json.fail("is out of range");
  return static_cast<uint16_t>(json.integer());
}

uint16_t detail_of(Operation operation, const Json& json) {
  if (operation == Operation::kInput) return place_of(json, kInputs);
  if (operation != Operation::kLoad && operation != Operation::kStore) return small_number(json);
  if (const size_t row = row_of_parameter(json.text()); row < kParameterCount) return row;
  return static_cast<uint16_t>(ProgramOutput::kNormal) + place_of(json, kOutputs);
}

// Of up to eight results.
class TexelSurroundings final : public Surroundings {
 public:
  TexelSurroundings(std::span<const Rgba> texels, size_t images, std::span<Rgb> results)
      : texels_(texels), images_(images), results_(results) {}

  void perform(const ProgramStep& step, const StepOperands& in, std::span<Floats> out) override {
    if (step.operation == Operation::kStore) {
      for (int lane = 0; lane < std::ssize(results_); ++lane)
        results_[lane] = {in[0][lane], in[1][lane], in[2][lane]};
    }
    if (step.operation != Operation::kTexel || step.detail >= images_) return;
    for (int channel = 0; channel < 4; ++channel) {
      out[channel] = gather([&](int lane) {
        return texels_[min<size_t>(lane, results_.size() - 1) * images_ + step.detail][channel];
      });
    }
  }

 private:
  std::span<const Rgba> texels_;
  size_t images_;
  std::span<Rgb> results_;
};

}  // namespace

std::shared_ptr<const Program> read_program(const Json& steps) {
  if (steps.size() > ProgramFacts::kMostValues)
    steps.fail("has more than {} steps", ProgramFacts::kMostValues);
  ProgramWriter writer;
  for (const Json& step : steps.elements()) {
    const auto operation =
        static_cast<Operation>(place_of(step.at(0), operation_shapes(), &OperationShape::name));
    if (operation == Operation::kConstant) {
      writer.constant(to_float(step.at(1).number()));
      continue;
    }
    std::vector<int> operands(operation_shapes()[static_cast<size_t>(operation)].operands);
    for (size_t i = 0; i < operands.size(); ++i) operands[i] = small_number(step.at(i + 2));
    writer.add(operation, operands, detail_of(operation, step.at(1)));
  }
  return std::make_shared<const Program>(std::move(writer).finish());
}

void run_on_texels(const Program& program, std::span<const Rgba> texels, std::span<Rgb> results) {
  const size_t images = texels.size() / results.size();
  for (size_t first = 0; first < results.size(); first += kLaneCount) {
    TexelSurroundings surroundings(
        texels.subspan(first * images), images,
        results.subspan(first, min<size_t>(kLaneCount, results.size() - first)));
    run_program(program.steps(), surroundings);
  }
}

}  // namespace ferry::usd
