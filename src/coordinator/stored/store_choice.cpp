#include "coordinator/stored/store_choice.h"

#include "base/hash.h"

namespace ferry {
namespace {

std::string prefix_of(const std::string& location) {
  return fmt::format("stores/{:016x}/", hash_text(location));
}

}  // namespace

void announce_store(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata) {
  if (options.store.empty()) return;
  metadata.transact(
      {.writes = {{Election::kDataPrefix + prefix_of(options.store) + options.name, "yes"}}},
      [&](const std::optional<TransactionOutcome>& outcome) {
        if (outcome) return;
        runtime.after(kCostlyPeriod, [&] { announce_store(options, runtime, metadata); });
      });
}

std::string choose_store(const CoordinatorOptions& options, const pb::FarmRecord& farm,
                         const Election::Entries& entries) {
  const bool was_overlooked = std::ranges::count(farm.former_stores(), options.store) > 0 &&
                              !entries.contains(prefix_of(farm.store()) + options.name);
  return options.store.empty() || was_overlooked ? farm.store() : options.store;
}

void leave_store(const std::string& location, const Election::Entries& entries,
                 Election& election) {
  const std::string prefix = prefix_of(location);
  std::vector<std::string> given;
  for (const auto& entry : entries) {
    if (entry.first.starts_with(prefix)) given.push_back(entry.first);
  }
  election.confirm([given, &election] {
    for (const std::string& key : given) election.write({{key, std::nullopt}}, [] {});
  });
}

}  // namespace ferry
