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
  };

  std::optional<Condition> condition;
  // The writes and reads happen only if the condition holds. A write without a value erases its
  // key.
  std::map<std::string, std::optional<std::string>> writes;
  std::vector<std::string> read_prefixes;
};

struct TransactionOutcome {
  bool succeeded = false;
  std::map<std::string, std::string> entries;  // What was read.
};

// The store of everything that needs agreement: etcd. Used on the loop.
class Metadata {
 public:
  // Called once, within a few seconds. An empty outcome is unknown: the transaction may have
  // committed, or may still.
  using Done = std::function<void(std::optional<TransactionOutcome>)>;

  virtual ~Metadata() = default;

  virtual void transact(Transaction transaction, Done done) = 0;
};

}  // namespace ferry
