#include "coordinator/http/revocation_list.h"

namespace ferry {
namespace {

const std::string kPrefix = "/ferry/revoked/";
constexpr Duration kPeriod = 1s;
constexpr Duration kFirstRetry = 100ms;
constexpr Duration kFreshFor = 5s;

}  // namespace

RevocationList::RevocationList(std::shared_ptr<TokenCache> tokens, Runtime& runtime,
                               Metadata& metadata)
    : tokens_(std::move(tokens)), runtime_(runtime), metadata_(metadata) {
  runtime.after({}, lifetime_.guard([this] { review(); }));
}

bool RevocationList::is_fresh() const { return Clock::now() - last_read_.load() < kFreshFor; }

void RevocationList::review() {
  runtime_.offload(
      Runtime::Pool::kDisk, [tokens = tokens_] { return tokens->report(); },
      lifetime_.guard(
          [this](const Result<TokenCache::Report>& report) { exchange(report.value.value()); }));
}

void RevocationList::exchange(const TokenCache::Report& report) {
  if (!report.trouble.empty()) runtime_.warn("it cannot read its tokens: {}", report.trouble);
  Transaction transaction{.read_prefixes = {kPrefix}};
  for (const Bits256& digest : report.revoked) {
    if (!listed_.contains(digest) && transaction.writes.size() < Transaction::kMaxOperations / 2)
      transaction.writes.emplace(kPrefix + to_hex(digest), "revoked");
  }
  const auto hear = [this](const std::optional<TransactionOutcome>& outcome) {
    if (outcome) take(outcome->entries);
    runtime_.after(has_been_read() ? kPeriod : kFirstRetry, lifetime_.guard([this] { review(); }));
  };
  metadata_.transact(std::move(transaction), lifetime_.guard(hear));
}

void RevocationList::take(const std::map<std::string, std::string>& entries) {
  listed_.clear();
  for (const auto& entry : entries) {
    if (const auto digest = from_hex(entry.first.substr(kPrefix.size()))) listed_.insert(*digest);
  }
  tokens_->revoke(listed_);
  last_read_ = Clock::now();
}

}  // namespace ferry
