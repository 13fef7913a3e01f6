#include "coordinator/sequences/outputs_choice.h"

namespace ferry {
namespace {

// Under each coordinator's name is a random number, a space, and the location with which it was
// last started.
constexpr const char* kGivenOutputs = "outputs/";
constexpr uint32_t kQuickAnnouncements = 50;
constexpr Duration kSlowAnnouncementPeriod = 5s;

std::string_view location_announced_in(std::string_view value) {
  return value.substr(value.find(' ') + 1);
}

// While coordinators disagree, the number keeps changing, which shows that this one runs.
void announce_outputs_again(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata,
                            uint32_t count) {
  const std::string prefix = fmt::format("{}{}", Election::kDataPrefix, kGivenOutputs);
  const std::string& given = options.outputs_location;
  Transaction transaction{.writes = {{prefix + options.name, std::nullopt}}};
  if (!given.empty()) {
    transaction.writes.begin()->second = fmt::format("{} {}", runtime.random(), given);
    transaction.read_prefixes = {prefix};
  }
  const auto agrees = [&given](const auto& entry) {
    return location_announced_in(entry.second) == given;
  };
  metadata.transact(std::move(transaction), [&, agrees, count](
                                                const std::optional<TransactionOutcome>& outcome) {
    if (outcome && std::ranges::all_of(outcome->entries, agrees)) return;
    runtime.after(count < kQuickAnnouncements ? kUpkeepPeriod : kSlowAnnouncementPeriod,
                  [&, count] { announce_outputs_again(options, runtime, metadata, count + 1); });
  });
}

}  // namespace

void announce_outputs(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata) {
  if (options.outputs) announce_outputs_again(options, runtime, metadata, 0);
}

OutputsChoice::OutputsChoice(LeaderContext& context, Metadata& metadata,
                             const Election::Entries& entries)
    : context_(context), metadata_(metadata) {
  const std::string& given = context.options.outputs_location;
  if (given.empty() || given == context.farm.outputs()) return;
  consider(entries);
  if (given == context.farm.outputs()) return;
  context.runtime.warn("the farm keeps its outputs at {}, until the coordinators agree on {}",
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
    const std::string_view location = location_announced_in(entry->second);
    if (location == context_.farm.outputs()) overruled.push_back(entry->first);
    const bool runs = first_seen_.insert(*entry).first->second != entry->second;
    is_seconded = is_seconded || (runs && location == options.outputs_location);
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
