#pragma once

#include <unordered_map>

#include "bake/source.h"

namespace ferry {

// Lists the networks of a region or a chunk, with the steps of each program once.
class NetworkList {
 public:
  // Returns the value of RegionMaterial::network.
  uint32_t add(const ShadingNetwork& network, std::vector<RegionNetwork>& networks,
               std::vector<ProgramStep>& steps) {
    if (network.empty()) return 0;
    const auto range_of = [&](const std::shared_ptr<const Program>& program) -> StepRange {
      if (!program) return {};
      const std::span<const ProgramStep> own = program->steps();
      const auto [entry, is_new] = first_steps_.try_emplace(program->hash(), steps.size());
      if (is_new) steps.insert(steps.end(), own.begin(), own.end());
      return {entry->second, static_cast<uint32_t>(own.size())};
    };
    networks.push_back({network.space, range_of(network.program), range_of(network.cut_out)});
    return static_cast<uint32_t>(networks.size());
  }

 private:
  std::unordered_map<uint64_t, uint32_t> first_steps_;  // By the hash of a program.
};

}  // namespace ferry
