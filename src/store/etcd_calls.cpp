#include "store/etcd_calls.h"

#include <nlohmann/json.hpp>

#include "net/crypto.h"

namespace ferry::etcd {
namespace {

using nlohmann::json;

constexpr Duration kSmallCallTime = 5s;
constexpr Duration kRewritingTime = 2min;

std::string field_of(const json& entry, const char* name) {
  std::optional<std::string> plain = from_base64(entry.value(name, ""));
  if (!plain) throw Failure("its answer is not in base64");
  return std::move(*plain);
}

uint64_t revision_of(const json& answer) try {
  return std::stoull(answer.at("header").value("revision", "0"));
} catch (const std::exception& error) {
  throw Failure("its answer has no revision: {}", error.what());
}

// To etcd, a zero byte means no bound.
json range_of(std::string prefix, const std::string& after) {
  const std::string unbounded(1, '\0');
  const std::string first = std::max(prefix, after + '\0');
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (!prefix.empty()) prefix.back() = static_cast<char>(prefix.back() + 1);
  return {{"key", to_base64(first)}, {"range_end", to_base64(prefix.empty() ? unbounded : prefix)}};
}

json comparisons_of(const Transaction::Condition& condition) {
  using Kind = Transaction::Condition::Kind;
  const std::string key = to_base64(condition.key);
  if (condition.kind == Kind::kAbsent) {
    return json::array(
        {{{"key", key}, {"target", "CREATE"}, {"result", "EQUAL"}, {"create_revision", 0}}});
  }
  json comparisons;
  const auto compare = [&](const char* result, const std::string& value) {
    comparisons.push_back(
        {{"key", key}, {"target", "VALUE"}, {"result", result}, {"value", to_base64(value)}});
  };
  compare(condition.kind == Kind::kEquals ? "EQUAL" : "LESS", condition.value);
  if (!condition.floor.empty()) compare("GREATER", condition.floor);
  return comparisons;
}

void add(json& branch, const char* kind, json operation) {
  branch.push_back(json::object({{kind, std::move(operation)}}));
}

// The last read is of the condition's key. Revision zero is the present.
void add_reads(json& branch, const Transaction& transaction, uint64_t revision) {
  for (const std::string& prefix : transaction.read_prefixes) {
    json range = range_of(prefix, transaction.read_after);
    range["limit"] = transaction.read_limit;
    range["revision"] = revision;
    add(branch, "request_range", std::move(range));
  }
  const std::string key = transaction.condition ? transaction.condition->key : kNoKey;
  add(branch, "request_range", {{"key", to_base64(key)}, {"revision", revision}});
}

// etcd's JSON gateway leaves out every field that is false or empty.
Answer decode(json reply) try {
  Answer answer{{reply.value("succeeded", false)}, revision_of(reply)};
  json& responses = reply.at("responses");
  if (responses.empty()) throw Failure("its answer is empty");
  answer.conditions_key = responses.back()["response_range"]["kvs"].dump();
  responses.erase(responses.size() - 1);
  for (json& response : responses) {
    for (const json& entry : response["response_range"]["kvs"]) {
      answer.outcome.entries[field_of(entry, "key")] = field_of(entry, "value");
    }
  }
  return answer;
} catch (const json::exception& error) {
  throw Failure("its answer makes no sense: {}", error.what());
}

void clear_alarms_of_fullness(Client& member) {
  json listing = member.call("maintenance/alarm", {{"action", "GET"}}, kSmallCallTime);
  for (json& alarm : listing["alarms"]) {
    if (!alarm.is_object() || alarm["alarm"] != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    member.call("maintenance/alarm", alarm, kSmallCallTime);
  }
}

}  // namespace

uint64_t read_revision(Client& member, Duration patience) {
  return revision_of(member.call("kv/range", {{"key", to_base64(kNoKey)}}, patience));
}

Answer run(Client& member, const Transaction& transaction, Duration patience) {
  json request;
  if (transaction.condition) request["compare"] = comparisons_of(*transaction.condition);
  for (const auto& [key, value] : transaction.writes) {
    json operation = json::object({{"key", to_base64(key)}});
    if (value) operation["value"] = to_base64(*value);
    add(request["success"], value ? "request_put" : "request_delete_range", std::move(operation));
  }
  add_reads(request["success"], transaction, 0);
  // If a transaction has no operation, a member evaluates its condition on its own copy, which may
  // be stale. So each branch has a read.
  add_reads(request["failure"], {}, 0);
  return decode(member.call("kv/txn", request, patience));
}

Answer read_back(Client& member, const Transaction& transaction, uint64_t revision,
                 Duration patience) {
  json request;
  add_reads(request["success"], transaction, revision);
  Answer answer = decode(member.call("kv/txn", request, patience));
  answer.revision = revision;
  return answer;
}

bool means_full(std::string_view error) {
  return error.find("database space exceeded") != std::string_view::npos;
}

void compact(Client& member, uint64_t revision, Duration patience) {
  member.call("kv/compaction", {{"revision", revision}, {"physical", true}}, patience);
}

// The quota counts a file's size, which only defragmenting reduces.
void make_room(const std::vector<std::string>& urls, const Access& access) {
  const auto at_each = [&](const auto& step) {
    for (const std::string& url : urls) {
      try {
        Client member(url, access);
        step(member, read_revision(member, kSmallCallTime));
      } catch (const Failure&) {
        continue;
      }
    }
  };
  at_each([](Client& member, uint64_t revision) { compact(member, revision, kRewritingTime); });
  at_each([](Client& member, uint64_t) {
    member.call("maintenance/defragment", json::object(), kRewritingTime);
  });
  at_each([](Client& member, uint64_t) { clear_alarms_of_fullness(member); });
}

}  // namespace ferry::etcd
