#include "store/etcd_metadata.h"

#include <nlohmann/json.hpp>

#include "net/crypto.h"

namespace ferry {
namespace {

using nlohmann::json;

// The timeout for getting a thread, for connecting, and for each silence on a connection.
constexpr Duration kPatience = 1500ms;
constexpr Duration kLongestRest = 1s;
// For a slow cluster, the timeout is this many times its slowest recent answer. The cap is below
// the time after which a leader that cannot write is replaced.
constexpr int kTimesTheSlowest = 4;
constexpr Duration kMostPatienceWhenSlow = 4s;
constexpr size_t kMaxPatienceFactor = 6;
constexpr size_t kMaxQuotedBytes = 200;

std::string field_of(const json& entry, const char* name) {
  std::optional<std::string> plain = from_base64(entry.value(name, ""));
  if (!plain) throw Failure("its answer is not in base64");
  return std::move(*plain);
}

// To etcd, a zero byte means no bound.
json range_of(std::string prefix) {
  const std::string unbounded(1, '\0');
  const std::string first = prefix.empty() ? unbounded : prefix;
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (!prefix.empty()) prefix.back() = static_cast<char>(prefix.back() + 1);
  return {{"key", to_base64(first)}, {"range_end", to_base64(prefix.empty() ? unbounded : prefix)}};
}

json comparison_of(const Transaction::Condition& condition) {
  using Kind = Transaction::Condition::Kind;
  const std::string key = to_base64(condition.key);
  if (condition.kind == Kind::kAbsent) {
    return {{"key", key}, {"target", "CREATE"}, {"result", "EQUAL"}, {"create_revision", 0}};
  }
  return {{"key", key},
          {"target", "VALUE"},
          {"result", condition.kind == Kind::kEquals ? "EQUAL" : "LESS"},
          {"value", to_base64(condition.value)}};
}

std::string encode(const Transaction& transaction) {
  json request;
  if (transaction.condition) request["compare"].push_back(comparison_of(*transaction.condition));
  const auto add = [&](const char* branch, const char* kind, json operation) {
    request[branch].push_back(json::object({{kind, std::move(operation)}}));
  };
  for (const auto& [key, value] : transaction.writes) {
    json operation = json::object({{"key", to_base64(key)}});
    if (value) operation["value"] = to_base64(*value);
    add("success", value ? "request_put" : "request_delete_range", std::move(operation));
  }
  for (const std::string& prefix : transaction.read_prefixes) {
    add("success", "request_range", range_of(prefix));
  }
  // If a transaction has no operation, a member evaluates its condition on its own copy, which may
  // be stale. So each gets a dummy read.
  add("failure", "request_range", {{"key", to_base64("-")}, {"count_only", true}});
  return request.dump();
}

// etcd's JSON gateway leaves out every field that is false or empty.
TransactionOutcome decode(const std::string& body) try {
  json answer = json::parse(body);
  if (!answer.contains("header")) throw Failure("its answer is not etcd's");
  TransactionOutcome outcome{answer.value("succeeded", false)};
  for (json& response : answer["responses"]) {
    for (const json& entry : response["response_range"]["kvs"]) {
      outcome.entries[field_of(entry, "key")] = field_of(entry, "value");
    }
  }
  return outcome;
} catch (const json::exception& error) {
  throw Failure("its answer makes no sense: {}", error.what());
}

TransactionOutcome ask(WebClient& member, const Transaction& transaction, Duration patience) {
  const WebResponse response = member.send(
      {"POST", "/v3/kv/txn", encode(transaction), {{"Content-Type", "application/json"}}},
      {kPatience, patience});
  if (response.status != 200) {
    throw Failure("status {}: {}", response.status, response.body.substr(0, kMaxQuotedBytes));
  }
  return decode(response.body);
}

}  // namespace

EtcdMetadata::EtcdMetadata(Runtime& runtime, std::vector<std::string> members,
                           std::optional<Tls> tls)
    : runtime_(runtime), members_(std::move(members)), tls_(std::move(tls)) {
  FERRY_ASSERT(!members_.empty());
  for (const std::string& member : members_) address_in(member, tls_);
}

void EtcdMetadata::transact(Transaction transaction, Done done) {
  using Clock = std::chrono::steady_clock;
  const std::vector<std::string> prefixes = transaction.read_prefixes;
  const Connection connection = take_connection();
  runtime_.offload(
      Runtime::Pool::kDisk,
      [connection, transaction = std::move(transaction), patience = patience_for(prefixes),
       asked = Clock::now()] {
        if (Clock::now() - asked > kPatience) throw Failure("earlier calls took too long");
        return ask(*connection, transaction, patience);
      },
      lifetime_.guard([this, member = current_, connection, prefixes, started = runtime_.now(),
                       done = std::move(done)](Result<TransactionOutcome> result) {
        if (result.value) {
          failed_reads_.erase(prefixes);
          slowest_lately_ = std::max(runtime_.now() - started, slowest_lately_ * 9 / 10);
          idle_.push_back({connection, member, runtime_.now()});
        } else if (!prefixes.empty()) {
          ++failed_reads_[prefixes];
        }
        note_outcome(member, result.error);
        done(std::move(result.value));
      }));
}

// A handshake costs more than the transaction, but a connection that has rested may have gone
// stale.
EtcdMetadata::Connection EtcdMetadata::take_connection() {
  std::erase_if(idle_, [this](const Idle& idle) {
    return idle.member != current_ || runtime_.now() - idle.since > kLongestRest;
  });
  if (idle_.empty()) return std::make_shared<WebClient>(address_in(members_[current_], tls_), tls_);
  Connection connection = std::move(idle_.back().connection);
  idle_.pop_back();
  return connection;
}

// etcd is silent until it has a whole answer ready, so a read that no member gave in time may just
// be big. Without more time, it could never succeed.
Duration EtcdMetadata::patience_for(const std::vector<std::string>& prefixes) const {
  const auto failed = failed_reads_.find(prefixes);
  const size_t rounds = failed == failed_reads_.end() ? 0 : failed->second / members_.size();
  return std::max(kPatience * static_cast<int>(std::min(1 + rounds, kMaxPatienceFactor)),
                  std::min(kTimesTheSlowest * slowest_lately_, kMostPatienceWhenSlow));
}

void EtcdMetadata::note_outcome(size_t member, const std::string& error) {
  if (member != current_) return;
  if (error.empty()) {
    if (failures_in_a_row_ > 0)
      runtime_.info("etcd at {} answers", LogField("peer", members_[member]));
    failures_in_a_row_ = 0;
    return;
  }
  if (++failures_in_a_row_ <= members_.size()) {
    runtime_.warn("etcd at {}: {}", LogField("peer", members_[member]), error);
  }
  current_ = (current_ + 1) % members_.size();
}

}  // namespace ferry
