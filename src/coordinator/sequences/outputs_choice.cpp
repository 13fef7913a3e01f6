#include "coordinator/sequences/outputs_choice.h"

namespace ferry {
namespace {

// Under each coordinator's name is the location with which it was last started.
constexpr const char* kGivenOutputs = "outputs/";

}  // namespace

void announce_outputs(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata) {
  if (!options.outputs) return;
  const std::string key = fmt::format("{}{}{}", Election::kDataPrefix, kGivenOutputs, options.name);
  const std::string& given = options.outputs_location;
  metadata.transact({.writes = {{key, given.empty() ? std::nullopt : std::optional(given)}}},
                    [&](const std::optional<TransactionOutcome>& outcome) {
                      if (outcome) return;
                      runtime.after(kUpkeepPeriod,
                                    [&] { announce_outputs(options, runtime, metadata); });
                    });
}

OutputsChoice::OutputsChoice(LeaderContext& context, Metadata& metadata,
                             const Election::Entries& entries)
    : context_(context), metadata_(metadata) {
  const std::string& given = context.options.outputs_location;
  if (given.empty() || given == context.farm.outputs()) return;
  consider(entries);
  if (given == context.farm.outputs()) return;
  context.runtime.warn("the farm keeps its outputs at {}, since only this coordinator has {}",
                       context.farm.outputs(), given);
}

// Those who were given the former location lose their say, until they are started again.
void OutputsChoice::consider(const Election::Entries& entries) {
  const CoordinatorOptions& options = context_.options;
  std::vector<std::string> overruled;
  bool is_seconded = false;
  for (auto entry = entries.lower_bound(kGivenOutputs);
       entry != entries.end() && entry->first.starts_with(kGivenOutputs); ++entry) {
    if (entry->first == kGivenOutputs + options.name) continue;
    if (entry->second == context_.farm.outputs()) overruled.push_back(entry->first);
    is_seconded = is_seconded || entry->second == options.outputs_location;
  }
  if (!overruled.empty() && !is_seconded) return read_soon();
  context_.farm.set_outputs(options.outputs_location);
  context_.save_farm();
  for (const std::string& key : overruled) context_.history.write({{key, std::nullopt}});
}

void OutputsChoice::read_soon() {
  const auto hear = [this](const std::optional<TransactionOutcome>& outcome) {
    if (!outcome) return read_soon();
    Election::Entries entries;
    for (const auto& [key, value] : outcome->entries)
      entries[key.substr(std::string_view(Election::kDataPrefix).size())] = value;
    consider(entries);
  };
  context_.runtime.after(kUpkeepPeriod, lifetime_.guard([this, hear] {
    metadata_.transact(
        {.read_prefixes = {fmt::format("{}{}", Election::kDataPrefix, kGivenOutputs)}},
        lifetime_.guard(hear));
  }));
}

}  // namespace ferry
