#include "coordinator/stored/store_choice.h"

#include "base/hash.h"

namespace ferry {
namespace {

std::string key_of(const std::string& location, std::string_view fact) {
  return fmt::format("stores/{:016x}/{}", hash_text(location), fact);
}

}  // namespace

void announce_store(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata) {
  if (options.store.empty()) return;
  metadata.transact(
      {.writes = {{Election::kDataPrefix + key_of(options.store, "given/" + options.name), "yes"}}},
      [&](const std::optional<TransactionOutcome>& outcome) {
        if (outcome) return;
        runtime.after(kCostlyPeriod, [&] { announce_store(options, runtime, metadata); });
      });
}

std::string choose_store(const CoordinatorOptions& options, const std::string& present,
                         const Election::Entries& entries) {
  const bool was_overlooked = entries.contains(key_of(options.store, "left")) &&
                              !entries.contains(key_of(present, "given/" + options.name));
  return options.store.empty() || was_overlooked ? present : options.store;
}

void leave_store(const std::string& location, const Election::Entries& entries,
                 Election& election) {
  const std::string prefix = key_of(location, "given/");
  std::vector<std::string> given;
  for (const auto& entry : entries) {
    if (entry.first.starts_with(prefix)) given.push_back(entry.first);
  }
  election.write({{key_of(location, "left"), "yes"}}, [given, &election] {
    for (const std::string& key : given) election.write({{key, std::nullopt}}, [] {});
  });
}

}  // namespace ferry
