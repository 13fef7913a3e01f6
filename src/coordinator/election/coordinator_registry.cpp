#include "coordinator/election/coordinator_registry.h"

namespace ferry {
namespace {

const std::string kPrefix = "/ferry/coordinators/";
constexpr Duration kPeriod = 5s;
constexpr Duration kAbsence = 1min;

}  // namespace

CoordinatorRegistry::CoordinatorRegistry(const CoordinatorOptions& options, Runtime& runtime,
                                         Metadata& metadata)
    : key_(kPrefix + options.url), runtime_(runtime), metadata_(metadata) {
  runtime.after({}, lifetime_.guard([this] { sign(); }));
}

std::vector<std::string> CoordinatorRegistry::urls() const {
  std::vector<std::string> urls;
  for (const auto& entry : signatures_) urls.push_back(entry.first.substr(kPrefix.size()));
  return urls;
}

// The value is random each time, so liveness is judged without comparing clocks.
void CoordinatorRegistry::sign() {
  Transaction transaction{.writes = {{key_, std::to_string(runtime_.random())}},
                          .read_prefixes = {kPrefix}};
  for (const auto& [key, signature] : signatures_) {
    if (runtime_.now() - signature.first_seen > kAbsence &&
        transaction.writes.size() < Transaction::kMaxOperations / 2) {
      transaction.writes.emplace(key, std::nullopt);
    }
  }
  metadata_.transact(std::move(transaction),
                     lifetime_.guard([this](const std::optional<TransactionOutcome>& outcome) {
                       runtime_.after(kPeriod, lifetime_.guard([this] { sign(); }));
                       if (outcome) read(outcome->entries);
                     }));
}

void CoordinatorRegistry::read(const std::map<std::string, std::string>& entries) {
  std::erase_if(signatures_, [&](const auto& known) { return !entries.contains(known.first); });
  for (const auto& [key, text] : entries) {
    if (signatures_[key].text != text) signatures_[key] = {text, runtime_.now()};
  }
}

}  // namespace ferry
