#pragma once

#include "net/web/client.h"
#include "runtime/runtime.h"
#include "store/metadata.h"

namespace ferry {

// Metadata in an etcd cluster (3.4 or later), through its JSON gateway. Calls block threads of the
// disk pool, for which a coordinator has no other use. A transaction goes to one member, once; if
// that fails or is silent, the next transaction goes to the next member. A cluster that has lately
// been slow is given longer, since to repeat its transactions would only add to its load.
class EtcdMetadata final : public Metadata {
 public:
  // Each is "http://HOST:PORT", or "https://HOST:PORT" with TLS. Throws BadInput if not.
  EtcdMetadata(Runtime& runtime, std::vector<std::string> members, std::optional<Tls> tls = {});

  void transact(Transaction transaction, Done done) override;

 private:
  using Connection = std::shared_ptr<WebClient>;
  struct Idle {
    Connection connection;
    size_t member;
    Instant since;
  };

  Connection take_connection();
  Duration patience_for(const std::vector<std::string>& prefixes) const;
  void note_outcome(size_t member, const std::string& error);

  Runtime& runtime_;
  std::vector<std::string> members_;
  std::optional<Tls> tls_;
  std::vector<Idle> idle_;
  size_t current_ = 0;
  Duration slowest_lately_{};  // Of the transactions that were answered.
  size_t failures_in_a_row_ = 0;
  std::map<std::vector<std::string>, size_t> failed_reads_;  // In a row, by their prefixes.
  Lifetime lifetime_;
};

}  // namespace ferry
