#include "coordinator/stored/store_choice.h"

#include "base/hash.h"

namespace ferry {
namespace {

constexpr std::string_view kPrefix = "stores/";

std::string prefix_of(const std::string& location) {
  return fmt::format("{}{:016x}/", kPrefix, hash_text(location));
}

// It has the location with which that coordinator was last started.
std::string latest_key(std::string_view coordinator) {
  return fmt::format("{}latest/{}", kPrefix, coordinator);
}

// Whether every coordinator that was given `present` now has `former`, and there is one.
bool is_move_undone(const std::string& former, const std::string& present,
                    const Election::Entries& entries) {
  const std::string prefix = prefix_of(present);
  bool has_any = false;
  for (auto given = entries.lower_bound(prefix);
       given != entries.end() && given->first.starts_with(prefix); ++given) {
    const auto latest = entries.find(latest_key(given->first.substr(prefix.size())));
    if (latest == entries.end() || latest->second != former) return false;
    has_any = true;
  }
  return has_any;
}

}  // namespace

void announce_store(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata) {
  if (options.store.empty()) return;
  metadata.transact(
      {.writes = {{Election::kDataPrefix + prefix_of(options.store) + options.name, "yes"},
                  {Election::kDataPrefix + latest_key(options.name), options.store}}},
      [&](const std::optional<TransactionOutcome>& outcome) {
        if (outcome) return;
        runtime.after(kCostlyPeriod, [&] { announce_store(options, runtime, metadata); });
      });
}

std::string choose_store(const CoordinatorOptions& options, const pb::FarmRecord& farm,
                         const Election::Entries& entries) {
  const bool was_overlooked = std::ranges::count(farm.former_stores(), options.store) > 0 &&
                              !entries.contains(prefix_of(farm.store()) + options.name) &&
                              !is_move_undone(options.store, farm.store(), entries);
  return options.store.empty() || was_overlooked ? farm.store() : options.store;
}

void OverlookedLeader::read_soon() {
  const auto hear = [this](const std::optional<TransactionOutcome>& outcome) {
    if (!outcome) return read_soon();
    Election::Entries entries;
    for (const auto& [key, value] : outcome->entries)
      entries[key.substr(std::string_view(Election::kDataPrefix).size())] = value;
    if (!is_move_undone(given_, present_, entries)) return read_soon();
    election_.start_over();
  };
  runtime_.after(kCostlyPeriod, lifetime_.guard([this, hear] {
    metadata_.transact({.read_prefixes = {fmt::format("{}{}", Election::kDataPrefix, kPrefix)}},
                       lifetime_.guard(hear));
  }));
}

void leave_store(const std::string& former, const std::string& present,
                 const Election::Entries& entries, Election& election) {
  const std::string left = prefix_of(former);
  const std::string entered = prefix_of(present);
  const auto has_present = [&](const std::string& coordinator) {
    const auto latest = entries.find(latest_key(coordinator));
    return latest != entries.end() && latest->second == present;
  };
  std::vector<std::string> given;
  for (const auto& [key, value] : entries) {
    if (key.starts_with(left) ||
        (key.starts_with(entered) && !has_present(key.substr(entered.size()))))
      given.push_back(key);
  }
  election.confirm([given, &election] {
    for (const std::string& key : given) election.write({{key, std::nullopt}}, [] {});
  });
}

}  // namespace ferry
