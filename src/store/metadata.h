#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace ferry {

// An atomic, linearizable transaction.
struct Transaction {
  // etcd's limits, with room to spare.
  static constexpr size_t kMaxOperations = 100;
  static constexpr size_t kMaxBytes = 1 << 20;

  struct Condition {
    enum class Kind { kAbsent, kEquals, kSortsBefore };  // The last two fail if the key is absent.

    std::string key;
    Kind kind = Kind::kAbsent;
    std::string value;
    std::string floor{};  // Unless it is empty, the key must also sort after this.
  };

  size_t written_bytes() const {
    size_t bytes = 0;
    for (const auto& [key, value] : writes) bytes += key.size() + (value ? value->size() : 0);
    return bytes;
  }

  std::optional<Condition> condition;
  // The writes and reads happen only if the condition holds. A write without a value erases its
  // key.
  std::map<std::string, std::optional<std::string>> writes;
  std::vector<std::string> read_prefixes;
  // Of each prefix, only the keys after this one are read, and unless it is zero only so many.
  std::string read_after;
  size_t read_limit = 0;
};

struct TransactionOutcome {
  bool succeeded = false;
  std::map<std::string, std::string> entries;  // What was read.

  bool operator==(const TransactionOutcome&) const = default;
};

// The store of everything that needs agreement: etcd. Used on the loop. One damaged member
// cannot falsify the outcome of a transaction that has a condition. What any other reads is a hint.
class Metadata {
 public:
  // Called once, within some seconds. An empty outcome is unknown: the transaction may have
  // committed, or may still.
  using Done = std::function<void(std::optional<TransactionOutcome>)>;

  virtual ~Metadata() = default;

  virtual void transact(Transaction transaction, Done done) = 0;
};

}  // namespace ferry
