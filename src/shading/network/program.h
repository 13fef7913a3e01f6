#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "shading/network/primvar_layout.h"

// A shading network, compiled to a list of steps with no branch and no loop. Each step reads some
// of the numbers that earlier steps gave, and appends its own. See docs/networks.md.
namespace ferry {

// Baked scenes hold these, so a new one goes at the end. program.cpp has the name of each, and how
// many numbers it reads and gives.
enum class Operation : uint16_t {
  kConstant,  // Its first two operands are the halves of a float, the low one first.
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kMin,
  kMax,
  kPower,  // A base below zero counts as zero.
  kAtan2,
  kAtLeast,
  kSelect,  // The second operand where the first is not zero, or else the third.
  kFloor,
  kSqrt,
  kLog,
  kExp,
  kSinCos,
  kBlackbody,
  // See noise.h.
  kPerlin2,  // The detail is how many channels are wanted.
  kPerlin3,
  kCell,  // The detail is how many operands count.
  kWorley2,
  kWorley3,
  kFlake,

  // The rest depend on where the program runs.
  kInput,   // The detail is a ProgramInput.
  kRandom,  // From 0 to 1, for each hit. Each detail gives another.
  kLoad,    // The detail is a row of the table of parameters.
  kStore,   // Likewise, or a ProgramOutput.
  // The detail of these is the number of one of the program's images.
  kTexel,   // While an image or a volume is baked: the one in hand.
  kLookUp,  // At a uv, and then how that changes along the two sides of the area to average.
  kSlope,   // The same, for the derivatives of four channels along u, and then along v.
  kTable,   // At a place and a channel (primvar_layout.h): the value and its two derivatives.
};

// Each is three numbers, in the world unless its name says otherwise.
enum class ProgramInput : uint16_t {
  kPosition,
  kObjectPosition,
  kNormal,
  kTangent,
  kBitangent,
  kView,  // Toward the surface.
  // A step of unit length across the ray, in each of two directions, carried to the surface.
  kFirstStep,
  kSecondStep,
  kWidth,  // Of the ray, in all three.
  // The columns of the matrix from the world to object space.
  kToObjectX,
  kToObjectY,
  kToObjectZ,
  // A texture coordinate, and how it changes along each of the two steps.
  kU,
  kV,
  kSecondU,
  kSecondV,
  kInstancePlace,  // In the table of the instances' primvars.
  kCount,
};

enum class ProgramOutput : uint16_t {
  kNormal = 0x8000,
  kBaseNormal,
  kCoatNormal,
  // The primvars that the scene has as layers (scene/baked_layers.h). A program stores these last.
  kFirstLayer,
  kEnd = kFirstLayer + kMostPrimvarLayers,
};

struct ProgramStep {
  static constexpr size_t kMostOperands = 6;

  Operation operation = Operation::kConstant;
  uint16_t detail = 0;
  std::array<uint16_t, kMostOperands> operands{};
};
static_assert(sizeof(ProgramStep) == 16);

struct OperationShape {
  std::string_view name;
  uint8_t operands;
  uint8_t results;
};
// In the order of Operation.
std::span<const OperationShape> operation_shapes();

// What a sound program needs, and does.
struct ProgramFacts {
  static constexpr size_t kMostValues = 8192;  // And steps.
  static constexpr size_t kMostLookups = 64;   // And images.

  // Nothing unless each step is known and reads only what is there, within those limits.
  static std::optional<ProgramFacts> of(std::span<const ProgramStep> steps);

  bool reads(ProgramInput input) const { return (inputs >> static_cast<int>(input) & 1) != 0; }
  bool reads_uvs(uint8_t set) const;
  bool reads_object_space() const;

  uint32_t values = 0;
  uint32_t images = 0;
  uint32_t inputs = 0;  // A bit for each.
  bool stores_emission = false;
  bool stores_anisotropy = false;
  bool stores_hair = false;
  bool stores_subsurface = false;
};

// A sound program.
class Program {
 public:
  // Throws BadInput for any other.
  explicit Program(std::vector<ProgramStep> steps);

  std::span<const ProgramStep> steps() const { return steps_; }
  const ProgramFacts& facts() const { return facts_; }
  uint64_t hash() const { return hash_; }

 private:
  std::vector<ProgramStep> steps_;
  ProgramFacts facts_;
  uint64_t hash_;
};

class ProgramWriter {
 public:
  // These return the number of the step's first result.
  uint16_t constant(float value);
  uint16_t add(Operation operation, const std::vector<int>& operands = {}, uint16_t detail = 0);
  uint16_t input(ProgramInput input) {
    return add(Operation::kInput, {}, static_cast<uint16_t>(input));
  }

  Program finish() && { return Program(std::move(steps_)); }

 private:
  std::vector<ProgramStep> steps_;
  uint16_t values_ = 0;
};

}  // namespace ferry
