#include "protocol/probe/probe_network.h"

#include "shading/material/parameter_table.h"

namespace ferry {

ShadingNetwork probe_network() {
  using enum Operation;
  ProgramWriter writer;
  const int u = writer.input(ProgramInput::kU);
  const int place = writer.input(ProgramInput::kObjectPosition);
  const int normal = writer.input(ProgramInput::kNormal);
  const std::vector<int> operands{u, place, place + 2, writer.constant(0.7f), u + 1, u + 2};
  int sum = u;
  const auto take = [&](Operation operation, uint16_t detail) {
    const OperationShape& shape = operation_shapes()[static_cast<size_t>(operation)];
    const int first =
        writer.add(operation, {operands.begin(), operands.begin() + shape.operands}, detail);
    for (int result = first; result < first + shape.results; ++result)
      sum = writer.add(kAdd, {sum, result});
  };
  for (uint16_t input = 0; input < static_cast<uint16_t>(ProgramInput::kCount); ++input)
    take(kInput, input);
  for (size_t number = 1; number < operation_shapes().size(); ++number) {
    const auto operation = static_cast<Operation>(number);
    take(operation, operation >= kTexel ? 0 : operation == kCell ? 5 : 2);
  }
  const int wave = writer.add(kSinCos, {sum});
  const int shade = writer.add(kMultiply, {wave, wave});
  const int own = writer.add(kLoad, {}, row_of_parameter("base_color"));
  writer.add(kStore, {shade, own + 1, own + 2}, row_of_parameter("base_color"));
  const int leaning = writer.add(kAdd, {normal, writer.add(kMultiply, {shade, operands[3]})});
  writer.add(kStore, {leaning, normal + 1, normal + 2},
             static_cast<uint16_t>(ProgramOutput::kCoatNormal));
  for (uint16_t layer = 0; layer < 2; ++layer)
    writer.add(kStore, {u + layer, wave, place},
               static_cast<uint16_t>(ProgramOutput::kFirstLayer) + layer);

  ProgramWriter cut_out;
  const int presence =
      cut_out.add(kMax, {cut_out.input(ProgramInput::kSecondU), cut_out.constant(0.8f)});
  cut_out.add(kStore, {presence, presence, presence});
  return {std::make_shared<const Program>(std::move(writer).finish()),
          std::make_shared<const Program>(std::move(cut_out).finish()),
          {{0.5, 1, 2}, {{2, 1, 0}, {0, 3, 1}, {1, 0, 2}}, 1}};
}

}  // namespace ferry
