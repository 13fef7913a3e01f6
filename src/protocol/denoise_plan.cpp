#include "protocol/denoise_plan.h"

namespace ferry {

DenoisePlan DenoisePlan::of(const Shot& /*shot*/, const pb::Denoising& asked) {
  return {.is_draft = asked.draft()};
}

std::set<std::string> DenoisePlan::inputs(const Image& header) const {
  std::set<std::string> names;
  for (const ChannelTriple& guide : {color_channels("albedo"), header.guiding_normals()}) {
    if (header.channels.contains(guide[0])) names.insert(guide.begin(), guide.end());
  }
  for (const auto& [output, input] : outputs()) names.insert(input);
  return names;
}

std::map<std::string, std::string> DenoisePlan::outputs() const {
  std::map<std::string, std::string> sources;
  for (int i = 0; i < 3; ++i) sources[color_channels(kDenoisedLayer)[i]] = color_channels("")[i];
  return sources;
}

void DenoisePlan::add_outputs(Image& image) const {
  for (const auto& [output, input] : outputs()) {
    image.channels.try_emplace(output);
    if (image.half_channels.contains(input)) image.half_channels.insert(output);
  }
}

}  // namespace ferry
